package io.meridel.audit.recorder;

import com.hivemq.client.mqtt.mqtt5.Mqtt5AsyncClient;
import com.hivemq.client.mqtt.mqtt5.datatypes.Mqtt5UserProperties;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5PublishResult;
import io.meridel.audit.record.Event.Result;
import io.meridel.audit.record.PublisherKind;
import io.meridel.client.MeridelException;
import io.meridel.client.OutgoingMessage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * An MQTT 5 client that numbers its messages. It abandons its connection every few seconds,
 * directly after a burst, and resends all unconfirmed messages at a random server of the cluster.
 */
final class Mqtt5Publisher extends Publisher {
  private static final int MAX_OUTBOX_SIZE = 2000;

  /** {@code token} is that of the first acknowledgement. */
  private record Entry(
      Outgoing outgoing,
      String producer,
      int sequence,
      String firstToken,
      AtomicReference<@Nullable String> token) {}

  private final NativeSubscriber tokenSource;
  private final Deque<Entry> outbox = new ArrayDeque<>();

  private @Nullable Mqtt5AsyncClient client;
  private Mqtt5UserProperties issued = Mqtt5UserProperties.of();
  private String lastToken = "";
  private int lastSequence;
  private int reconnectTime;

  Mqtt5Publisher(Recording recording, NativeSubscriber tokenSource) {
    super(recording, PublisherKind.MQTT5);
    this.tokenSource = tokenSource;
  }

  @Override
  void maintainConnection() throws InterruptedException {
    while (!outbox.isEmpty() && outbox.getFirst().token.get() != null) {
      lastToken = Objects.requireNonNull(outbox.removeFirst().token.get());
    }
    if (isConnected() && recording.getTime() < reconnectTime) {
      return;
    }
    closeConnection();
    try {
      client =
          recording.cluster.createMqtt5Client(
              random.nextInt(recording.cluster.getServerCount()), _ -> {});
      issued =
          client
              .connectWith()
              .keepAlive(Cluster.TIMEOUT_SECONDS)
              .userProperties()
              .add("meridel-enable", "true")
              .add("meridel-after", lastToken)
              .applyUserProperties()
              .send()
              .get()
              .getUserProperties();
      lastSequence = 0;
      reconnectTime = recording.drawReconnectTime(random);
      outbox.forEach(entry -> sendMessage(entry, true));
    } catch (MeridelException | ExecutionException error) {
      recording.delayRetry(kind + " publisher", error);
    }
  }

  @Override
  void sendBurst() {
    if (!isConnected() || outbox.size() >= MAX_OUTBOX_SIZE) {
      return;
    }
    for (Outgoing outgoing : createBurst(0, null, tokenSource.getLastReceived())) {
      outbox.add(
          new Entry(
              outgoing,
              getValue(issued, "meridel-producer"),
              ++lastSequence,
              getValue(issued, "meridel-token"),
              new AtomicReference<>()));
      sendMessage(outbox.getLast(), false);
    }
  }

  @Override
  void closeConnection() {
    if (client != null) {
      var _ = client.disconnect();
      client = null;
    }
  }

  private boolean isConnected() {
    return client != null && client.getState().isConnected();
  }

  private void sendMessage(Entry entry, boolean resend) {
    OutgoingMessage message = entry.outgoing.message();
    var _ =
        Objects.requireNonNull(client)
            .publishWith()
            .topic(message.subject())
            .payload(message.payload())
            .qos(entry.outgoing.getQos())
            .userProperties()
            .add("meridel-producer", entry.producer)
            .add("meridel-sequence", Integer.toString(entry.sequence))
            .add("meridel-first-token", entry.firstToken)
            .add("meridel-first-token", Objects.toString(message.after(), ""))
            .add("meridel-resend", Boolean.toString(resend))
            .applyUserProperties()
            .send()
            .thenAccept(result -> confirmMessage(entry, result));
  }

  private void confirmMessage(Entry entry, Mqtt5PublishResult result) {
    Mqtt5UserProperties properties =
        switch (result) {
          case Mqtt5PublishResult.Mqtt5Qos1Result qos1 -> qos1.getPubAck().getUserProperties();
          case Mqtt5PublishResult.Mqtt5Qos2Result qos2 -> qos2.getPubRec().getUserProperties();
          default -> null;
        };
    if (properties != null
        && result.getError().isEmpty()
        && entry.token.compareAndSet(null, getValue(properties, "meridel-token"))) {
      recordOutcome(entry.outgoing.key(), Result.STORED, "", List.of());
    }
  }

  private static String getValue(Mqtt5UserProperties properties, String key) {
    return properties.asList().stream()
        .filter(property -> property.getName().toString().equals(key))
        .findFirst()
        .orElseThrow()
        .getValue()
        .toString();
  }
}

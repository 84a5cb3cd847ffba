package io.meridel.testing.mqtt;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.client.Message;
import io.meridel.client.PublishOutcome;
import io.meridel.client.SubscriptionListener;
import io.meridel.client.SubscriptionOptions;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.testing.ExpectedFailure;
import io.meridel.testing.process.ProcessCluster;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.eclipse.paho.client.mqttv3.IMqttDeliveryToken;
import org.eclipse.paho.client.mqttv3.IMqttToken;
import org.eclipse.paho.client.mqttv3.MqttAsyncClient;
import org.eclipse.paho.client.mqttv3.MqttCallback;
import org.eclipse.paho.client.mqttv3.MqttConnectOptions;
import org.eclipse.paho.client.mqttv3.MqttMessage;
import org.eclipse.paho.client.mqttv3.persist.MemoryPersistence;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A connected subscriber that keeps reading gets every message, although sends outrun it. */
@Tag("long")
class SlowReaderTest {
  private static final int PAYLOAD_BYTES = 4096;

  /** Twice the budget. */
  private static final int MESSAGE_COUNT = 32_768;

  /** Longer than the servers' stall timeout. */
  private static final Duration SLOW_DURATION = Duration.ofSeconds(36);

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();
  private final AtomicInteger receivedCount = new AtomicInteger();
  private volatile String failure = "";
  private volatile long delayNanos;
  private BooleanSupplier isConnected = () -> true;

  @ParameterizedTest
  @CsvSource({
    "native, #, 0, 1000",
    "native, bulk/#, 0, 1000",
    "mqtt, #, 0, 50",
    "mqtt, #, 1, 200",
    "session, #, 1, 200"
  })
  void slowReaderMakesItsServerRefuseAndMissesNothing(
      String protocol, String filter, int qos, long delayMillis) throws Exception {
    LocalCluster cluster =
        harness.start(ClusterSpec.create(1, 3).withSettings(Map.of("logBudget", "64MiB")));
    delayNanos = Duration.ofMillis(delayMillis).toNanos();
    MeridelClient publisher = harness.connectClient(harness.createClientOptions("site1-1"));
    try (AutoCloseable _ =
        protocol.equals("native")
            ? subscribeNative(filter)
            : subscribeMqtt(cluster, filter, qos, protocol.equals("session"), 0)) {
      int storedCount = publishUntilRefused(publisher, 0);
      Thread.sleep(SLOW_DURATION);
      storedCount = publishUntilRefused(publisher, storedCount);

      assertThat(storedCount).as("messages before the first refusal").isLessThan(MESSAGE_COUNT);
      assertThat(cluster.fetchStatus("site1-1").at("/log/pinnedBy").toString())
          .contains("subscriber ");
      readRemainder(publisher, storedCount);
    }
  }

  /** The socket's buffers hide this rate for longer than the stall timeout. */
  @Test
  void qos0ReaderBehindAFullSocketMissesNothing() throws Exception {
    LocalCluster cluster =
        harness.start(ClusterSpec.create(1, 3).withSettings(Map.of("logBudget", "64MiB")));
    delayNanos = Duration.ofSeconds(4).toNanos();
    MeridelClient publisher = harness.connectClient(harness.createClientOptions("site1-1"));
    try (AutoCloseable _ = subscribeMqtt(cluster, "#", 0, false, 10)) {
      int storedCount = publishUntilRefused(publisher, 0);
      Thread.sleep(SLOW_DURATION);
      storedCount = publishUntilRefused(publisher, storedCount);

      assertThat(storedCount).as("messages before the first refusal").isLessThan(MESSAGE_COUNT);
      readRemainder(publisher, storedCount);
    }
  }

  /** The session reads while its server is behind, and can neither write nor catch up. */
  @ParameterizedTest
  @CsvSource({"0, 50", "1, 200"})
  void persistentSessionThatOtherServersOutrunMissesNothing(int qos, long delayMillis)
      throws Exception {
    outrunSession(qos, delayMillis);
  }

  /** A QoS 2 message needs a write of the session, which a full server cannot make. */
  @Test
  @ExpectedFailure(
      bug = "K7",
      message = "(?s).*the log of site1-1.*closing the MQTT connection[^\\n]*cursor_trimmed.*")
  void qos2SessionThatOtherServersOutrunMissesNothing() throws Exception {
    outrunSession(2, 200);
  }

  /** Its matches reach the quota after the floor has passed its cursor. */
  @Test
  void sessionThatReadsItsSpillFilesKeepsThemBeyondTheQuota() throws Exception {
    LocalCluster cluster =
        harness.start(ClusterSpec.create(1, 3).withSettings(Map.of("logBudget", "64MiB")));
    MeridelClient publisher = harness.connectClient(harness.createClientOptions("site1-2"));
    int storedCount = spillBacklog(cluster, publisher);

    delayNanos = Duration.ofMillis(200).toNanos();
    try (AutoCloseable _ = subscribeMqtt(cluster, "bulk/#", 1, true, 0)) {
      storedCount = publishUntilRefused(publisher, storedCount);
      Thread.sleep(Duration.ofSeconds(5));
      readRemainder(publisher, storedCount);
    }
  }

  @Test
  void sessionThatStallsInItsSpillFilesStopsNoSendForLong() throws Exception {
    LocalCluster cluster =
        harness.start(ClusterSpec.create(1, 3).withSettings(Map.of("logBudget", "64MiB")));
    MeridelClient publisher = harness.connectClient(harness.createClientOptions("site1-1"));
    int storedCount = spillBacklog(cluster, publisher);

    try (SessionClient stalled =
        new SessionClient(cluster.describeServer("site1-1").mqtt(), "slow", 3600)) {
      assertThat(stalled.connectAck.isSessionPresent()).isTrue();
      publishRemainder(publisher, storedCount);
    }
  }

  /** Leaves an absent session with matches below the quota, and returns their number. */
  private int spillBacklog(LocalCluster cluster, MeridelClient publisher) throws Exception {
    subscribeMqtt(cluster, "bulk/#", 1, true, 0).close();
    int storedCount = publishUntilRefused(publisher, 0, 1_500);
    byte[] payload = new byte[256 << 10];
    Random random = new Random(1);
    for (int count = 0; count < 4 * 96; count++) {
      random.nextBytes(payload);
      assertThat(publisher.publish("other", payload)).succeedsWithin(TIMEOUT);
    }
    return storedCount;
  }

  private void outrunSession(int qos, long delayMillis) throws Exception {
    LocalCluster cluster =
        harness.start(ClusterSpec.create(1, 3).withSettings(Map.of("logBudget", "64MiB")));
    delayNanos = Duration.ofMillis(delayMillis).toNanos();
    MeridelClient publisher = harness.connectClient(harness.createClientOptions("site1-2"));
    try (AutoCloseable _ = subscribeMqtt(cluster, "#", qos, true, 0)) {
      int storedCount = publishUntilRefused(publisher, 0);
      if (isConnected.getAsBoolean() && qos < 2) {
        Thread.sleep(SLOW_DURATION);
      }
      readRemainder(publisher, publishUntilRefused(publisher, storedCount));
    } catch (AssertionError e) {
      // MQTT 3.1.1 gives the client no reason.
      String log = Files.readString(cluster.getDirectory().getLogFile("site1-1"));
      throw new AssertionError(e.getMessage() + "; the log of site1-1:\n" + log, e);
    }
  }

  private void readRemainder(MeridelClient publisher, int storedCount) {
    delayNanos = 0;
    publishRemainder(publisher, storedCount);
    waitUntil(
        "the subscriber has all messages",
        () ->
            !failure.isEmpty()
                || !isConnected.getAsBoolean()
                || receivedCount.get() == MESSAGE_COUNT);
    assertThat(failure).isEmpty();
    assertThat(receivedCount).as("received messages").hasValue(MESSAGE_COUNT);
  }

  private static void publishRemainder(MeridelClient publisher, int storedCount) {
    AtomicInteger totalCount = new AtomicInteger(storedCount);
    waitUntil(
        "all messages are stored",
        () ->
            totalCount.updateAndGet(count -> publishUntilRefused(publisher, count))
                == MESSAGE_COUNT);
  }

  private static int publishUntilRefused(MeridelClient publisher, int firstIndex) {
    return publishUntilRefused(publisher, firstIndex, MESSAGE_COUNT);
  }

  /** Returns the number of messages that are stored afterwards. */
  private static int publishUntilRefused(MeridelClient publisher, int firstIndex, int endIndex) {
    publisher.resumePublishing();
    Random random = new Random(firstIndex);
    int storedCount = firstIndex;
    while (storedCount < endIndex) {
      List<CompletableFuture<PublishOutcome>> outcomes = new ArrayList<>();
      for (int index = storedCount; index < Math.min(storedCount + 256, endIndex); index++) {
        byte[] payload = new byte[PAYLOAD_BYTES];
        random.nextBytes(payload);
        outcomes.add(publisher.publish("bulk/1", ByteBuffer.wrap(payload).putInt(index).array()));
      }
      assertThat(outcomes.getLast()).succeedsWithin(TIMEOUT);
      for (CompletableFuture<PublishOutcome> outcome : outcomes) {
        if (outcome.join() instanceof PublishOutcome.Refused) {
          return storedCount;
        }
        assertThat(outcome.join()).isInstanceOf(PublishOutcome.Stored.class);
        storedCount++;
      }
    }
    return storedCount;
  }

  private AutoCloseable subscribeNative(String filter) {
    return harness
        .connectClient(harness.createClientOptions("site1-1"))
        .subscribe(
            new SubscriptionOptions().addFilter(filter),
            new SubscriptionListener() {
              @Override
              public void onMessage(Message message) {
                processPayload(message.getPayload());
              }

              @Override
              public void onError(MeridelException error) {
                failure = error.toString();
              }
            });
  }

  private AutoCloseable subscribeMqtt(
      LocalCluster cluster, String filter, int qos, boolean persistent, int keepAliveSeconds)
      throws Exception {
    String uri = "tcp://" + cluster.describeServer("site1-1").mqtt();
    MqttAsyncClient client = new MqttAsyncClient(uri, "slow", new MemoryPersistence());
    MqttConnectOptions options = new MqttConnectOptions();
    options.setKeepAliveInterval(keepAliveSeconds);
    options.setCleanSession(!persistent);
    client.setCallback(
        new MqttCallback() {
          @Override
          public void messageArrived(String topic, MqttMessage message) {
            processPayload(message.getPayload());
          }

          @Override
          public void connectionLost(Throwable cause) {}

          @Override
          public void deliveryComplete(IMqttDeliveryToken token) {}
        });
    IMqttToken connected = client.connect(options);
    connected.waitForCompletion();
    isConnected = client::isConnected;
    if (!connected.getSessionPresent()) {
      client.subscribe(filter, qos).waitForCompletion();
    }
    return () -> {
      client.disconnectForcibly(1, 1);
      client.close();
    };
  }

  private void processPayload(byte[] payload) {
    int index = ByteBuffer.wrap(payload).getInt();
    if (index != receivedCount.getAndIncrement()) {
      failure = "message " + index + " is out of sequence";
    }
    LockSupport.parkNanos(delayNanos);
  }
}

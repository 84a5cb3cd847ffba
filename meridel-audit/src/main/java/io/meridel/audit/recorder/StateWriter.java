package io.meridel.audit.recorder;

import io.meridel.audit.record.Event.Result;
import io.meridel.audit.record.Event.Retained;
import io.meridel.audit.record.MessageKey;
import io.meridel.client.ClientOptions;
import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.client.Message;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.client.SubscriptionOptions;
import io.meridel.wire.message.Header;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Publishes retained values and deletions to subjects that all writers share. */
final class StateWriter {
  private static final int SUBJECT_COUNT = 200;
  private static final int MAX_INTERVAL_MILLIS = 1000;
  private static final String KEY_HEADER = "audit-key";

  private final Recording recording;
  private final boolean pinned;
  private final SplittableRandom random;
  private final AtomicBoolean refused = new AtomicBoolean();
  private final Map<MessageKey, Consumer<Result>> unresolved = new ConcurrentHashMap<>();

  /** By subject and writer, the last message that this client has received. */
  private final Map<String, Map<Integer, MessageKey>> receivedKeys = new HashMap<>();

  private int lastSerial;

  /** Unless {@code pinned}, the writer fails over and resends. */
  StateWriter(Recording recording, boolean pinned) {
    this.recording = recording;
    this.pinned = pinned;
    random = recording.createRandom("state writer " + pinned);
  }

  /** The key is in a header, since a deletion has no payload. */
  static MessageKey parseKey(Message message) {
    String[] fields =
        message.getHeaders().stream()
            .filter(header -> header.name().equals(KEY_HEADER))
            .map(Header::value)
            .findFirst()
            .orElse("-1/-1")
            .split("/", -1);
    return new MessageKey(Integer.parseInt(fields[0]), Integer.parseInt(fields[1]));
  }

  /** Publishes for the run's duration, then waits for outcomes until the time {@code deadline}. */
  void runSchedule(int deadline) throws InterruptedException {
    ClientOptions options =
        pinned
            ? recording.cluster.createPinnedOptions(recording.server)
            : recording.cluster.createFailoverOptions(recording.server);
    try (MeridelClient client =
        MeridelClient.connect(options.setConnectTimeout(Duration.ofSeconds(30)))) {
      BufferingListener listener = subscribeToState(client);
      recording.waitUntil(0, () -> false);
      while (recording.getTime() < recording.parameters.durationMillis()) {
        if (listener.hasFailed()) {
          listener = subscribeToState(client);
        }
        for (Message message; (message = listener.messages.poll()) != null; ) {
          MessageKey key = parseKey(message);
          getReceivedKeys(message.getSubject()).put(key.publisher(), key);
        }
        publishValue(client);
        Thread.sleep(random.nextInt(MAX_INTERVAL_MILLIS));
      }
      recording.waitUntil(deadline, unresolved::isEmpty);
      unresolved.keySet().forEach(key -> recordResult(key, Result.UNKNOWN));
    }
  }

  private BufferingListener subscribeToState(MeridelClient client) {
    BufferingListener listener = new BufferingListener();
    try {
      var _ =
          client.subscribe(
              new SubscriptionOptions().addFilter(recording.getStatePrefix() + "#").startAtLatest(),
              listener);
    } catch (MeridelException error) {
      listener.onError(error);
    }
    return listener;
  }

  private Map<Integer, MessageKey> getReceivedKeys(String subject) {
    return receivedKeys.computeIfAbsent(subject, _ -> new HashMap<>());
  }

  private void publishValue(MeridelClient client) {
    if (refused.getAndSet(false)) {
      client.resumePublishing();
    }
    MessageKey key = new MessageKey(2 * recording.server + (pinned ? 0 : 1), ++lastSerial);
    int subjectIndex = random.nextInt(SUBJECT_COUNT);
    String subject = recording.getStatePrefix() + subjectIndex;
    boolean deletion = random.nextInt(4) == 0;
    List<MessageKey> seen = List.copyOf(getReceivedKeys(subject).values());
    int start = recording.getTime();
    unresolved.put(
        key,
        result ->
            recording.writeEvent(
                new Retained(
                    start,
                    recording.getTime(),
                    key,
                    pinned ? recording.server : -1,
                    subjectIndex,
                    deletion,
                    result,
                    seen)));
    OutgoingMessage message =
        OutgoingMessage.of(
                subject, deletion ? new byte[0] : Payloads.createPayload(subject, key, random))
            .withHeaders(List.of(new Header(KEY_HEADER, key.publisher() + "/" + key.serial())))
            .withRetain();
    var _ =
        Publisher.awaitFinalOutcome(client.publish(message))
            .thenAccept(
                outcome -> {
                  boolean stored = outcome instanceof PublishOutcome.Stored;
                  refused.compareAndSet(false, !stored);
                  recordResult(key, stored ? Result.STORED : Result.REFUSED);
                });
  }

  private void recordResult(MessageKey key, Result result) {
    unresolved.computeIfPresent(
        key,
        (_, writer) -> {
          writer.accept(result);
          return null;
        });
  }
}

package io.meridel.audit.recorder;

import io.meridel.audit.record.Event.IdleResumed;
import io.meridel.audit.record.Event.QuietPeriod;
import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.client.SubscriptionOptions;
import io.meridel.wire.client.Token;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Two subscriptions that no message of the load matches. One resumes from the cursors of {@code
 * onProgress}. The other is durable, and idle until the end markers have been published.
 */
final class QuietSubscriber {
  static final String IDLE_NAME = "IDLE";
  private static final int RESUME_TIMEOUT_MILLIS = 60_000;

  private final Recording recording;
  private @Nullable Token cursor;
  private int cursorTime;

  QuietSubscriber(Recording recording) {
    this.recording = recording;
  }

  void runReconnectLoop() throws InterruptedException {
    SplittableRandom random = recording.createRandom("quiet subscriber");
    while (!recording.isStopped()) {
      SubscriptionOptions options =
          new SubscriptionOptions().addFilter(recording.getSubjectPrefix() + "quiet");
      BufferingListener listener = new BufferingListener();
      int start = recording.getTime();
      try (MeridelClient client =
              MeridelClient.connect(recording.cluster.createPinnedOptions(recording.server));
          var _ =
              client.subscribe(
                  cursor == null ? options.startAtLatest() : options.startAfter(cursor),
                  listener)) {
        recording.waitUntil(
            recording.drawReconnectTime(random),
            () -> recording.isStopped() || listener.hasFailed());
      } catch (MeridelException error) {
        listener.handleOpenError(error);
        recording.delayRetry("quiet subscriber", error);
      }
      recordPeriod(start, listener);
    }
  }

  private void recordPeriod(int start, BufferingListener listener) {
    Token reported = listener.progressCursor;
    boolean advanced = reported != null && !reported.toString().equals(String.valueOf(cursor));
    recording.writeEvent(
        new QuietPeriod(
            recording.server, cursorTime, start, recording.getTime(), advanced, listener.error));
    if (advanced || listener.hasFailed()) {
      cursor = listener.hasFailed() ? null : reported;
      cursorTime = start;
    }
  }

  void createIdleSubscription(MeridelClient client) {
    client.subscribe(createIdleOptions(), _ -> {}).close();
  }

  void resumeIdleSubscription(MeridelClient client) throws InterruptedException {
    BufferingListener listener = new BufferingListener();
    try (var _ = client.subscribe(createIdleOptions(), listener)) {
      recording.waitUntil(
          recording.getTime() + RESUME_TIMEOUT_MILLIS,
          () ->
              listener.hasFailed()
                  || listener.messages.size() >= recording.cluster.getServerCount());
    } catch (MeridelException error) {
      listener.onError(error);
    }
    recording.writeEvent(
        new IdleResumed(
            recording.server,
            recording.createName(IDLE_NAME),
            listener.messages.size(),
            listener.error));
  }

  private SubscriptionOptions createIdleOptions() {
    return new SubscriptionOptions()
        .setDurableName(recording.createName(IDLE_NAME))
        .addFilter(recording.getEndSubject())
        .startAtLatest();
  }
}

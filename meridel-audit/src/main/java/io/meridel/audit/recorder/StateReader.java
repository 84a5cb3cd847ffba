package io.meridel.audit.recorder;

import io.meridel.audit.record.Event.Anomaly;
import io.meridel.audit.record.Event.StateRead;
import io.meridel.audit.record.MessageKey;
import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.client.Message;
import io.meridel.client.RetainedState;
import io.meridel.client.SubscriptionOptions;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;

/** Starts subscriptions from the retained state, as new apps do. */
final class StateReader {
  private static final int LIVE_MILLIS = 3000;

  private final Recording recording;

  StateReader(Recording recording) {
    this.recording = recording;
  }

  void runReadLoop() throws InterruptedException {
    SplittableRandom random = recording.createRandom("state reader");
    recording.waitUntil(0, () -> false);
    while (recording.getTime() < recording.parameters.durationMillis()) {
      int nextTime = recording.drawReconnectTime(random);
      readState(false);
      recording.waitUntil(nextTime, () -> false);
    }
  }

  void readFinalState() throws InterruptedException {
    readState(true);
  }

  private void readState(boolean converged) throws InterruptedException {
    int time = recording.getTime();
    BufferingListener listener = new BufferingListener();
    try (MeridelClient client =
            MeridelClient.connect(recording.cluster.createPinnedOptions(recording.server));
        var _ =
            client.subscribe(
                new SubscriptionOptions()
                    .addFilter(recording.getStatePrefix() + "#")
                    .startAtState(),
                listener)) {
      recording.waitUntil(
          recording.getRequestDeadline(), () -> listener.state != null || listener.hasFailed());
      recording.waitUntil(recording.getTime() + LIVE_MILLIS, listener::hasFailed);
    } catch (MeridelException error) {
      listener.onError(error);
    }
    RetainedState state = listener.state;
    recording.writeEvent(
        state == null
            ? new StateRead(
                time,
                recording.server,
                converged,
                List.of(),
                List.of(),
                listener.hasFailed() ? listener.error : "timeout")
            : new StateRead(
                time,
                recording.server,
                converged,
                parseKeys(state.messages()),
                parseKeys(listener.messages),
                ""));
  }

  private List<MessageKey> parseKeys(Collection<Message> messages) {
    for (Message message : messages) {
      byte[] payload = message.getPayload();
      if ((message.isFromState() || payload.length > 0)
          && !StateWriter.parseKey(message)
              .equals(Payloads.parseKey(message.getSubject(), payload))) {
        recording.writeEvent(
            new Anomaly(
                recording.getTime(),
                recording.getServerId() + "/STATE",
                "checksum mismatch in " + payload.length + " bytes on " + message.getSubject()));
      }
    }
    return messages.stream().map(StateWriter::parseKey).toList();
  }
}

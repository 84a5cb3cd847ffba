package io.meridel.server.mqtt;

import io.meridel.server.session.Login;
import io.meridel.server.session.Quota;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A connection's will. It is published only if the client has connected nowhere else. */
final class PendingWill {
  /** The memory of an ended connection, which lives until its will is due. */
  private static final long CONNECTION_BYTES = 8 << 10;

  private final Login login;
  private final EventLoop executor;
  private final SessionRecorder recorder;
  private final InboundFlow inbound;
  private final Quota totalBytes;
  private ConnectRequest.@Nullable Will will;
  private @Nullable Future<?> timer;
  private long chargedBytes;

  PendingWill(
      ConnectRequest request,
      EventLoop executor,
      SessionRecorder recorder,
      InboundFlow inbound,
      Quota totalBytes) {
    this.will = request.will();
    this.login = request.login();
    this.executor = executor;
    this.recorder = recorder;
    this.inbound = inbound;
    this.totalBytes = totalBytes;
  }

  boolean isPending() {
    return will != null;
  }

  /**
   * Adds the will to the inbound flow after its delay or the session's expiry, and at once if
   * delayed wills have used up their memory. {@code onDue} follows, unless the will is cancelled.
   */
  void schedule(long expirySeconds, Runnable onDue) {
    if (will != null) {
      chargedBytes = CONNECTION_BYTES + will.message().computeBlockBytes();
      totalBytes.charge(chargedBytes);
      timer =
          executor.schedule(
              () -> recorder.confirm(() -> publish(onDue)),
              totalBytes.isExhausted() ? 0 : Math.min(will.delaySeconds(), expirySeconds),
              TimeUnit.SECONDS);
    }
  }

  void cancel() {
    will = null;
    totalBytes.release(chargedBytes);
    chargedBytes = 0;
    if (timer != null) {
      timer.cancel(false);
    }
  }

  private void publish(Runnable onDue) {
    if (will != null) {
      Publication message = will.message();
      cancel();
      if (login.canPublishNow(new String(message.subject(), StandardCharsets.UTF_8))) {
        inbound.add(message, null);
      }
      onDue.run();
    }
  }
}

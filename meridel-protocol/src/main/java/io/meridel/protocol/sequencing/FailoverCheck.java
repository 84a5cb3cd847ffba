package io.meridel.protocol.sequencing;

import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.wire.Frontier;
import io.meridel.wire.PreviousServers;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Delays the frontier for a client whose previous servers gave none, until it follows their
 * deliveries. No copy of the client's messages exists yet, so that frontier covers no successor.
 */
final class FailoverCheck {
  private final Context context;
  private final Publishing publishing;
  private final Runnable onWaiting;
  private final Consumer<@Nullable Frontier> onEnd;
  private final PreviousServerChecks.Check check;
  private long notifiedAtMicros;

  private FailoverCheck(
      Context context,
      Publishing publishing,
      PreviousServers previousServers,
      Runnable onWaiting,
      Consumer<@Nullable Frontier> onEnd) {
    this.context = context;
    this.publishing = publishing;
    this.onWaiting = onWaiting;
    this.onEnd = onEnd;
    this.notifiedAtMicros = context.getNow();
    this.check = publishing.startCheck(previousServers, this::advance);
  }

  /**
   * {@code onEnd} gets what this server has not delivered of that frontier, or null if this server
   * refuses sends.
   */
  static void start(
      Context context,
      Publishing publishing,
      PreviousServers previousServers,
      Runnable onWaiting,
      Consumer<@Nullable Frontier> onEnd) {
    if (publishing.findCheckRefusal(null) != null) {
      onEnd.accept(null);
    } else {
      var _ =
          new FailoverCheck(
              context,
              publishing,
              publishing.omitDrainedServers(previousServers),
              onWaiting,
              onEnd);
    }
  }

  private void advance() {
    if (publishing.findCheckRefusal(check) != null) {
      check.cancel();
      onEnd.accept(null);
    } else if (check.findToken() != null) {
      check.cancel();
      onEnd.accept(check.findToken());
    } else if (context.getAge(notifiedAtMicros) >= Timing.RETRY_INTERVAL_MICROS) {
      notifiedAtMicros = context.getNow();
      onWaiting.run();
    }
  }
}

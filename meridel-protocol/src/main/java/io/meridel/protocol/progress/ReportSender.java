package io.meridel.protocol.progress;

import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.wire.peer.MembershipFrame;
import io.meridel.wire.peer.PeerFrame;
import io.meridel.wire.peer.ProgressDelta;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends each neighbour a table's full state on a new link epoch, and afterwards only its changes.
 */
public final class ReportSender {

  private record Channel(Peer peer, Class<?> kind) {}

  private record Sent(PeerFrame frame, @Nullable ProgressTable table, long epoch, long sentAt) {}

  private final Context context;
  private final Map<Channel, Sent> sentFrames = new HashMap<>();

  public ReportSender(Context context) {
    this.context = context;
  }

  /** Sends the report that {@code factory} makes from the changes that {@code peer} lacks. */
  public void sendReport(
      Peer peer, ProgressTable table, Function<ProgressDelta, MembershipFrame.Report> factory) {
    Channel channel = new Channel(peer, MembershipFrame.Report.class);
    Sent previous = findSent(channel);
    long baseVersion = ProgressDelta.FULL_STATE;
    if (previous != null
        && table.equals(previous.table())
        && previous.frame() instanceof MembershipFrame.Report report) {
      baseVersion = report.progress().version();
      if (baseVersion == table.getVersion()
          && isCurrent(previous, factory.apply(report.progress()))) {
        return;
      }
    }
    send(channel, factory.apply(table.createDelta(baseVersion)), table);
  }

  /**
   * Sends a self-contained {@code frame} if it differs from the last one, or that needs a refresh.
   */
  public void sendState(Peer peer, PeerFrame frame) {
    Channel channel = new Channel(peer, frame.getClass());
    Sent previous = findSent(channel);
    if (previous == null || !isCurrent(previous, frame)) {
      send(channel, frame, null);
    }
  }

  /** Makes the next report to {@code peer} a full state. */
  public void resetReports(Peer peer) {
    sentFrames.remove(new Channel(peer, MembershipFrame.Report.class));
  }

  public void removeIdleChannels() {
    sentFrames
        .values()
        .removeIf(sent -> context.getAge(sent.sentAt()) > 3 * Timing.REFRESH_INTERVAL_MICROS);
  }

  private @Nullable Sent findSent(Channel channel) {
    Sent sent = sentFrames.get(channel);
    return sent != null && sent.epoch() == channel.peer().getEpoch() ? sent : null;
  }

  private boolean isCurrent(Sent sent, PeerFrame frame) {
    return context.getAge(sent.sentAt()) < Timing.REFRESH_INTERVAL_MICROS
        && sent.frame().equals(frame);
  }

  private void send(Channel channel, PeerFrame frame, @Nullable ProgressTable table) {
    sentFrames.put(channel, new Sent(frame, table, channel.peer().getEpoch(), context.getNow()));
    channel.peer().send(frame);
  }
}

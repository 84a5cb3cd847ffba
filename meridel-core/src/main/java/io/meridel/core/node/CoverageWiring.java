package io.meridel.core.node;

import io.meridel.protocol.custody.DiskContents;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.stream.StreamState;
import io.meridel.wire.Frontier;
import io.meridel.wire.peer.CustodyFrame;
import java.util.List;

/** Tells the coverage audit what this server's disk has. */
record CoverageWiring(NodeAssembly parts) implements DiskContents {
  @Override
  public Frontier getDelivered() {
    return parts.journal.getDurableHead().delivered();
  }

  @Override
  public boolean hasDelivered(Frontier frontier) {
    return !parts.retention.adoption.isPending()
        && parts.streams.covers(StreamState::getDelivered, frontier);
  }

  @Override
  public boolean hasRetainedState() {
    return parts.retained.isOnDisk();
  }

  @Override
  public boolean hasUnstableDamage() {
    return parts.retention.repair.listRanges().stream()
        .anyMatch(
            range -> range.lastSequence() > parts.retention.baselines.getSequence(range.stream()));
  }

  @Override
  public boolean hasPinnedDamage() {
    return parts.retention.repair.listRanges().stream()
        .anyMatch(
            range ->
                range.lastSequence() > getUnpinnedSequence(range.stream())
                    && !parts.retention.repair.isUnobtainable(
                        range.stream(), range.lastSequence()));
  }

  @Override
  public long getUnpinnedSequence(long stream) {
    long trimmed = parts.retention.floor.getSequence(stream);
    long peerCount =
        parts.links.getLivePeers().stream()
            .filter(peer -> parts.roster.contains(peer.getId()))
            .count();
    return peerCount < 2 ? trimmed : Math.max(parts.keepRule.getUnpinnedSequence(stream), trimmed);
  }

  @Override
  public void rewriteRetainedState() {
    parts.retained.rewriteFiles();
  }

  @Override
  public boolean isRosterInView() {
    return parts.view.getDigest() == parts.roster.getDigest();
  }

  @Override
  public long getBaselineId() {
    return parts.retention.baselines.getId();
  }

  @Override
  public List<Frontier> listBaselines() {
    return parts.retention.baselines.listOffers();
  }

  @Override
  public long findBaseline(Frontier frontier) {
    return parts.retention.baselines.findOffer(frontier);
  }

  @Override
  public void obtainBaseline(Peer holder, CustodyFrame.Baseline baseline) {
    if (!parts.retention.baselines.requestBaseline(baseline.delivered())) {
      parts.retention.download.startCopy(holder, baseline.checkpoint());
    }
  }
}

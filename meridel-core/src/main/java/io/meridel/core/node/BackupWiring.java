package io.meridel.core.node;

import io.meridel.core.checkpoint.Baselines;
import io.meridel.services.admin.Drain;
import io.meridel.wire.Frontier;
import java.util.List;
import java.util.stream.Stream;

/** Tells a drain whether the data directory alone can restore a cluster. */
record BackupWiring(NodeAssembly parts) implements Drain.Backup {
  @Override
  public boolean isComplete() {
    return !parts.initialCatchUp.isPending() && parts.retained.isOnDisk() && hasBaselineAtFloor();
  }

  @Override
  public boolean requestBaseline() {
    return !hasBaselineAtFloor()
        && parts.retention.baselines.requestBaseline(parts.retention.floor.getFrontier());
  }

  @Override
  public List<String> describeOtherHolders() {
    return Stream.concat(
            parts.administration.durableSubscriptions.describeBackupHolders().stream(),
            parts.sessions.describeBackupHolders().stream())
        .toList();
  }

  /** Between the baseline and the floor, a server keeps only its own custody. */
  private boolean hasBaselineAtFloor() {
    Frontier floor = parts.retention.floor.getFrontier();
    return floor.isEmpty() || parts.retention.baselines.findOffer(floor) != Baselines.NONE;
  }
}

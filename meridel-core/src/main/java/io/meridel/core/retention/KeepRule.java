package io.meridel.core.retention;

import io.meridel.core.Rule;
import io.meridel.core.checkpoint.Baselines;
import io.meridel.core.log.BatchLocation;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;

/** Decides whether other servers need this server's copy of a batch. */
public final class KeepRule {
  /** Why a batch is kept, apart from the history that subscriptions may read. */
  public enum Need {
    /** Every server has delivered it, or its custodians keep it. */
    NONE,
    /** It is a spare copy, which is dropped before sends are refused. */
    THIRD_COPY,
    /** It may be one of the last two copies until the baseline covers it. */
    CUSTODY,
    /** This server has not delivered it. */
    HELD
  }

  private final Context context;
  private final StreamTable streams;
  private final Baselines baselines;
  private final Custody custody;
  private final ThirdCopyPolicy thirdCopyPolicy;

  public KeepRule(
      Context context,
      StreamTable streams,
      Baselines baselines,
      Custody custody,
      ThirdCopyPolicy thirdCopyPolicy) {
    this.context = context;
    this.streams = streams;
    this.baselines = baselines;
    this.custody = custody;
    this.thirdCopyPolicy = thirdCopyPolicy;
  }

  public Need findNeed(BatchLocation location) {
    StreamState stream = streams.get(location.stream());
    long lastSequence = location.lastSequence();
    if (lastSequence > stream.getLogged()) {
      return Need.HELD;
    }
    if (lastSequence <= baselines.getSequence(location.stream())) {
      return Need.NONE;
    }
    if (custody.isDeclined(location)) {
      if (location.custodian()) {
        return Need.THIRD_COPY;
      }
    } else if ((custody.isCustodian(location) && context.isEnabled(Rule.CUSTODIANS_KEEP_UNSTABLE))
        || lastSequence > stream.getAcknowledged()) {
      return Need.CUSTODY;
    }
    return thirdCopyPolicy.isKeeper(stream, ThirdCopyPolicy.computeChunkKey(location))
        ? Need.THIRD_COPY
        : Need.NONE;
  }
}

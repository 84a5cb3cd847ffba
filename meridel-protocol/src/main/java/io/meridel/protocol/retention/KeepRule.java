package io.meridel.protocol.retention;

import io.meridel.protocol.Rule;
import io.meridel.protocol.retention.StreamPrefixes.Kind;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.storage.BatchLocation;
import io.meridel.wire.Frontier;
import org.jspecify.annotations.Nullable;

/** Decides why this server keeps its copy of a batch. */
public final class KeepRule {
  /** Why a batch is kept. The first reason that applies counts. */
  public enum Need {
    /** This server has not delivered it. */
    HELD,
    /** It was delivered at or after the pin of a durable subscription. */
    SUBSCRIPTION,
    /** It may be one of the last two copies until the baseline covers it. */
    CUSTODY,
    /** It is above the history floor. */
    HISTORY,
    /** The baseline does not cover it, and its custodians keep it. It may be a third copy. */
    SPARE,
    NONE
  }

  private final Context context;
  private final StreamTable streams;
  private final Custody custody;
  private final ThirdCopyPolicy thirdCopyPolicy;
  private @Nullable Frontier unpinned;

  public KeepRule(
      Context context, StreamTable streams, Custody custody, ThirdCopyPolicy thirdCopyPolicy) {
    this.context = context;
    this.streams = streams;
    this.custody = custody;
    this.thirdCopyPolicy = thirdCopyPolicy;
  }

  public Need findNeed(BatchLocation location) {
    return findNeed(location, capturePrefixes(streams.get(location.stream())));
  }

  /** Depends only on {@code prefixes} and on the custody ranges, which the ledger observes. */
  Need findNeed(BatchLocation location, StreamPrefixes prefixes) {
    if (!prefixes.covers(Kind.DELIVERY_APPENDED, location)) {
      return Need.HELD;
    }
    if (!prefixes.covers(Kind.UNPINNED, location)) {
      return Need.SUBSCRIPTION;
    }
    boolean inBaseline = prefixes.covers(Kind.BASELINE, location);
    if (!inBaseline && isInCustody(location, prefixes)) {
      return Need.CUSTODY;
    }
    if (!prefixes.covers(Kind.TRIMMED, location)) {
      return Need.HISTORY;
    }
    return inBaseline ? Need.NONE : Need.SPARE;
  }

  /** Returns whether a compaction copies the batch at {@code location}. */
  boolean isKept(BatchLocation location, boolean keepsThirdCopies) {
    return switch (findNeed(location)) {
      case HELD -> isReceivedOrReadable(location);
      case SUBSCRIPTION, CUSTODY, HISTORY -> true;
      case SPARE -> keepsThirdCopies && isThirdCopy(location);
      case NONE -> false;
    };
  }

  /** Returns the prefix of {@code stream} before the lowest pin. Without one it is unbounded. */
  public long getUnpinnedSequence(long stream) {
    return unpinned == null ? StreamPrefixes.NO_PIN : unpinned.get(stream);
  }

  StreamPrefixes capturePrefixes(StreamState stream) {
    return StreamPrefixes.capture(stream, getUnpinnedSequence(stream.getId()));
  }

  /** Returns the deliveries before the lowest pin, or null if there is no pin. */
  @Nullable Frontier getUnpinned() {
    return unpinned;
  }

  void setUnpinned(@Nullable Frontier unpinned) {
    this.unpinned = unpinned;
  }

  /** Above the received prefix no server relies on this copy, and no repair replaces it. */
  private boolean isReceivedOrReadable(BatchLocation location) {
    return location.firstSequence() <= streams.get(location.stream()).getReceived()
        || context.getLog().findBatch(location.stream(), location.firstSequence()) != null;
  }

  /** Every server keeps a batch until its custodians have confirmed it. */
  private boolean isInCustody(BatchLocation location, StreamPrefixes prefixes) {
    return !custody.isDeclined(location)
        && ((custody.isCustodian(location) && context.isEnabled(Rule.CUSTODIANS_KEEP_UNSTABLE))
            || !prefixes.covers(Kind.ACKNOWLEDGED, location));
  }

  /** A server that the header names and that is no custodian is the first place to be asked. */
  private boolean isThirdCopy(BatchLocation location) {
    return (location.custodian() && custody.isDeclined(location))
        || thirdCopyPolicy.isKeeper(
            streams.get(location.stream()), ThirdCopyPolicy.computeChunkKey(location));
  }
}

package io.meridel.protocol.delivery;

import static io.meridel.protocol.runtime.Context.MILLISECOND;

import io.meridel.protocol.Rule;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.retention.Budget;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.view.CurrentView;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the next batch of a stream may be delivered.
 *
 * <p>Its delivery record follows the batch in the log, so the batch is durable here by the time
 * anybody sees the delivery. Only pacing depends on the view, and safety does not rest on it.
 */
public final class DeliveryRule {
  /** A member that lacks a batch for this long stops pacing the view, and then leaves it. */
  private static final long GRANT_TIMEOUT_MICROS = 5000 * MILLISECOND;

  private static final long SITE_COPY_TIMEOUT_MICROS = 200 * MILLISECOND;

  /** Why a batch waits. */
  public sealed interface BlockReason {}

  /** A message of another stream is not delivered. */
  public record MissingDependency(long stream, long sequence) implements BlockReason {}

  /** The producer's previous message is not delivered, and no token names it. */
  public record ProducerGap(ProducerId producer, long sequence) implements BlockReason {}

  /** The batch is a barrier that {@code site} has not answered. */
  public record UnansweredBarrier(String site) implements BlockReason {}

  /** No other server is known to have synced the batch. */
  public record NoSecondCopy() implements BlockReason {}

  /** A site of the view lacks this backlog, or the rate of the merge does not allow it yet. */
  public record Paced() implements BlockReason {}

  /** What a server that is not ready knows of the view that it will join. */
  public enum StartPhase {
    /** Its site may have a view whose grant is not known yet, so no backlog is delivered. */
    AWAITING_LEADER,
    FOLLOWING,
    ALONE
  }

  private final Context context;
  private final StreamTable streams;
  private final Links links;
  private final CurrentView view;
  private final Budget budget;
  private final DeclaredLosses losses;
  private final SiteBarriers siteBarriers;

  private StartPhase startPhase = StartPhase.AWAITING_LEADER;
  private long grantDelay = Long.MAX_VALUE;

  public DeliveryRule(
      Context context,
      StreamTable streams,
      Links links,
      CurrentView view,
      Budget budget,
      DeclaredLosses losses,
      SiteBarriers siteBarriers) {
    this.siteBarriers = siteBarriers;
    this.losses = losses;
    this.context = context;
    this.streams = streams;
    this.links = links;
    this.view = view;
    this.budget = budget;
  }

  /**
   * Sets the prefixes of {@code stream} that the view has granted, and that a member has delivered.
   */
  public void setViewGrant(long stream, long granted, long delivered) {
    streams.get(stream).setViewPrefixes(granted, delivered);
  }

  /**
   * Bounds how long a grant takes, so that pacing alone cannot turn live batches into backlog for
   * ever.
   */
  public void setGrantDelay(long delayMicros) {
    grantDelay = delayMicros;
  }

  public void setStartPhase(StartPhase phase) {
    startPhase = phase;
  }

  @Nullable BlockReason findMissingPredecessor(HeldQueue queue, BatchHeader header) {
    BlockReason missing = queue.findMissingDependency(header, streams);
    if (missing != null && context.isEnabled(Rule.DELIVER_AFTER_DEPENDENCIES)) {
      return missing;
    }
    if (losses.hasProducerGap(header, context.getLog())) {
      ProducerRun firstRun = header.runs().getFirst();
      return new ProducerGap(firstRun.producer().getNumberingKey(), firstRun.firstSequence() - 1);
    }
    List<String> awaitedSites = siteBarriers.listAwaitedSites(header);
    if (!awaitedSites.isEmpty()) {
      siteBarriers.recordWait(header, awaitedSites);
      return new UnansweredBarrier(awaitedSites.getFirst());
    }
    return null;
  }

  @Nullable BlockReason findBlockReason(HeldQueue queue, HeldQueue.Entry entry, MergePacer pacer) {
    BatchHeader header = entry.header();
    BlockReason missing = findMissingPredecessor(queue, header);
    if (missing != null) {
      return missing;
    }
    if (!hasSecondCopy(queue.getStream(), entry)) {
      return new NoSecondCopy();
    }
    boolean ready = links.getState(context.getSelfId()).ready();
    if (!ready
        && startPhase == StartPhase.AWAITING_LEADER
        && context.getConfig().pacedMerges()
        && !isUrgent(queue, entry)
        && header.firstSequence() > queue.getStream().getStable()) {
      return new Paced();
    }
    // Live batches that queued up behind backlog are backlog too.
    boolean paced =
        (entry.backlog() || context.getAge(entry.receivedAt()) > grantDelay)
            && (ready || startPhase == StartPhase.FOLLOWING)
            && context.getConfig().pacedMerges()
            && !isUrgent(queue, entry);
    StreamState stream = queue.getStream();
    if (!paced || header.firstSequence() <= stream.getViewDelivered()) {
      return null;
    }
    // A log without space cannot wait for other members, but still protects the subscribers.
    if (header.firstSequence() <= stream.getViewGranted() || !budget.canAwaitGrant()) {
      return !ready || pacer.hasTokens(stream) ? null : new Paced();
    }
    // A member that grants nothing would stay in sync for as long as nobody delivers, and so would
    // never leave the view. One batch past it makes it fall behind, and the rest stays paced.
    return context.getAge(queue.getGrantWaitStart(header.firstSequence(), context.getNow()))
            < GRANT_TIMEOUT_MICROS
        ? new Paced()
        : null;
  }

  /** Returns a range that is declared lost and is next in its stream, or null. */
  ControlRecord.@Nullable LostStreamRange findDueLoss() {
    return losses.findDue(streams, context.getLog());
  }

  /** Returns whether the batch has messages to which the limit on delivery latency applies. */
  boolean isLiveTraffic(HeldQueue.Entry entry) {
    BatchHeader header = entry.header();
    return !entry.backlog()
        && !header.sideStream()
        && header.controlRecords().isEmpty()
        && view.contains(header.sequencer())
        && links.getState(context.getSelfId()).ready();
  }

  /** Returns whether the sequencer of {@code stream} is in the view. */
  boolean isLive(StreamState stream) {
    return view.contains(stream.getSequencer());
  }

  /** Returns whether this view's own traffic or a cut waits for the batch. */
  boolean isUrgent(HeldQueue queue, HeldQueue.Entry entry) {
    BatchHeader header = entry.header();
    return header.firstSequence() <= queue.getUrgentSequence()
        || (!header.sideStream() && view.contains(header.sequencer()));
  }

  /** Prefers a copy in this site, so that a client that saw the batch can fail over locally. */
  private boolean hasSecondCopy(StreamState stream, HeldQueue.Entry entry) {
    if (stream.getCopiedInSite() >= entry.lastSequence()) {
      return true;
    }
    return stream.getCopied() >= entry.lastSequence()
        && (context.getAge(entry.receivedAt()) > SITE_COPY_TIMEOUT_MICROS || !hasServingSitePeer());
  }

  private boolean hasServingSitePeer() {
    List<Long> serving = links.getServingSiteMembers();
    return serving.size() > 1 || (serving.size() == 1 && serving.getFirst() != context.getSelfId());
  }
}

package io.meridel.protocol.stream;

import io.meridel.wire.BatchHeader;
import io.meridel.wire.Codec;
import io.meridel.wire.Frontier;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This server's positions in one stream, each the end of a gap-free prefix.
 *
 * <p>Invariant: {@code stable <= delivered <= deliveryAppended <= received}, {@code delivered <=
 * durable <= received}, and {@code received <= known}.
 */
public final class StreamState {
  private final long id;
  private long sequencer;
  private String site = "";
  private boolean sideStream;
  private @Nullable Frontier opening;
  private long firstJournalIndex = Long.MAX_VALUE;
  private long generation;
  private long known;
  private long received;
  private long durable;
  private long deliveryAppended;
  private long delivered;
  private long stable;
  private long baseline;
  private long trimmed;
  private long acknowledged;
  private long committed;
  private long declined;
  private long copied;
  private long copiedInSite;
  private long viewGranted;
  private long viewDelivered;
  private boolean distant;
  private long claimLimit = Long.MAX_VALUE;

  /**
   * Whether the state was used since the last search for idle streams. False once it is evicted.
   */
  boolean used;

  /** One bit for each {@link StreamChanges} that has this stream queued. */
  long queuedFeedMask;

  /** No delivered opening frontier names a higher sequence number of this stream. */
  long maxImpliedSequence;

  boolean listedAsUnstable;
  boolean listedAsUndelivered;

  /** Runs after each change of a position. */
  Consumer<StreamState> changeListener = _ -> {};

  StreamState(long id) {
    this.id = id;
  }

  StreamState(Snapshot snapshot) {
    this(snapshot.id());
    restore(snapshot);
  }

  public long getId() {
    return id;
  }

  /** Returns the stream's writer, or none while only its id is known. */
  public long getSequencer() {
    return sequencer;
  }

  /** Returns the writer's site, or an empty string while only the stream's id is known. */
  public String getSite() {
    return site;
  }

  public boolean isSideStream() {
    return sideStream;
  }

  /** Returns the dependencies of the first batch, or null until that is received. */
  public @Nullable Frontier getOpening() {
    return opening;
  }

  /** Returns the index of the journal record that delivered the first batch. */
  public long getFirstJournalIndex() {
    return firstJournalIndex;
  }

  /** Returns the prefix that is known to exist somewhere. */
  public long getKnown() {
    return known;
  }

  public long getReceived() {
    return received;
  }

  /** Returns the synced prefix that this server claims as a copy. */
  public long getDurable() {
    return Math.min(durable, Math.max(claimLimit, deliveryAppended));
  }

  /** Returns the prefix whose delivery records are appended, though perhaps not yet durable. */
  public long getDeliveryAppended() {
    return deliveryAppended;
  }

  public long getDelivered() {
    return delivered;
  }

  public long getStable() {
    return stable;
  }

  /** Returns the prefix that this server's baseline covers, or one that it has adopted. */
  public long getBaseline() {
    return baseline;
  }

  /**
   * Returns whether the held backlog of this stream follows much that has not arrived. It then
   * needs no share of the limits of a merge.
   */
  public boolean isDistant() {
    return distant;
  }

  public void setDistant(boolean distant) {
    this.distant = distant;
  }

  /** Returns the prefix that the durable history floor covers. */
  public long getTrimmed() {
    return trimmed;
  }

  /** Returns the prefix that the sequencer says its custodians have confirmed. */
  public long getAcknowledged() {
    return acknowledged;
  }

  /**
   * Returns the prefix that is known to be acknowledged, or delivered by some server. Two servers
   * had pinned each of its batches by then, and two keep it until it is stable.
   */
  public long getCommitted() {
    return Math.max(committed, acknowledged);
  }

  /**
   * Returns whether the dependencies of the batch at {@code sequence} are known to exist. A
   * client's token may name any.
   */
  public boolean hasRealDependencies(long sequence) {
    return sequence <= committed;
  }

  /** Returns the highest sequence number whose custody this server has declined. */
  public long getDeclined() {
    return declined;
  }

  /** Returns the durable prefix that may count as a custodian's copy in an acknowledgement. */
  public long getCustodySequence() {
    return declined <= acknowledged ? getDurable() : Math.min(getDurable(), acknowledged);
  }

  /** Returns the prefix that is known to be durable on another server. */
  public long getCopied() {
    return copied;
  }

  /** Returns the prefix that is known to be durable on another server of this site. */
  public long getCopiedInSite() {
    return copiedInSite;
  }

  /** Returns the prefix that every site of the view has durably. */
  public long getViewGranted() {
    return viewGranted;
  }

  /** Returns the prefix that another member of the view has delivered. */
  public long getViewDelivered() {
    return Math.max(viewDelivered, stable);
  }

  public void setViewPrefixes(long granted, long delivered) {
    if (granted != viewGranted || delivered != viewDelivered) {
      viewGranted = granted;
      viewDelivered = delivered;
      changeListener.accept(this);
    }
  }

  public void setOrigin(long sequencer, String site) {
    this.sequencer = sequencer;
    this.site = site;
  }

  /** Takes over the origin and the kind of the stream, also from a batch that is not stored. */
  public void describeOrigin(BatchHeader header) {
    setOrigin(header.sequencer(), header.site());
    sideStream = header.sideStream();
  }

  /** Takes over what {@code header} says about the stream as a whole. */
  public void describe(BatchHeader header) {
    describeOrigin(header);
    advanceAcknowledged(header.acknowledgedSequence());
    if (header.firstSequence() == 1) {
      opening = header.dependencies();
    }
  }

  public void advanceAcknowledged(long sequence) {
    if (sequence > acknowledged) {
      acknowledged = sequence;
      changeListener.accept(this);
    }
  }

  public void advanceCommitted(long sequence) {
    if (sequence > committed) {
      committed = sequence;
      changeListener.accept(this);
    }
  }

  public void advanceDeclined(long sequence) {
    if (sequence > declined) {
      declined = sequence;
      changeListener.accept(this);
    }
  }

  /** Claims no undelivered batch above {@code sequence}, because the next one is damaged. */
  public void setClaimLimit(long sequence) {
    if (sequence != claimLimit) {
      claimLimit = sequence;
      changeListener.accept(this);
    }
  }

  public void advanceDurable(long sequence) {
    if (sequence > durable) {
      durable = sequence;
      changeListener.accept(this);
    }
  }

  public void advanceDelivered(long sequence) {
    if (sequence > delivered) {
      delivered = sequence;
      changeListener.accept(this);
    }
  }

  /**
   * Notes that another server, of this site if {@code local}, has synced up to {@code sequence}.
   */
  public void advanceCopied(long sequence, boolean local) {
    if (sequence > (local ? copiedInSite : copied)) {
      copied = Math.max(copied, sequence);
      copiedInSite = local ? sequence : copiedInSite;
      changeListener.accept(this);
    }
  }

  public void advanceBaseline(long sequence) {
    if (sequence > baseline) {
      baseline = sequence;
      changeListener.accept(this);
    }
  }

  public void advanceTrimmed(long sequence) {
    if (sequence > trimmed) {
      trimmed = sequence;
      changeListener.accept(this);
    }
  }

  /**
   * Returns one more than the highest generation in the opening frontier, or 0 until the first
   * batch is delivered. So a stream's opening frontier implies only streams of lower generations.
   */
  long getGeneration() {
    return generation;
  }

  /** Returns whether every known message, if there is any, is stable and trimmed. */
  boolean isSettled() {
    return known <= Math.min(stable, Math.min(baseline, trimmed));
  }

  void advanceKnown(long sequence) {
    if (sequence > known) {
      known = sequence;
      changeListener.accept(this);
    }
  }

  void resetKnown() {
    known = received;
    changeListener.accept(this);
  }

  void advanceReceived(long sequence) {
    if (sequence > received) {
      received = sequence;
      known = Math.max(known, sequence);
      changeListener.accept(this);
    }
  }

  void rewindReceived(long sequence) {
    received = sequence;
    known = sequence;
    durable = Math.min(durable, sequence);
    changeListener.accept(this);
  }

  void advanceDeliveryAppended(long sequence) {
    advanceReceived(sequence);
    if (sequence > deliveryAppended) {
      deliveryAppended = sequence;
      changeListener.accept(this);
    }
  }

  void advanceStable(long sequence) {
    if (sequence > stable) {
      stable = sequence;
      changeListener.accept(this);
    }
  }

  void markFirstDelivery(Frontier openingFrontier, long openingGeneration, long journalIndex) {
    generation = openingGeneration + 1;
    opening = openingFrontier;
    firstJournalIndex = journalIndex;
  }

  Snapshot createSnapshot() {
    return new Snapshot(
        id,
        sequencer,
        site,
        sideStream,
        opening != null,
        Objects.requireNonNullElse(opening, Frontier.EMPTY),
        firstJournalIndex,
        generation,
        received,
        deliveryAppended,
        stable,
        baseline,
        trimmed,
        acknowledged);
  }

  void adopt(Snapshot snapshot, long journalIndex) {
    setOrigin(snapshot.sequencer(), snapshot.site());
    sideStream = snapshot.sideStream();
    if (deliveryAppended == 0) {
      markFirstDelivery(snapshot.opening(), snapshot.generation() - 1, journalIndex);
    }
    advanceDeliveryAppended(snapshot.deliveryAppended());
    advanceAcknowledged(snapshot.deliveryAppended());
    maxImpliedSequence = deliveryAppended;
  }

  void restore(Snapshot snapshot) {
    setOrigin(snapshot.sequencer(), snapshot.site());
    sideStream = snapshot.sideStream();
    opening = snapshot.opened() ? snapshot.opening() : null;
    firstJournalIndex = snapshot.firstJournalIndex();
    generation = snapshot.generation();
    received = snapshot.received();
    known = received;
    deliveryAppended = snapshot.deliveryAppended();
    durable = deliveryAppended;
    delivered = deliveryAppended;
    maxImpliedSequence = deliveryAppended;
    stable = snapshot.stable();
    baseline = snapshot.baseline();
    trimmed = snapshot.trimmed();
    acknowledged = snapshot.acknowledged();
    committed = 0;
    declined = 0;
    copied = 0;
    copiedInSite = 0;
    viewGranted = 0;
    viewDelivered = 0;
  }

  /** The part of a stream's state that a checkpoint or the archive keeps. */
  public record Snapshot(
      long id,
      long sequencer,
      String site,
      boolean sideStream,
      boolean opened,
      Frontier opening,
      long firstJournalIndex,
      long generation,
      long received,
      long deliveryAppended,
      long stable,
      long baseline,
      long trimmed,
      long acknowledged) {
    public static final Codec<Snapshot> CODEC = Codec.derive(Snapshot.class);
  }
}

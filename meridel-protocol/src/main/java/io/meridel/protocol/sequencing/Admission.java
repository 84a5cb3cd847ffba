package io.meridel.protocol.sequencing;

import io.meridel.protocol.Rule;
import io.meridel.protocol.delivery.DeclaredLosses;
import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.membership.Readiness;
import io.meridel.protocol.retention.Budget;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.RefusalReason;
import org.jspecify.annotations.Nullable;

/** Decides whether this server takes a send, and whether the send may enter a shared stream. */
public final class Admission {

  private final Context context;
  private final Roster roster;
  private final Links links;
  private final StreamTable streams;
  private final Journal journal;

  private final Budget budget;
  private final Readiness readiness;
  private final DeclaredLosses losses;
  private final PredecessorAvailability availability;

  private boolean draining;

  /**
   * The tokens of runs that a shared stream has acknowledged here, until they are delivered here.
   */
  private Frontier acknowledged = Frontier.EMPTY;

  private Frontier dependencies = Frontier.EMPTY;
  private @Nullable Frontier dependenciesBase;

  public Admission(
      Context context,
      Roster roster,
      Links links,
      StreamTable streams,
      Budget budget,
      Journal journal,
      Readiness readiness,
      DeclaredLosses losses,
      PredecessorAvailability availability) {
    this.availability = availability;
    this.losses = losses;
    this.context = context;
    this.roster = roster;
    this.links = links;
    this.streams = streams;

    this.budget = budget;
    this.journal = journal;
    this.readiness = readiness;
  }

  /** Returns why a send is refused now, or null. */
  public @Nullable RefusalReason findRefusal() {
    return findRefusal(false);
  }

  @Nullable RefusalReason findRefusal(boolean exemptFromDrain) {
    if (roster.isRetired(context.getSelfId())) {
      return RefusalReason.RETIRED;
    }
    if (draining && !exemptFromDrain) {
      return RefusalReason.DRAINING;
    }
    if (!readiness.isReady()) {
      return RefusalReason.CATCHING_UP;
    }
    if (!readiness.isListed()) {
      return RefusalReason.NO_SECOND_SERVER;
    }
    if (budget.isFull()) {
      return budget.getRefusalReason();
    }
    if (links.getLivePeers().isEmpty()) {
      // A shorter loss of all links delays sends instead of refusing them.
      return links.getIsolationDuration() > Timing.DISCOVERY_TIMEOUT_MICROS
          ? RefusalReason.NO_SECOND_SERVER
          : null;
    }
    boolean hasSecondServer = false;
    for (Peer peer : links.getLivePeers()) {
      if (!links.isSecondServer(peer)) {
        continue;
      }
      hasSecondServer = true;
      if (peer.getState().freePermille() > 0) {
        return null;
      }
    }
    return hasSecondServer ? RefusalReason.BUDGET_FULL : RefusalReason.NO_SECOND_SERVER;
  }

  /**
   * Returns why no send can be acknowledged now, or null. Unlike {@link #findRefusal}, this
   * includes a loss of all links that is shorter than {@link Timing#DISCOVERY_TIMEOUT_MICROS},
   * which may expire at any moment.
   */
  public @Nullable RefusalReason findSendBlockReason() {
    RefusalReason refusal = findRefusal();
    return refusal == null && links.getLivePeers().isEmpty()
        ? RefusalReason.NO_SECOND_SERVER
        : refusal;
  }

  /**
   * Returns whether a shared stream can carry a run with {@code token} without holding others up.
   */
  boolean isShareable(Frontier token) {
    return token.allMatch(this::isShareableEntry);
  }

  /** Returns the entries of {@code token} that keep a run out of the shared streams. */
  Frontier selectMissing(Frontier token) {
    return token.map((id, sequence) -> isShareableEntry(id, sequence) ? 0 : sequence);
  }

  public void setDraining(boolean draining) {
    this.draining = draining;
  }

  /** Returns whether {@code run} would be stored and then not delivered, as it is declared lost. */
  boolean isDeclaredLost(ProducerRun run) {
    return losses.intersects(run);
  }

  PredecessorAvailability getAvailability() {
    return availability;
  }

  Budget getBudget() {
    return budget;
  }

  /** Returns whether the message before {@code run} in its producer's order is delivered here. */
  boolean hasPredecessor(ProducerRun run) {
    return run.firstSequence() == 1
        || context.getLog().getProducerMark(run.producer()) >= run.firstSequence() - 1;
  }

  /** Returns whether the journal records before {@code index} are durable. */
  boolean isJournalDurable(long index) {
    return journal.getDurableEnd() >= index;
  }

  /** Returns {@link #getDependencies()} with what a shareable {@code token} adds to it. */
  Frontier getDependencies(Frontier token) {
    return streams.covers(StreamState::getDelivered, token)
        ? getDependencies()
        : getDependencies().join(selectUndelivered(token));
  }

  /**
   * Returns what this server has delivered or acknowledged. A delivery counts only once it is
   * durable: until then its batch may be on one disk, whose loss would hold every dependent message
   * forever.
   */
  public Frontier getDependencies() {
    Frontier delivered =
        (context.isEnabled(Rule.DEPEND_ONLY_ON_TWO_COPIES)
                ? journal.getDurableHead()
                : journal.getHead())
            .delivered();
    if (!delivered.equals(dependenciesBase)) {
      dependenciesBase = delivered;
      acknowledged = selectUndelivered(acknowledged);
      dependencies = delivered.join(acknowledged);
    }
    return dependencies;
  }

  boolean hasDelivered(Frontier token) {
    return streams.covers(StreamState::getDeliveryAppended, token);
  }

  boolean hasDelivered(long stream, long sequence) {
    return streams.get(stream).getDelivered() >= sequence;
  }

  /** Returns whether delivered side streams enlarge this server's frontier. */
  boolean hasCompleteSideStreams() {
    return RollPolicy.hasCompleteSideStreams(streams, journal.getHead().delivered());
  }

  void addAcknowledged(Frontier token) {
    acknowledged = acknowledged.join(token);
    dependenciesBase = null;
  }

  /**
   * Stops sharing the acknowledged tokens if damage has removed a batch that they name. No client
   * has an outcome for such a batch, since it is not delivered.
   */
  void forgetUnreceivedAcknowledgements() {
    if (!streams.covers(StreamState::getReceived, streams.expandUndelivered(acknowledged))) {
      acknowledged = Frontier.EMPTY;
      dependenciesBase = null;
    }
  }

  private Frontier selectUndelivered(Frontier frontier) {
    return frontier.map((id, sequence) -> streams.get(id).getDelivered() < sequence ? sequence : 0);
  }

  private boolean isShareableEntry(long id, long sequence) {
    StreamState stream = streams.find(id);
    return (stream != null && stream.getDeliveryAppended() >= sequence)
        || acknowledged.get(id) >= sequence;
  }
}

package io.meridel.protocol.custody;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.retention.Custody;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.storage.RangeSet;
import io.meridel.storage.StreamRange;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.CustodyFrame;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/**
 * Checks that each batch in this server's custody has a second custodian.
 *
 * <p>A range is replicated while a <em>partner</em>, another server of the roster, has confirmed it
 * in its current generation. A restart changes the generation, since the disk may be empty or old.
 * An unreachable partner's confirmations hold for a while, but do not permit a disk's replacement:
 * the new disk could not catch up. What no reachable server confirms goes to {@link
 * CustodyRestorer}. A round waits for all reachable servers, so a late answer causes no copy.
 */
public final class CustodyAudit {
  private static final int MAX_RANGES_PER_ROUND = 1024;

  /** An unacknowledged batch is left to its sequencer for at least this many rounds. */
  private static final int UNACKNOWLEDGED_ROUNDS = 5;

  /** Restarts and short cuts cause no copies. */
  private static final long PARTNER_TIMEOUT_MICROS = 60 * Context.SECOND;

  /** With heavy traffic, a new partner must be found before the others release their copies. */
  private static final int PARTNER_TIMEOUTS_PER_BUDGET = 8;

  /** The others release by the log's growth, so that also starts rounds while a copy may be due. */
  private static final int EARLY_ROUNDS_PER_BUDGET = 32;

  /** What one server has confirmed. */
  private static final class Partner {
    final RangeSet ranges = new RangeSet();
    long generation = Ids.NONE;
    long answeredAt;

    /** When its link was last live, and the log's appended position at that time. */
    long seenAt;

    long seenPosition;
  }

  private final Context context;
  private final Links links;
  private final Roster roster;
  private final StreamTable streams;
  private final Custody custody;
  private final DiskContents contents;
  private final CoverageAudit coverage;
  private final CustodyInventory inventory;
  private final CustodyRestorer restorer;
  private final Substitutions substitutions;
  private final CustodyVerifier verifier;
  private final Map<Long, Partner> partners = new TreeMap<>();

  /** New custody, until it is acknowledged or its sequencer has had its time. */
  private final RangeSet recent = new RangeSet();

  /** The ranges that wait for a round, or for its answers. */
  private final RangeSet unconfirmed = new RangeSet();

  /** The part of {@code unconfirmed} that is not new: a disk may have lost it. */
  private final RangeSet suspect = new RangeSet();

  private final Set<Peer> awaitedPeers = new LinkedHashSet<>();
  private List<StreamRange> sampledRecent = List.of();
  private List<StreamRange> queriedRanges = List.of();
  private CustodyFrame.CustodyQuery query = new CustodyFrame.CustodyQuery(Ids.NONE, List.of());
  private long queriedAt;
  private long queriedPosition;
  private long roundCount;
  private long baselineId;

  public CustodyAudit(
      Context context,
      Links links,
      StreamTable streams,
      Custody custody,
      DiskContents contents,
      CoverageAudit coverage) {
    this.context = context;
    this.links = links;
    this.roster = links.getRoster();
    this.streams = streams;
    this.custody = custody;
    this.contents = contents;
    this.coverage = coverage;
    restorer = new CustodyRestorer(context, links, streams, custody, this::addPresumedPartner);
    substitutions = new Substitutions(custody);
    inventory = new CustodyInventory(context, streams, custody, contents, new InventoryChanges());
    verifier = new CustodyVerifier(context, links, contents, inventory);
    custody.setListener(inventory);
  }

  public void completeRecovery() {
    inventory.completeRecovery();
    // The first round waits one interval, in which the links come up.
    queriedAt = context.getNow();
  }

  /** Returns the bytes of which this server is the only known custodian. */
  public long countUnderReplicatedBytes() {
    return restorer.countMissingBytes();
  }

  /**
   * Returns whether {@link #countUnderReplicatedBytes} is all that this server's disk alone has:
   * the count is complete, and the {@link CoverageAudit} has found its other contents elsewhere.
   */
  public boolean isAudited() {
    return isCustodyAudited() && coverage.describeSoleCopy().isEmpty();
  }

  /** See {@link CoverageAudit#pollReplacement}. */
  public List<String> pollReplacement(long commandId, List<Long> damagedServers) {
    return coverage.pollReplacement(commandId, damagedServers);
  }

  private boolean isCustodyAudited() {
    // The coverage is surveyed only once no bytes are under-replicated.
    return hasCurrentPartners()
        && restorer.isCountComplete()
        && verifier.isVerified()
        && !contents.hasUnstableDamage()
        && partners.entrySet().stream()
            .allMatch(entry -> isLive(entry.getKey()) || entry.getValue().ranges.isEmpty())
        && (!restorer.isIdle() || coverage.isCovered());
  }

  /** The partners request a damaged range again, which returns it to the inventory. */
  public void onDamage(StreamRange range) {
    custody.onDamage(range);
  }

  public CustodyFrame.CustodyAnswer answerQuery(CustodyFrame.CustodyQuery received) {
    // The sender may know of a sync here before the next tick.
    inventory.scanSynced();
    RangeSet kept = new RangeSet();
    decodeRanges(received.ranges())
        .forEach(range -> inventory.reportKept(range).forEach(kept::add));
    return new CustodyFrame.CustodyAnswer(
        received.queryId(),
        inventory.getGeneration(),
        encodeRanges(kept.streamRanges()),
        encodeRanges(kept.streamRanges().flatMap(range -> custody.listRecorded(range).stream())));
  }

  public CustodyFrame.AuditAnswer answerAudit(CustodyFrame.AuditQuery received) {
    if (received.verify()) {
      verifier.requestPass(received.queryId());
    }
    return new CustodyFrame.AuditAnswer(
        received.queryId(),
        verifier.isVerified(),
        contents.hasUnstableDamage() || contents.hasPinnedDamage(),
        verifier.getFileDamage(),
        countUnderReplicatedBytes(),
        isCustodyAudited(),
        coverage.describeSoleCopy());
  }

  public void onAnswer(Peer sender, CustodyFrame.CustodyAnswer answer) {
    if (answer.queryId() != query.queryId()
        || answer.generation() == Ids.NONE
        || !awaitedPeers.remove(sender)) {
      return;
    }
    Partner previous = partners.get(sender.getId());
    if (previous != null && previous.generation != answer.generation()) {
      removePartner(sender.getId());
    }
    Partner partner = getOrCreatePartner(sender.getId());
    partner.generation = answer.generation();
    partner.answeredAt = context.getNow();
    List<StreamRange> confirmed =
        decodeRanges(answer.kept()).flatMap(range -> removeUnconfirmed(range).stream()).toList();
    confirmed.forEach(partner.ranges::add);
    if (!confirmed.isEmpty()) {
      restorer.recordProgress(sender.getId());
    }
    if (!links.isLeaving(sender.getId())) {
      decodeRanges(answer.recorded()).forEach(substitutions::addRemoteRecord);
    }
  }

  public void tick() {
    coverage.tick(hasCurrentPartners() && restorer.isIdle());
    inventory.tick();
    verifier.tick();
    removeAbsentPartners();
    awaitedPeers.removeIf(peer -> !peer.isLive());
    if (awaitedPeers.isEmpty()) {
      finishRound();
    }
    restorer.tick();
    if (context.getAge(queriedAt) >= Timing.REFRESH_INTERVAL_MICROS) {
      queriedAt = context.getNow();
      updatePartners();
      if (awaitedPeers.isEmpty() && !links.getLivePeers().isEmpty()) {
        startRound(false);
      }
      awaitedPeers.forEach(peer -> peer.send(query));
    } else if (awaitedPeers.isEmpty() && isEarlyRoundDue()) {
      startRound(true);
      awaitedPeers.forEach(peer -> peer.send(query));
    }
  }

  private boolean isEarlyRoundDue() {
    return hasLogGrown(queriedPosition, EARLY_ROUNDS_PER_BUDGET)
        && !links.getLivePeers().isEmpty()
        && (!restorer.isIdle()
            || links.getLiveSitePeers().size() + 1
                < roster.getSiteMembers(context.getSelf().site()).size());
  }

  /**
   * Returns whether the log has grown by its budget over {@code divisor} since {@code position}.
   */
  private boolean hasLogGrown(long position, int divisor) {
    return context.getLog().getAppendedPosition() - position
        > context.getLog().getBudgetBytes() / divisor;
  }

  private void updatePartners() {
    if (baselineId != contents.getBaselineId()) {
      baselineId = contents.getBaselineId();
      LongUnaryOperator baseline = stream -> streams.get(stream).getBaseline();
      List.of(recent, unconfirmed, suspect).forEach(set -> set.removePrefixes(baseline));
      partners.values().forEach(partner -> partner.ranges.removePrefixes(baseline));
      inventory.removePrefixes(baseline);
      restorer.removePrefixes(baseline);
    }
    partners.values().removeIf(partner -> partner.ranges.isEmpty());
    for (long server : List.copyOf(partners.keySet())) {
      if (roster.contains(server)) {
        links.require(server);
      } else {
        removePartner(server);
      }
    }
  }

  private void removeAbsentPartners() {
    for (long server : List.copyOf(partners.keySet())) {
      Partner partner = Objects.requireNonNull(partners.get(server));
      if (isLive(server)) {
        markSeen(partner);
      } else if (!partner.ranges.isEmpty()
          && (context.getAge(partner.seenAt) > PARTNER_TIMEOUT_MICROS
              || hasLogGrown(partner.seenPosition, PARTNER_TIMEOUTS_PER_BUDGET))) {
        partners.remove(server);
        restorer.markAbsent(server);
        partner.ranges.listRanges().forEach(restorer::add);
        queriedAt = 0;
      }
    }
  }

  private Partner getOrCreatePartner(long server) {
    return partners.computeIfAbsent(server, _ -> markSeen(new Partner()));
  }

  private Partner markSeen(Partner partner) {
    partner.seenAt = context.getNow();
    partner.seenPosition = context.getLog().getAppendedPosition();
    return partner;
  }

  private boolean isLive(long server) {
    Peer peer = links.find(server);
    return peer != null && peer.isLive();
  }

  /** An {@code early} round does not count towards the timeouts of sequencers and targets. */
  private void startRound(boolean early) {
    queriedPosition = context.getLog().getAppendedPosition();
    promoteRecent(early);
    queriedRanges = unconfirmed.streamRanges().limit(MAX_RANGES_PER_ROUND).toList();
    List<CustodyFrame.Range> ranges =
        encodeRanges(Stream.concat(queriedRanges.stream(), restorer.requestCopies(early).stream()));
    query = new CustodyFrame.CustodyQuery(context.generateId(), ranges);
    for (Peer peer : links.getLivePeers()) {
      if (ranges.isEmpty() ? partners.containsKey(peer.getId()) : roster.contains(peer.getId())) {
        awaitedPeers.add(peer);
      }
    }
  }

  private void finishRound() {
    for (StreamRange queried : queriedRanges) {
      unconfirmed.listOverlaps(queried).forEach(restorer::add);
      unconfirmed.remove(queried);
      suspect.remove(queried);
    }
    queriedRanges = List.of();
    substitutions.finishRound();
  }

  private void promoteRecent(boolean early) {
    for (StreamRange range : recent.listRanges()) {
      promote(new StreamRange(range.stream(), 1, streams.get(range.stream()).getAcknowledged()));
    }
    if (!early && ++roundCount % UNACKNOWLEDGED_ROUNDS == 0) {
      sampledRecent.forEach(this::promote);
      sampledRecent = recent.listRanges();
    }
  }

  private void promote(StreamRange range) {
    recent.listOverlaps(range).forEach(unconfirmed::add);
    recent.remove(range);
  }

  /** Returns the parts of {@code range} that had no partner. */
  private List<StreamRange> removeUnconfirmed(StreamRange range) {
    List<StreamRange> parts = new ArrayList<>(unconfirmed.listOverlaps(range));
    parts.addAll(restorer.remove(range));
    unconfirmed.remove(range);
    suspect.remove(range);
    return parts;
  }

  /** The server's first answer has another generation, so the range is then queried. */
  private void addPresumedPartner(StreamRange range, long server) {
    Partner partner = getOrCreatePartner(server);
    partner.generation = Ids.NONE;
    partner.ranges.add(range);
  }

  private void removePartner(long server) {
    Partner partner = partners.remove(server);
    if (partner != null) {
      partner.ranges.listRanges().forEach(this::addSuspect);
    }
  }

  private void addSuspect(StreamRange range) {
    unconfirmed.add(range);
    suspect.add(range);
  }

  /** Returns false while a start, here or at a partner, may have ended a confirmation. */
  private boolean hasCurrentPartners() {
    return inventory.getGeneration() != Ids.NONE
        && suspect.isEmpty()
        && partners.entrySet().stream()
            .allMatch(entry -> isCurrent(entry.getKey(), entry.getValue()));
  }

  private boolean isCurrent(long server, Partner partner) {
    Peer peer = links.find(server);
    return roster.contains(server)
        && (peer == null || !peer.isLive() || partner.answeredAt >= peer.getLiveSince());
  }

  private static List<CustodyFrame.Range> encodeRanges(Stream<StreamRange> ranges) {
    return ranges
        .map(
            range ->
                new CustodyFrame.Range(range.stream(), range.firstSequence(), range.lastSequence()))
        .toList();
  }

  private static Stream<StreamRange> decodeRanges(List<CustodyFrame.Range> ranges) {
    return ranges.stream()
        .map(range -> new StreamRange(range.stream(), range.firstSequence(), range.lastSequence()));
  }

  private final class InventoryChanges implements CustodyInventory.Listener {
    @Override
    public void onAdded(StreamRange range, boolean recovered) {
      if (recovered) {
        restorer.markRecovered(range);
        addSuspect(range);
      } else {
        recent.add(range);
      }
    }

    @Override
    public void onRemoved(StreamRange range) {
      recent.remove(range);
      removeUnconfirmed(range);
      partners.values().forEach(partner -> partner.ranges.remove(range));
    }
  }
}

package io.meridel.services.admin;

import static io.meridel.services.admin.DurableErrors.createEarlierStartError;
import static io.meridel.services.admin.DurableErrors.createNotFound;
import static io.meridel.services.admin.DurableErrors.createRecreatedError;
import static io.meridel.services.durable.DurablePins.formatPinName;

import io.meridel.protocol.Subscription;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.query.FrontierQueries;
import io.meridel.protocol.query.MessageRouter;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.SyncQueue;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.subscription.CursorLocator;
import io.meridel.services.durable.CopyReplicator;
import io.meridel.services.durable.DurableLimits;
import io.meridel.services.durable.DurablePins;
import io.meridel.services.durable.DurableRanges;
import io.meridel.services.durable.LogSpace;
import io.meridel.services.durable.MatchScans;
import io.meridel.services.durable.SharedCopies;
import io.meridel.services.durable.Tombstones;
import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.ControlRecord.DurableDeletion;
import io.meridel.wire.ControlRecord.DurableLimit;
import io.meridel.wire.DurableIdentity;
import io.meridel.wire.DurableRange;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.Partitioning;
import io.meridel.wire.client.ErrorCode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Durable subscriptions. Each server at which one was attached has a <em>copy</em>: filters and a
 * cursor in its journal, which pin its history. {@link CopyPlacement} adds a second one. Servers
 * publish their copies as control records, so every server lists all copies, a copy without a
 * client follows the acknowledgements of the others, and {@link Tombstones} let a deletion reach
 * them all.
 *
 * <p>A published cursor outlives its server's disk, until it is deleted. A copy that is restored or
 * inherited after its server has trimmed needed messages is <em>incomplete</em>, and sends its
 * clients to a complete one.
 */
public final class DurableSubscriptions {
  public static final int MAX_COPY_COUNT = 20_000;
  public static final int MAX_NAME_CHARACTERS = 255;

  /**
   * A client's user. An administrator may use the subscriptions of every user.
   *
   * @param limitBytes the limit of each subscription that the user creates, or 0
   */
  public record Caller(String user, boolean admin, boolean mayCreate, long limitBytes) {}

  /**
   * What a client repeats when it attaches again.
   *
   * @param attachmentNumber decides which of two clients is the newer. It comes from a wall clock.
   * @param skipped the messages that the client's acknowledgements do not cover
   * @param acknowledged whether the start of the request is an acknowledged cursor
   */
  public record Resumption(
      DurableIdentity identity, long attachmentNumber, Frontier skipped, boolean acknowledged) {}

  /** What an acknowledgement is for. Both sides of a split can give one identity other filters. */
  public record Target(DurableIdentity identity, long filtersHash, Frontier skipped) {}

  /**
   * What a client attaches with.
   *
   * @param start where a subscription that does not exist is created
   * @param filters valid filters; {@code #} matches everything
   * @param acceptsGap whether {@code Earliest} may start after trimmed history
   * @param readCursor where a client that starts after a cursor reads from
   * @param resumption null at the client's first attachment
   * @param mayResume whether a client that knows no identities may be resuming
   */
  public record Request(
      Subscription.Start start,
      List<String> filters,
      boolean acceptsGap,
      Frontier readCursor,
      @Nullable Resumption resumption,
      boolean mayResume) {
    @Nullable DurableIdentity getIdentity() {
      return resumption == null ? null : resumption.identity();
    }

    boolean isFirst() {
      return resumption == null && !mayResume;
    }

    boolean isPartitioned() {
      return filters.stream().anyMatch(Partitioning::isTerm);
    }

    /** The start of a consumer group's member applies only to a creation. */
    boolean hasReadCursor() {
      return start instanceof Subscription.Start.After && !isPartitioned();
    }

    Frontier getAcknowledgedCursor() {
      return resumption != null
              && resumption.acknowledged()
              && start instanceof Subscription.Start.After after
          ? after.cursor()
          : Frontier.EMPTY;
    }

    /** A cursor of the app's own says that it needs no earlier message. */
    Frontier selectSkipped(DurableCopy copy) {
      if (isPartitioned()) {
        return copy.skipped();
      }
      if (resumption != null) {
        return resumption.skipped();
      }
      return start instanceof Subscription.Start.After && !mayResume
          ? Frontier.EMPTY
          : copy.skipped();
    }

    /** A first attachment. */
    public Request(Subscription.Start start, List<String> filters, boolean acceptsGap) {
      this(
          start,
          filters,
          acceptsGap,
          start instanceof Subscription.Start.After after ? after.cursor() : Frontier.EMPTY,
          null,
          false);
    }

    public Request {
      boolean matchesEverything = filters.contains("#");
      filters =
          new TreeSet<>(filters)
              .stream()
                  .filter(
                      term -> !matchesEverything || term.equals("#") || Partitioning.isTerm(term))
                  .toList();
    }
  }

  /** The client that reads a copy. */
  public interface Attachment {
    /**
     * The copy is durable. {@code afterGap}: it started after trimmed history, and has not
     * advanced.
     */
    void onAttached(Frontier cursor, boolean afterGap);

    /** A newer attachment, a deletion, the limit or a gap ended this one. */
    void onEnded(AdminException cause);

    /** Returns whether a member of a consumer group reads after a cursor of the app's own. */
    default boolean hasOwnCursor() {
      return false;
    }
  }

  /** One copy for the operator. {@code deleting}: its server has not confirmed its deletion. */
  public record Listing(DurableCopy copy, String server, boolean deleting) {}

  /** What durable subscriptions need of the other servers. */
  public interface Peers extends CopyReplicator.RecordPublisher {
    /** Returns whether this server has caught up since its start. */
    boolean isReady();

    boolean isInView(long server);

    List<Long> listViewMembers();

    Links links();

    MessageRouter router();

    FrontierQueries queries();

    /** Opens a subscription without views, for the reads of another server. */
    Subscription openSubscription(Frontier cursor);
  }

  public final ConsumerGroups groups;

  /** {@link Administration} passes these their records and frames. */
  final DurableRecords records;

  final CursorQueries queries;
  final MatchFetcher fetcher;
  final MatchScans scans;
  private final Context context;
  private final Roster roster;
  private final StreamTable streams;
  private final SyncQueue syncQueue;
  private final DurablePins pins;
  private final LogSpace space;
  private final Peers peers;
  private final PauseCatchUp pauseCatchUp;
  private final SharedCopies shared;
  private final Tombstones tombstones;
  private final DurableLimits limits;
  private final DurableRanges ranges;
  private final CopyStarts starts;
  private final CopyReplicator replicator;
  private final CopyPlacement placement;
  private final CursorExchange exchange;
  private final CopyCoverage coverage;
  private final DeletionWaits deletionWaits;
  private final Attachments attachments;
  private final LocalCopies localCopies;
  private final CopyLimiter limiter;
  private final CopyTakeovers takeovers;
  private final RequestChecks checks;
  private final CopyCreator creator;
  private final CopyAttacher attacher;
  private final AttachmentArbiter arbiter;

  public DurableSubscriptions(
      Context context,
      Roster roster,
      CursorLocator locator,
      SyncQueue syncQueue,
      DurablePins pins,
      LogSpace space,
      Peers peers,
      PauseCatchUp pauseCatchUp) {
    DurableParts parts =
        new DurableParts(context, roster, locator, syncQueue, pins, space, peers, pauseCatchUp);
    this.context = parts.context;
    this.roster = parts.roster;
    this.streams = parts.streams;
    this.syncQueue = parts.syncQueue;
    this.pins = parts.pins;
    this.space = parts.space;
    this.peers = parts.peers;
    this.pauseCatchUp = parts.pauseCatchUp;
    this.shared = parts.shared;
    this.tombstones = parts.tombstones;
    this.limits = parts.limits;
    this.ranges = parts.ranges;
    this.starts = parts.starts;
    this.replicator = parts.replicator;
    this.placement = parts.placement;
    this.exchange = parts.exchange;
    this.coverage = parts.coverage;
    this.deletionWaits = parts.deletionWaits;
    fetcher = parts.fetcher;
    scans = new MatchScans(context, locator, pins, space, peers::openSubscription);
    attachments = new Attachments(parts);
    localCopies = new LocalCopies(parts, attachments);
    limiter = new CopyLimiter(parts, attachments, localCopies);
    takeovers = new CopyTakeovers(parts, localCopies);
    checks = new RequestChecks(parts, localCopies);
    creator = new CopyCreator(parts, attachments, localCopies, checks);
    attacher = new CopyAttacher(parts, attachments, localCopies, checks, creator);
    arbiter = new AttachmentArbiter(parts, attachments);
    groups = new ConsumerGroups(parts, attachments, localCopies, checks, attacher);
    records = new DurableRecords(parts, localCopies, takeovers, groups);
    queries = new CursorQueries(parts, attachments, localCopies, takeovers, records, arbiter);
  }

  /** Attaches to a subscription, which is created if no server is known to have it. */
  public Resumption attach(String name, Caller caller, Request request, Attachment attachment) {
    return attacher.attach(name, caller, request, attachment, () -> {});
  }

  /**
   * Returns what the attached client repeats. It is final from {@link Attachment#onAttached} on.
   */
  public Resumption getResumption(String name) {
    return attachments.getResumption(name);
  }

  /** Takes the filters of a {@link Request} or a copy, which are sorted. */
  public static long hashFilters(List<String> filters) {
    return Ids.hashName(String.join("\0", filters));
  }

  /**
   * See {@link DurablePins#openReader}. A deletion or a limit frees the messages of the attachment
   * that it ends. Its reader then reports no trimmed cursor, which could overtake the cause.
   */
  public Subscription openReader(
      String name, Frontier cursor, Function<Frontier, Subscription> journalOpener) {
    return attachments.openReader(name, cursor, journalOpener);
  }

  public boolean isAttached(String name, Attachment attachment) {
    return attachments.isAttached(name, attachment);
  }

  public void detach(String name, Attachment attachment) {
    attachments.detach(name, attachment);
  }

  /**
   * Joins {@code cursor} into the subscription's cursor. {@code onDurable} runs once that is stored
   * here, and at another copy's server if one is reachable.
   *
   * @param target null if the client is not attached and knows no identities
   */
  public void acknowledge(
      String name, Caller caller, @Nullable Target target, Frontier cursor, Runnable onDurable) {
    List<DurableCopy> known =
        checks.listKnownCopies(name, caller, target == null ? null : target.identity());
    if (known.isEmpty()) {
      checks.checkReady(name);
      throw createNotFound(name);
    }
    if (known.getFirst().findPartitioning().isPresent()) {
      throw DurableErrors.createMismatchError(known.getFirst(), List.of());
    }
    if (target == null && tombstones.isNameReused(known.getFirst())) {
      throw createRecreatedError(name);
    }
    List<DurableCopy> matching =
        known.stream()
            .filter(
                copy ->
                    target == null
                        || copy.filters().isEmpty()
                        || hashFilters(copy.filters()) == target.filtersHash())
            .toList();
    if (matching.isEmpty()) {
      throw AdminException.createConflict(
          formatPinName(name)
              + " has the filters "
              + known.getFirst().filters()
              + " at server "
              + context.getSelf().name()
              + ", and the acknowledgement is for others");
    }
    if (!localCopies.canAcknowledge(cursor)) {
      throw new AdminException(
          ErrorCode.UNAVAILABLE,
          "the acknowledged cursor of "
              + formatPinName(name)
              + " has messages that server "
              + context.getSelf().name()
              + " has not heard of");
    }
    DurableCopy copy = creator.requireLocalCopy(matching);
    DurableRange range =
        new DurableRange(target == null ? copy.skipped() : target.skipped(), cursor);
    if (!ranges.covers(copy.getRange(), range.skipped())) {
      throw copy.isConfirmed() && streams.canExpand(copy.cursor())
          ? createEarlierStartError(name)
          : new AdminException(
              ErrorCode.UNAVAILABLE,
              "this server has not delivered the cursor of " + formatPinName(name));
    }
    RequestChecks.checkCursorSize(localCopies.extendCopy(copy, range).cursor());
    localCopies.storeAcknowledgement(copy, range);
    exchange.storeCursor(name, () -> syncQueue.runWhenDurable(onDurable));
  }

  /**
   * Returns whether this server has heard of all messages of {@code cursor}. One from before a
   * restore has messages that never come, and no reader could start after it.
   */
  public boolean canAcknowledge(Frontier cursor) {
    return localCopies.canAcknowledge(cursor);
  }

  /**
   * Returns whether requests that name no identity are refused after a pause. A full server accepts
   * them, since it delivers nothing until an app acknowledges or a subscription is deleted.
   */
  public boolean isCatchingUpAfterPause() {
    return checks.isCatchingUpAfterPause();
  }

  /** Returns the identity that a deletion names. */
  public DurableIdentity findIdentity(String name, Caller caller) {
    checks.checkReady(name);
    return checks.listOwnedCopies(name, caller).stream()
        .findFirst()
        .orElseThrow(() -> createNotFound(name))
        .getIdentity();
  }

  /** The same as {@link #delete}, unless {@code identity} is deleted already. */
  public void deleteGeneration(
      String name, Caller caller, DurableIdentity identity, Runnable onDurable) {
    if (tombstones.findDeletion(name, identity).isPresent()) {
      syncQueue.runWhenDurable(() -> deletionWaits.addWait(name, onDurable));
    } else {
      checks.checkIdentity(name, caller, identity);
      delete(name, caller, onDurable);
    }
  }

  /** Deletes this server's copy, and the other copies once their servers are reachable. */
  public void delete(String name, Caller caller, Runnable onDurable) {
    checks.checkMember(ErrorCode.CONFLICT);
    checks.checkReady(name);
    List<DurableCopy> copies = checks.listOwnedCopies(name, caller);
    if (copies.isEmpty()) {
      throw createNotFound(name);
    }
    Set<DurableIdentity> identities = new LinkedHashSet<>();
    copies.forEach(
        copy -> {
          identities.add(copy.getIdentity());
          tombstones
              .listOpenGenerations(name, copy.owner())
              .forEach(generation -> identities.add(new DurableIdentity(copy.owner(), generation)));
        });
    long nextGeneration = context.generateId();
    for (DurableIdentity identity : identities) {
      records.storeDeletion(
          new DurableDeletion(
              name,
              identity.owner(),
              identity.generation(),
              identity.generation(),
              nextGeneration));
    }
    // The deletions have ended this server's copy, unless it is another user's.
    if (pins.findCopy(name) == null) {
      records.deleteCopies(name, copies.stream().map(DurableCopy::id).distinct().toList());
    }
    syncQueue.runWhenDurable(() -> deletionWaits.addWait(name, onDurable));
  }

  /** Limits the bytes that each copy may keep. {@code limitBytes} is 0 for no limit. */
  public void setLimit(String name, long limitBytes, Runnable onDurable) {
    checks.checkMember(ErrorCode.CONFLICT);
    checks.checkReady(name);
    List<DurableCopy> copies = localCopies.streamCopies(name).toList();
    if (copies.isEmpty()) {
      throw createNotFound(name);
    }
    // The wall clock only orders this change against unknown ones across a split.
    long version =
        copies.stream()
            .flatMap(copy -> limits.findLimit(copy).stream())
            .mapToLong(limit -> limit.version() + 1)
            .reduce(context.getWallMillis(), Math::max);
    copies.stream()
        .map(copy -> new DurableLimit(name, copy.getIdentity(), limitBytes, version))
        .distinct()
        .forEach(records::storeLimit);
    syncQueue.runWhenDurable(onDurable);
  }

  /**
   * Deletes this server's copies whose owners {@code isRemoved} accepts, and takes over none of
   * theirs. Each server decides for its own copies, since a new user may be known to only some. A
   * removal that {@code isRemovedInLog} accepts holds at all servers, so it ends their copies too.
   */
  public void deleteRemovedOwners(Predicate<String> isRemoved, Predicate<String> isRemovedInLog) {
    records.deleteRemovedOwners(isRemoved, isRemovedInLog);
  }

  /** Lists this server's copies, and then the others as their servers last published them. */
  public List<Listing> listCopies() {
    return Stream.concat(
            pins.listCopies().stream(),
            shared.streamCopies().filter(copy -> copy.server() != context.getSelfId()))
        .map(copy -> new Listing(copy, roster.getName(copy.server()), shared.isDeleted(copy.id())))
        .toList();
  }

  /** Says for which subscription this server's disk is still needed. */
  public Optional<String> describeSoleCopy(List<Long> leavingServers) {
    return coverage.describeSoleCopy(leavingServers);
  }

  /** Names the other servers that a backup needs, each with one of its subscriptions. */
  public List<String> describeBackupHolders() {
    return coverage.selectBackupHolders().entrySet().stream()
        .map(entry -> roster.getName(entry.getKey()) + " (" + formatPinName(entry.getValue()) + ")")
        .sorted()
        .toList();
  }

  /** See {@link CopyPlacement#findCopyOnlyAt}. */
  Optional<String> findCopyOnlyAt(List<Long> servers) {
    return placement.findCopyOnlyAt(servers).map(DurablePins::formatPinName);
  }

  /** Forgets the shared list, before that of an adopted baseline is applied. */
  public void clearShared() {
    records.clearShared();
  }

  void tick() {
    pauseCatchUp.tick();
    limiter.suspendRestoredCopies();
    localCopies.reviveCopies();
    localCopies.adoptFilters();
    starts.runChecks(
        name -> Optional.ofNullable(pins.findCopy(name)).ifPresent(localCopies::rewindCopy));
    pins.tick(limiter::onLimitExceeded);
    queries.queryPinningCursors();
    localCopies.fetchStaleCursors();
    arbiter.tick();
    groups.tick();
    exchange.tick();
    fetcher.tick();
    scans.tick();
    deletionWaits.tick();
    coverage.checkGaps(localCopies::onCompletenessChanged);
    if (!roster.contains(context.getSelfId())) {
      return;
    }
    coverage.handOverCopies();
    takeovers.tick();
    if (space.canWriteState() && peers.isReady()) {
      replicator.publishChanges();
    }
  }
}

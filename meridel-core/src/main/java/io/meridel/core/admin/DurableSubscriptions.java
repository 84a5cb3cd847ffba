package io.meridel.core.admin;

import static io.meridel.core.admin.DurableErrors.checkLimit;
import static io.meridel.core.admin.DurableErrors.checkOwner;
import static io.meridel.core.admin.DurableErrors.createCatchingUpError;
import static io.meridel.core.admin.DurableErrors.createDeletedError;
import static io.meridel.core.admin.DurableErrors.createEarlierStartError;
import static io.meridel.core.admin.DurableErrors.createLimitError;
import static io.meridel.core.admin.DurableErrors.createNotFound;
import static io.meridel.core.admin.DurableErrors.createRecreatedError;
import static io.meridel.core.admin.DurableErrors.createSkippedMessagesError;
import static io.meridel.core.durable.DurablePins.formatPinName;

import io.meridel.core.Rule;
import io.meridel.core.Subscription;
import io.meridel.core.durable.CopyReplicator;
import io.meridel.core.durable.DurableLimits;
import io.meridel.core.durable.DurablePins;
import io.meridel.core.durable.DurableRanges;
import io.meridel.core.durable.FilterQuota;
import io.meridel.core.durable.LogSpace;
import io.meridel.core.durable.ReaderAttachment;
import io.meridel.core.durable.SessionPins;
import io.meridel.core.durable.SharedCopies;
import io.meridel.core.durable.Tombstones;
import io.meridel.core.journal.Journal;
import io.meridel.core.journal.JournalRecord;
import io.meridel.core.link.Links;
import io.meridel.core.link.Peer;
import io.meridel.core.query.FrontierQueries;
import io.meridel.core.roster.Roster;
import io.meridel.core.runtime.Context;
import io.meridel.core.runtime.SyncQueue;
import io.meridel.core.runtime.Timing;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import io.meridel.core.subscription.CursorLocator;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.ControlRecord.CursorOrigin;
import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.ControlRecord.DurableDeletion;
import io.meridel.wire.ControlRecord.DurableLimit;
import io.meridel.wire.DurableIdentity;
import io.meridel.wire.DurableRange;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.peer.CatchUpState;
import io.meridel.wire.peer.SubscriptionFrame;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  private static final int MAX_FILTER_CHARACTERS = 8192;

  private static final int MAX_TAKEOVERS_PER_TICK = 64;
  private static final int MAX_CONFIRMATIONS_PER_QUERY = 64;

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

  /** {@code isFirst}: the client means whichever subscription has the name. */
  private record Attached(
      Attachment attachment,
      Resumption resumption,
      boolean isFirst,
      boolean hasOwnCursor,
      Frontier acknowledgedCursor,
      @Nullable Frontier readCursor) {
    /** {@code readCursor} is where the client reads from, and is null until the confirmation. */
    boolean confirmed() {
      return readCursor != null;
    }

    Attached confirm(Frontier skipped, Frontier cursor) {
      return new Attached(
          attachment,
          new Resumption(resumption.identity(), resumption.attachmentNumber(), skipped, false),
          isFirst,
          hasOwnCursor,
          acknowledgedCursor,
          cursor);
    }
  }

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

    Frontier getAcknowledgedCursor() {
      return resumption != null
              && resumption.acknowledged()
              && start instanceof Subscription.Start.After after
          ? after.cursor()
          : Frontier.EMPTY;
    }

    /** A cursor of the app's own says that it needs no earlier message. */
    Frontier selectSkipped(DurableCopy copy) {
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
      filters = filters.contains("#") ? List.of("#") : List.copyOf(new TreeSet<>(filters));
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
  }

  /** One copy for the operator. {@code deleting}: its server has not confirmed its deletion. */
  public record Listing(DurableCopy copy, String server, boolean deleting) {}

  /** What durable subscriptions need of the other servers. */
  public interface Peers extends CopyReplicator.RecordPublisher {
    /** Returns whether this server has caught up since its start. */
    boolean isReady();

    boolean isInView(long server);

    Links links();

    FrontierQueries queries();
  }

  private final Context context;
  private final Roster roster;
  private final Journal journal;
  private final StreamTable streams;
  private final SyncQueue syncQueue;
  private final DurablePins pins;
  private final LogSpace space;
  private final Peers peers;
  private final PauseCatchUp pauseCatchUp;
  private final SharedCopies shared = new SharedCopies();
  private final Tombstones tombstones = new Tombstones();
  private final DurableLimits limits = new DurableLimits();
  private final FilterQuota filterQuota = new FilterQuota();
  private final DurableRanges ranges;
  private final CopyStarts starts;
  private final CopyReplicator replicator;
  private final CopyPlacement placement;
  private final CursorExchange exchange;
  private final CopyCoverage coverage;
  private final CopyRescues rescues;
  private final DeletionWaits deletionWaits;
  private final Map<String, Attached> attachmentsByName = new HashMap<>();

  /** See {@link ReaderAttachment#getBypassedCursor}. */
  private final Set<Attachment> bypassingAttachments = new HashSet<>();

  /**
   * The copies with a cursor from another server, for which the journal has no record of their own.
   */
  private final Set<String> unloggedNames = new HashSet<>();

  /** The names that may lack a copy. */
  private final LinkedHashSet<String> orphanedNames = new LinkedHashSet<>();

  /** The copies that must ask the servers of the others for their cursors. */
  private final Set<String> staleNames = new LinkedHashSet<>();

  /** The copies that exceeded their limits at a cursor that has since proved to be out of date. */
  private final Set<String> revivedNames = new LinkedHashSet<>();

  /** The copies without filters whose subscriptions may have got some. */
  private final Set<String> unfilteredNames = new LinkedHashSet<>();

  /** The copies of which a neighbour has said, since the start, that they are not deleted. */
  private final Set<String> confirmedNames = new HashSet<>();

  private Predicate<String> isOwnerRemoved = _ -> false;
  private Predicate<String> isOwnerRemovedInLog = _ -> false;
  private long queriedAtMicros;

  /** Whether a catch-up from an empty disk, which suspends copies, has run since the start. */
  private boolean maySuspendCopies;

  public DurableSubscriptions(
      Context context,
      Roster roster,
      CursorLocator locator,
      SyncQueue syncQueue,
      DurablePins pins,
      LogSpace space,
      Peers peers,
      PauseCatchUp pauseCatchUp) {
    this.context = context;
    this.roster = roster;
    this.journal = locator.journal();
    this.streams = locator.streams();
    this.syncQueue = syncQueue;
    this.pins = pins;
    this.space = space;
    this.peers = peers;
    this.pauseCatchUp = pauseCatchUp;
    this.ranges = new DurableRanges(streams);
    this.starts = new CopyStarts(ranges, shared);
    this.replicator = new CopyReplicator(context, roster, pins, shared, ranges, peers);
    this.placement = new CopyPlacement(context.getSelfId(), roster, shared, ranges);
    this.rescues = new CopyRescues(context, placement);
    this.deletionWaits = new DeletionWaits(context, journal, syncQueue, tombstones, peers);
    this.exchange = new CursorExchange(context, peers.links(), peers::isInView, pins, shared);
    this.coverage = new CopyCoverage(context, streams, pins, space, shared, placement, peers);
  }

  /** Attaches to a subscription, which is created if no server is known to have it. */
  public Resumption attach(String name, Caller caller, Request request, Attachment attachment) {
    if (request.resumption() == null && isCatchingUpAfterPause()) {
      throw createCatchingUpError(name);
    }
    List<DurableCopy> known = listKnownCopies(name, caller, request.getIdentity());
    boolean hasCursor = request.start() instanceof Subscription.Start.After;
    if (known.isEmpty() || !hasCursor) {
      checkReady(name);
    }
    List<DurableCopy> matching =
        known.stream().filter(copy -> copy.acceptsFilters(request.filters())).toList();
    if (matching.isEmpty() && !known.isEmpty()) {
      checkReady(name);
      throw AdminException.createConflict(
          formatPinName(name)
              + " has the filters "
              + known.getFirst().filters()
              + ", not "
              + request.filters()
              + ", and its cursor has passed messages that only other filters match; use another name, or delete it first");
    }
    checkLimit(
        "characters in the filters of a durable subscription",
        request.filters().stream().mapToInt(String::length).sum(),
        MAX_FILTER_CHARACTERS);
    checkHistory(matching, request.readCursor());
    // A client that names its position must not confirm the start of an abandoned creation.
    boolean creates =
        known.isEmpty() || (hasCursor && known.stream().noneMatch(DurableCopy::isConfirmed));
    DurableCopy copy = creates ? createCopy(name, caller, request) : requireLocalCopy(matching);
    if (request.mayResume()
        && request.start() instanceof Subscription.Start.After after
        && !known.isEmpty()
        && tombstones.isNameReused(copy)
        && !copy.isAcknowledged()
        && !streams.implies(copy.cursor(), after.cursor())) {
      throw createRecreatedError(name);
    }
    if (copy.filters().isEmpty()) {
      storeChange(copy.withFilters(request.filters()));
    }
    Attached previous = attachmentsByName.get(name);
    long minNumber = previous == null ? 0 : previous.resumption().attachmentNumber();
    Resumption resumption = request.resumption();
    long number =
        resumption == null
            ? Math.max(minNumber + 1, context.getWallMillis())
            : resumption.attachmentNumber();
    AdminException conflict =
        new AdminException(
            ErrorCode.CONFLICT, formatPinName(name) + " was attached by another subscriber");
    if (number < minNumber) {
      throw conflict;
    }
    endAttachment(name, conflict);
    Resumption next =
        new Resumption(copy.getIdentity(), number, request.selectSkipped(copy), false);
    attachmentsByName.put(
        name,
        new Attached(
            attachment, next, request.isFirst(), hasCursor, request.getAcknowledgedCursor(), null));
    Runnable confirm =
        () -> syncQueue.runWhenDurable(() -> confirmAttachment(name, request, attachment));
    if (hasCursor
        && !mayBeDeleted(name, request)
        && ranges.covers(copy.getRange(), next.skipped())) {
      confirm.run();
    } else if (known.isEmpty() && !copy.isConfirmed()) {
      deletionWaits.addCreationWait(
          () -> !shared.listSameGeneration(copy).isEmpty(),
          () -> exchange.fetchCursors(name, confirm));
    } else {
      exchange.fetchCursors(name, confirm);
    }
    return next;
  }

  /**
   * Returns what the attached client repeats. It is final from {@link Attachment#onAttached} on.
   */
  public Resumption getResumption(String name) {
    return Objects.requireNonNull(attachmentsByName.get(name)).resumption();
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
    if (SessionPins.isPinName(name)) {
      return pins.openReader(name, cursor, journalOpener, new ReaderAttachment() {});
    }
    Attached attached = attachmentsByName.get(name);
    return pins.openReader(
        name,
        cursor,
        journalOpener,
        new ReaderAttachment() {
          @Override
          public boolean redirectClient(Frontier position) {
            return attached == null
                || !isAttached(name, attached.attachment())
                || DurableSubscriptions.this.redirectClient(name, position);
          }

          @Override
          public Frontier getBypassedCursor() {
            return attached != null && bypassingAttachments.contains(attached.attachment())
                ? Objects.requireNonNullElse(attached.readCursor(), Frontier.EMPTY)
                : Frontier.EMPTY;
          }
        });
  }

  public void detach(String name, Attachment attachment) {
    if (isAttached(name, attachment)) {
      attachmentsByName.remove(name);
      bypassingAttachments.remove(attachment);
    }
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
        listKnownCopies(name, caller, target == null ? null : target.identity());
    if (known.isEmpty()) {
      checkReady(name);
      throw createNotFound(name);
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
    if (!canAcknowledge(cursor)) {
      throw new AdminException(
          ErrorCode.UNAVAILABLE,
          "the acknowledged cursor of "
              + formatPinName(name)
              + " has messages that server "
              + context.getSelf().name()
              + " has not heard of");
    }
    DurableCopy copy = requireLocalCopy(matching);
    DurableRange range =
        new DurableRange(target == null ? copy.skipped() : target.skipped(), cursor);
    if (!ranges.covers(copy.getRange(), range.skipped())) {
      throw copy.isConfirmed() && streams.canExpand(copy.cursor())
          ? createEarlierStartError(name)
          : new AdminException(
              ErrorCode.UNAVAILABLE,
              "this server has not delivered the cursor of " + formatPinName(name));
    }
    DurableCopy advanced = extendCopy(copy, range);
    checkCursorSize(advanced.cursor());
    if (unloggedNames.remove(name) || !advanced.equals(copy)) {
      journal.append(pins.putCopy(advanced));
      replicator.markAdvanced(name);
    }
    exchange.storeCursor(name, () -> syncQueue.runWhenDurable(onDurable));
  }

  /**
   * Returns whether this server has heard of all messages of {@code cursor}. One from before a
   * restore has messages that never come, and no reader could start after it.
   */
  public boolean canAcknowledge(Frontier cursor) {
    return streams.covers(StreamState::getKnown, cursor);
  }

  /**
   * Returns whether requests that name no identity are refused after a pause. A full server accepts
   * them, since it delivers nothing until an app acknowledges or a subscription is deleted.
   */
  public boolean isCatchingUpAfterPause() {
    return pauseCatchUp.isPending() && space.hasFreeSpace();
  }

  /** Returns the identity that a deletion names. */
  public DurableIdentity findIdentity(String name, Caller caller) {
    checkReady(name);
    return listOwnedCopies(name, caller).stream()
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
      checkIdentity(name, caller, identity);
      delete(name, caller, onDurable);
    }
  }

  /** Deletes this server's copy, and the other copies once their servers are reachable. */
  public void delete(String name, Caller caller, Runnable onDurable) {
    checkMember(ErrorCode.CONFLICT);
    checkReady(name);
    List<DurableCopy> copies = listOwnedCopies(name, caller);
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
      storeDeletion(
          new DurableDeletion(
              name,
              identity.owner(),
              identity.generation(),
              identity.generation(),
              nextGeneration));
    }
    // The deletions have ended this server's copy, unless it is another user's.
    if (pins.findCopy(name) == null) {
      deleteCopies(name, copies.stream().map(DurableCopy::id).distinct().toList());
    }
    syncQueue.runWhenDurable(() -> deletionWaits.addWait(name, onDurable));
  }

  /** Limits the bytes that each copy may keep. {@code limitBytes} is 0 for no limit. */
  public void setLimit(String name, long limitBytes, Runnable onDurable) {
    checkMember(ErrorCode.CONFLICT);
    checkReady(name);
    List<DurableCopy> copies = streamCopies(name).toList();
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
        .forEach(this::storeLimit);
    syncQueue.runWhenDurable(onDurable);
  }

  /**
   * Deletes this server's copies whose owners {@code isRemoved} accepts, and takes over none of
   * theirs. Each server decides for its own copies, since a new user may be known to only some. A
   * removal that {@code isRemovedInLog} accepts holds at all servers, so it ends their copies too.
   */
  public void deleteRemovedOwners(Predicate<String> isRemoved, Predicate<String> isRemovedInLog) {
    isOwnerRemoved = isRemoved;
    isOwnerRemovedInLog = isRemovedInLog;
    shared.streamCopies().forEach(this::markIfOwnerRemoved);
    // An owner who was unknown may exist now.
    shared.getNames().stream().filter(placement::needsCopy).forEach(orphanedNames::add);
    Map<String, Boolean> removedByOwner = new HashMap<>();
    pins.listCopies().stream()
        .filter(copy -> removedByOwner.computeIfAbsent(copy.owner(), isRemoved::test))
        .forEach(copy -> deleteCopies(copy.name(), List.of()));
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
    shared.clearCopies();
    pins.listCopies().forEach(copy -> replicator.markChanged(copy.name()));
  }

  /** Applies a delivered record. Records of other kinds have no effect. */
  void apply(ControlRecord record) {
    switch (record) {
      case ControlRecord.UnfilteredDurableCopy old -> {
        apply(old.upgradeFormat());
        shared.markLegacy(old.id());
      }
      case ControlRecord.PrefixDurableCopy old -> apply(old.upgradeFormat());
      case DurableCopy copy -> applyCopy(copy, true);
      case ControlRecord.IncompleteDurableCopy(DurableCopy copy) -> applyCopy(copy, false);
      case ControlRecord.DurableProgress progress -> shared.applyProgress(progress);
      case ControlRecord.DurableCopyRemoved(String name, long id) -> {
        // A successor removes a retired server's copy from the list, while a client may still use
        // it. If the retirement is void, the copy is listed again.
        if (!roster.wasRetired(context.getSelfId())) {
          findLocalCopy(name, List.of(id)).ifPresent(_ -> removeLocalCopy(name));
        } else {
          replicator.markChanged(name);
        }
        shared.removeCopy(name, id);
        releaseFilters(name);
      }
      case ControlRecord.DeleteDurableCopies(String name, List<Long> ids) -> {
        findLocalCopy(name, ids).ifPresent(_ -> removeLocalCopy(name));
        for (DurableCopy copy : shared.getCopies(name).values()) {
          if (ids.contains(copy.id())) {
            shared.markDeleted(copy.id());
            noteIfOrphaned(copy);
          }
        }
      }
      case ControlRecord.DurableTombstone old -> apply(old.upgradeFormat());
      case DurableDeletion deletion -> {
        tombstones.addDelivered(deletion);
        applyTombstones(deletion.name());
      }
      case DurableLimit limit -> {
        limits.addDelivered(limit);
        applyLimit(limit.name());
      }
      case ControlRecord.LimitDurableCopies(String name, List<Long> ids, long limitBytes) ->
          findLocalCopy(name, ids)
              .ifPresent(
                  local ->
                      apply(
                          new DurableLimit(
                              name,
                              local.getIdentity(),
                              limitBytes,
                              limits.findLimit(local).map(DurableLimit::version).orElse(0L) + 1)));
      case ControlRecord.AddServer _,
          ControlRecord.RetireServer _,
          ControlRecord.RetireUnreachable _ -> {
        shared
            .streamCopies()
            .filter(copy -> shared.isLegacy(copy) && roster.isRetired(copy.server()))
            .toList()
            .forEach(copy -> shared.removeCopy(copy.name(), copy.id()));
        orphanedNames.addAll(shared.getNames());
      }
      default -> {}
    }
  }

  /** Applies a journal record during recovery. Records of other kinds have no effect. */
  void replay(JournalRecord.Event event) {
    switch (event) {
      case JournalRecord.UnfilteredDurableStored old ->
          pins.replayCopy(
              new JournalRecord.DurableStored(
                  old.copy().upgradeFormat(), 0, 0, Frontier.EMPTY, false));
      case JournalRecord.PrefixDurableStored old -> replay(old.upgradeFormat());
      case JournalRecord.DurableStored stored -> {
        pins.replayCopy(stored);
        revivedNames.remove(stored.copy().name());
      }
      case JournalRecord.DurableLimitStored(DurableLimit limit) -> {
        limits.addUndelivered(limit);
        applyLimit(limit.name());
      }
      case JournalRecord.SpillUnread unread -> pins.replaySpillUnread(unread);
      case JournalRecord.SpillChanged change -> pins.replaySpillChange(change);
      case JournalRecord.DurableTombstoneStored old ->
          replay(new JournalRecord.DurableDeletionStored(old.tombstone().upgradeFormat()));
      case JournalRecord.DurableDeletionStored(DurableDeletion deletion) -> {
        tombstones.addUndelivered(deletion);
        applyTombstones(deletion.name());
      }
      case JournalRecord.DurableDeleted deleted -> {
        removeLocalCopy(deleted.name());
        deleted.remoteIds().forEach(shared::markDeleted);
      }
      default -> {}
    }
  }

  /** Returns the records from which {@link #apply} restores the shared list. */
  List<ControlRecord> listRecords() {
    return Stream.of(tombstones.listDelivered(), limits.listDelivered(), shared.listRecords())
        .<ControlRecord>flatMap(List::stream)
        .toList();
  }

  /** Returns the events from which {@link #replay} restores this server's own state. */
  List<JournalRecord.Event> listEvents() {
    List<JournalRecord.Event> events = new ArrayList<>(pins.listEvents());
    tombstones
        .listUndelivered()
        .forEach(deletion -> events.add(new JournalRecord.DurableDeletionStored(deletion)));
    limits
        .listUndelivered()
        .forEach(limit -> events.add(new JournalRecord.DurableLimitStored(limit)));
    return events;
  }

  /** Publishes again what a restart may have interrupted. */
  void completeRecovery() {
    pins.completeRecovery();
    tombstones.listUndelivered().forEach(replicator::publishCommand);
    limits.listUndelivered().forEach(replicator::publishCommand);
    pins.listCopies().forEach(copy -> replicator.markChanged(copy.name()));
    shared.getNames().forEach(replicator::markChanged);
    shared.getNames().forEach(starts::scheduleCheck);
  }

  void onQuery(Peer sender, SubscriptionFrame.CursorQuery query) {
    DurableCopy queried = query.copy();
    String name = queried.name();
    boolean deleted = shared.isDeleted(queried.id()) || tombstones.isDeleted(queried);
    if (query.handsOver() && !deleted) {
      acceptHandOver(queried);
    }
    DurableCopy local = pins.findCopy(name);
    // Only the server of a copy can tell that another generation has not been deleted.
    boolean merges =
        local != null
            && local.isSameSubscription(queried)
            && peers.isReady()
            && isKnown(name, queried.getIdentity());
    // The requester lacks the opening frontiers that a compact cursor relies on. A full one, whose
    // query has no id, may have that very cursor and be unable to receive them.
    List<DurableRange> otherRanges =
        DurableRanges.groupByStart(
                streamCopies(name)
                    .filter(copy -> copy.isConfirmed() && !copy.limitExceeded())
                    .filter(
                        copy -> copy.isSameGeneration(queried) || (merges && copy.equals(local)))
                    .map(DurableCopy::getRange))
            .stream()
            .filter(
                range ->
                    !range.skipped().equals(queried.skipped())
                        || !queried
                            .cursor()
                            .covers(
                                query.queryId() == Ids.NONE
                                    ? streams.expand(range.cursor())
                                    : range.cursor()))
            .map(range -> new DurableRange(range.skipped(), streams.expand(range.cursor())))
            .toList();
    boolean follows = !deleted && local != null && local.isSameGeneration(queried);
    // Other servers' acknowledgements go on while this log is full, so it keeps them in memory.
    boolean stores =
        follows
            && space.hasFreeSpace()
            && ranges.covers(Objects.requireNonNull(local).getRange(), queried.skipped());
    SubscriptionFrame.CursorAnswer answer =
        new SubscriptionFrame.CursorAnswer(
            query.queryId(),
            name,
            queried.id(),
            otherRanges,
            deleted,
            stores,
            local != null
                && local.isSameSubscription(queried)
                && ranges.covers(queried.getRange(), local.skipped())
                && coverage.isConfirmable(local),
            tombstones.findDeletion(name, queried.getIdentity()).stream().toList(),
            limits.findLimit(queried).stream().toList());
    if (follows) {
      followCopy(queried);
    }
    if (stores) {
      if (unloggedNames.remove(name)) {
        journal.append(pins.putCopy(Objects.requireNonNull(pins.findCopy(name))));
      }
      syncQueue.runWhenDurable(() -> sender.send(answer));
    } else {
      sender.send(answer);
    }
  }

  void onAnswer(Peer sender, SubscriptionFrame.CursorAnswer answer) {
    findLocalCopy(answer.name(), List.of(answer.id()))
        .ifPresent(local -> applyAnswer(local, answer));
    coverage.onAnswer(sender, answer);
    exchange.onAnswer(sender.getId(), answer);
  }

  void tick() {
    pauseCatchUp.tick();
    suspendRestoredCopies();
    reviveCopies();
    adoptFilters();
    starts.runChecks(name -> Optional.ofNullable(pins.findCopy(name)).ifPresent(this::rewindCopy));
    pins.tick(this::onLimitExceeded);
    queryPinningCursors();
    staleNames.forEach(name -> exchange.fetchCursors(name, () -> {}));
    staleNames.clear();
    exchange.tick();
    deletionWaits.tick();
    coverage.checkGaps(this::onCompletenessChanged);
    if (!roster.contains(context.getSelfId())) {
      return;
    }
    coverage.handOverCopies();
    for (int count = Math.min(orphanedNames.size(), MAX_TAKEOVERS_PER_TICK); count > 0; count--) {
      takeOverCopies(orphanedNames.removeFirst());
    }
    if (peers.isReady()) {
      rescues.runDueTurns(MAX_TAKEOVERS_PER_TICK, this::rescueCopy);
    }
    if (space.canWriteState() && peers.isReady()) {
      replicator.publishChanges();
    }
  }

  private void confirmAttachment(String name, Request request, Attachment attachment) {
    DurableCopy copy = pins.findCopy(name);
    if (copy == null || !isAttached(name, attachment)) {
      return;
    }
    if (mayBeDeleted(name, request)) {
      endAttachment(name, createCatchingUpError(name));
      return;
    }
    Optional<DurableCopy> earlier = rewindCopy(copy);
    if (!copy.isConfirmed() && copy.equals(pins.findCopy(name))) {
      boolean afterGap = copy.origin() == CursorOrigin.UNCONFIRMED_GAP;
      storeChange(copy.withCursor(copy.cursor(), afterGap ? CursorOrigin.GAP : CursorOrigin.START));
    }
    if (!copy.equals(pins.findCopy(name))) {
      syncQueue.runWhenDurable(() -> confirmAttachment(name, request, attachment));
      return;
    }
    DurableCopy merged = earlier.orElse(copy);
    Frontier skipped = request.selectSkipped(copy);
    boolean skipsMessages =
        streams.canExpand(merged.cursor()) && !ranges.covers(merged.getRange(), skipped);
    AdminException refusal = skipsMessages ? findLaterStartRefusal(merged, request) : null;
    if (refusal != null) {
      endAttachment(name, refusal);
      return;
    }
    Frontier cursor =
        request.start() instanceof Subscription.Start.After ? request.readCursor() : copy.cursor();
    attachmentsByName.computeIfPresent(
        name, (_, attached) -> attached.confirm(skipsMessages ? Frontier.EMPTY : skipped, cursor));
    pins.closeGap(name, coverage.computeProgress(copy));
    // An undelivered cursor may rely on opening frontiers that this server lacks.
    if (pins.hasMatchesAfter(name, cursor)
        || !streams.covers(StreamState::getDelivered, cursor)
        || !redirectClient(name, cursor)) {
      attachment.onAttached(copy.cursor(), skipsMessages || copy.origin() == CursorOrigin.GAP);
    }
  }

  /**
   * A server that is catching up may lack the deletion of its copy, until another server answers.
   * That matters only to a request that names no identity.
   */
  private boolean mayBeDeleted(String name, Request request) {
    return request.isFirst() && !peers.isReady() && !confirmedNames.contains(name);
  }

  /**
   * Returns null if the client accepts a gap between the cursor of {@code merged} and its start.
   */
  private @Nullable AdminException findLaterStartRefusal(DurableCopy merged, Request request) {
    if (request.start() instanceof Subscription.Start.After) {
      return createEarlierStartError(merged.name());
    }
    List<Long> holders = placement.listCompleteHolders(merged);
    if (!holders.isEmpty()) {
      return createRedirection(merged.name(), holders);
    }
    return request.acceptsGap() ? null : createSkippedMessagesError(merged.name());
  }

  /** A server that could only redirect the client creates no copy, which would pin its log. */
  private void checkHistory(List<DurableCopy> known, Frontier readCursor) {
    if (known.isEmpty()
        || pins.findCopy(known.getFirst().name()) != null
        || known.stream().anyMatch(coverage::isAfterFloor)
        || !streams.covers(StreamState::getDelivered, readCursor)
        || streams.implies(readCursor, pins.getFloor())) {
      return;
    }
    List<Long> holders = placement.listCompleteHolders(known.getFirst());
    if (!holders.isEmpty()
        && (readCursor.isEmpty()
            || known.stream().anyMatch(copy -> streams.implies(readCursor, copy.cursor())))) {
      throw createRedirection(known.getFirst().name(), holders);
    }
  }

  /** Ends the attachment, if other servers have the messages after {@code cursor}. */
  private boolean redirectClient(String name, Frontier cursor) {
    DurableCopy local = pins.findCopy(name);
    List<Long> holders =
        local != null
                && attachmentsByName.containsKey(name)
                && streams.implies(cursor, local.cursor())
            ? placement.listCompleteHolders(local)
            : List.of();
    if (holders.isEmpty()) {
      return false;
    }
    endAttachment(name, createRedirection(name, holders));
    return true;
  }

  private AdminException createRedirection(String name, List<Long> holders) {
    return new AdminException(
        ErrorCode.UNAVAILABLE,
        "server "
            + context.getSelf().name()
            + " lacks unacknowledged messages of "
            + formatPinName(name)
            + "; subscribe at one of "
            + roster.getSortedNames(holders));
  }

  private void applyAnswer(DurableCopy local, SubscriptionFrame.CursorAnswer answer) {
    if (answer.deleted()) {
      answer.deletions().forEach(this::storeDeletion);
      deleteCopies(answer.name(), List.of());
      return;
    }
    confirmedNames.add(local.name());
    for (DurableRange range : answer.ranges()) {
      DurableCopy current = Objects.requireNonNull(pins.findCopy(local.name()));
      starts.addAnswer(current, range);
      followRange(current, range);
    }
    answer.limits().stream()
        .filter(
            limit ->
                limits
                    .findLimit(local)
                    .filter(known -> known.version() >= limit.version())
                    .isEmpty())
        .forEach(this::storeLimit);
  }

  private void applyLimit(String name) {
    limits.removeLimits(name, identity -> tombstones.findDeletion(name, identity).isPresent());
    DurableCopy local = pins.findCopy(name);
    if (local != null && !limits.applyLimit(local).equals(local)) {
      pins.putCopy(limits.applyLimit(local));
      replicator.markChanged(name);
    }
  }

  private void applyCopy(DurableCopy copy, boolean complete) {
    shared.putCopy(copy, complete);
    filterQuota.addCopy(copy);
    if (tombstones.isDeleted(copy)) {
      shared.markDeleted(copy.id());
    }
    markIfOwnerRemoved(copy);
    noteIfOrphaned(copy);
    followCopy(copy);
    DurableCopy local = pins.findCopy(copy.name());
    if (local != null && local.filters().isEmpty()) {
      unfilteredNames.add(copy.name());
    }
    if (local != null && !complete && copy.server() != context.getSelfId()) {
      // This copy's progress closes the other's gap, if nothing in it matches.
      pins.scanToHead();
      replicator.markProgressProvisional();
    }
    if (local != null && !(local.isConfirmed() && local.skipped().equals(copy.skipped()))) {
      starts.scheduleCheck(copy.name());
    }
  }

  private void markIfOwnerRemoved(DurableCopy copy) {
    if (!shared.isDeleted(copy.id()) && isOwnerRemovedInLog.test(copy.owner())) {
      shared.markDeleted(copy.id());
      noteIfOrphaned(copy);
    }
  }

  private void applyTombstones(String name) {
    applyLimit(name);
    DurableCopy local = pins.findCopy(name);
    if (local != null && tombstones.isDeleted(local)) {
      removeLocalCopy(name);
    }
    for (DurableCopy copy : shared.getCopies(name).values()) {
      if (tombstones.isDeleted(copy)) {
        shared.markDeleted(copy.id());
        noteIfOrphaned(copy);
      }
    }
  }

  private void acceptHandOver(DurableCopy copy) {
    if (pins.findCopy(copy.name()) == null
        && peers.isReady()
        && pins.getCopyCount() < MAX_COPY_COUNT
        && coverage.isAfterFloor(copy)) {
      inheritCopy(List.of(copy));
    }
  }

  /** A gap may close by a cursor that another server has not published. */
  private void onCompletenessChanged(String name) {
    replicator.markChanged(name);
    staleNames.add(name);
  }

  /** A copy of release 0.1.0 takes the filters that another copy has got from the client. */
  private void adoptFilters() {
    for (String name : unfilteredNames) {
      DurableCopy local = pins.findCopy(name);
      if (local != null && local.filters().isEmpty()) {
        shared.listSameGeneration(local).stream()
            .filter(copy -> !copy.filters().isEmpty())
            .findFirst()
            .ifPresent(copy -> storeChange(local.withFilters(copy.filters())));
      }
    }
    unfilteredNames.clear();
  }

  /**
   * A server whose disk was empty must catch up to restore its custody. A copy that fills its log
   * meanwhile keeps nothing until then, if another server has the messages, and so becomes
   * incomplete.
   */
  private void suspendRestoredCopies() {
    boolean pending = peers.links().getState(context.getSelfId()).catchUp() == CatchUpState.PENDING;
    maySuspendCopies |= pending;
    if (peers.isReady() && maySuspendCopies) {
      // A suspended copy is stored like one that has exceeded its limit.
      maySuspendCopies = false;
      pins.listCopies().stream()
          .filter(copy -> copy.limitExceeded() && !placement.listCompleteHolders(copy).isEmpty())
          .forEach(copy -> revivedNames.add(copy.name()));
    } else if (pending && !peers.isReady() && !space.hasFreeSpace()) {
      for (String name : pins.listLimitingNames()) {
        DurableCopy copy = Objects.requireNonNull(pins.findCopy(name));
        if (!attachmentsByName.containsKey(name)
            && !placement.listCompleteHolders(copy).isEmpty()) {
          storeChange(copy.withLimit(copy.limitBytes(), true));
        }
      }
    }
  }

  private void reviveCopies() {
    for (String name : revivedNames) {
      DurableCopy copy = pins.findCopy(name);
      if (copy != null && copy.limitExceeded()) {
        storeChange(copy.withLimit(copy.limitBytes(), false));
      }
    }
    revivedNames.clear();
  }

  /**
   * A record of another generation may precede its own deletion in a backlog, so only its server's
   * answer is followed.
   */
  private void followCopy(DurableCopy copy) {
    DurableCopy local = pins.findCopy(copy.name());
    if (local == null || copy.limitExceeded() || shared.isDeleted(copy.id())) {
      return;
    }
    if (copy.isSameGeneration(local)) {
      followRange(local, copy.getRange());
    } else if (copy.isSameSubscription(local)) {
      staleNames.add(copy.name());
    }
  }

  private void noteIfOrphaned(DurableCopy copy) {
    DurableCopy local = pins.findCopy(copy.name());
    if (local != null && local.id() == copy.id()) {
      replicator.markAdvanced(copy.name());
    } else if (copy.server() == context.getSelfId()
        || !roster.contains(copy.server())
        || (local == null
            && (placement.needsCopy(copy.name()) || placement.lacksCompleteCopy(copy.name())))) {
      orphanedNames.add(copy.name());
    }
  }

  private void takeOverCopies(String name) {
    List<DurableCopy> copies = shared.listUndeleted(name);
    if (!peers.isReady()
        && copies.stream()
            .anyMatch(copy -> shared.isLegacy(copy) && copy.server() != context.getSelfId())) {
      orphanedNames.add(name);
      return;
    }
    if (pins.findCopy(name) != null || placement.isResponsibleFor(name)) {
      replicator.markChanged(name);
    }
    if (placement.needsCopy(name) && canInherit(copies)) {
      inheritCopy(copies);
    } else {
      rescues.scheduleIfNeeded(name);
    }
  }

  private void rescueCopy(String name) {
    List<DurableCopy> copies = shared.listUndeleted(name);
    if (canInherit(copies) && copies.stream().anyMatch(coverage::isAfterFloor)) {
      inheritCopy(copies);
    }
  }

  private boolean canInherit(List<DurableCopy> copies) {
    return pins.findCopy(copies.getFirst().name()) == null
        && pins.getCopyCount() < MAX_COPY_COUNT
        && !isOwnerRemoved.test(copies.getFirst().owner());
  }

  /** The record that advances or deletes a copy can follow more backlog than the copy lets in. */
  private void queryPinningCursors() {
    if (space.hasFreeSpace()
        || context.getAge(queriedAtMicros) < Timing.RETRY_INTERVAL_MICROS
        || !context.isEnabled(Rule.QUERY_PINNING_CURSORS)) {
      return;
    }
    queriedAtMicros = context.getNow();
    Set<String> names = new LinkedHashSet<>(pins.listLimitingNames());
    names.forEach(this::endCursorWait);
    if (!peers.isReady()) {
      pins.listCopies().stream()
          .map(DurableCopy::name)
          .filter(name -> !confirmedNames.contains(name))
          .limit(MAX_CONFIRMATIONS_PER_QUERY)
          .forEach(names::add);
    }
    for (String name : names) {
      SubscriptionFrame.CursorQuery query =
          new SubscriptionFrame.CursorQuery(
              Ids.NONE, Objects.requireNonNull(pins.findCopy(name)), false);
      peers.links().getLivePeers().forEach(peer -> peer.send(query));
    }
  }

  /**
   * The copy {@code name} has filled the log. A reader that waits for its cursor acknowledges
   * nothing here, so this server can deliver that cursor only after the client has read elsewhere.
   * No server may have the copy's own cursor, which joins those of all sides, so a client that
   * started at that one reads here at once.
   */
  private void endCursorWait(String name) {
    Attached attached = attachmentsByName.get(name);
    Frontier cursor = attached == null ? null : attached.readCursor();
    if (attached == null || cursor == null || streams.covers(StreamState::getDelivered, cursor)) {
      return;
    }
    if (!attached.hasOwnCursor()) {
      bypassingAttachments.add(attached.attachment());
      pins.wakeReaders();
    } else {
      endAttachment(
          name,
          new AdminException(
              ErrorCode.UNAVAILABLE,
              "the log of server "
                  + context.getSelf().name()
                  + " is full, so it cannot deliver the cursor of "
                  + formatPinName(name)
                  + "; subscribe at another server, or without a cursor"));
    }
  }

  private void followRange(DurableCopy local, DurableRange range) {
    if (range.skipped().covers(range.cursor())
        || !ranges.covers(local.getRange(), range.skipped())) {
      return;
    }
    DurableCopy extended = extendCopy(local, range);
    if (extended.getRange().equals(local.getRange())) {
      return;
    }
    if (local.limitExceeded() && !extended.cursor().equals(local.cursor())) {
      revivedNames.add(local.name());
    }
    if (!extended.skipped().equals(local.skipped())) {
      replicator.markAdvanced(local.name());
    }
    unloggedNames.add(local.name());
    pins.putCopy(extended);
  }

  private DurableCopy extendCopy(DurableCopy local, DurableRange range) {
    return local.withRange(
        ranges.extend(local.getRange(), range),
        ranges.covers(range, local.skipped()) ? CursorOrigin.ACKNOWLEDGEMENT : local.origin());
  }

  /**
   * A subscription that was created twice continues from the cursor that both creations permit. A
   * cursor never moves back, so the copy with the later start is replaced. If this server's history
   * lacks that cursor, the copy keeps its messages, and the result has the cursor. A client whose
   * start it does not cover is ended.
   */
  private Optional<DurableCopy> rewindCopy(DurableCopy local) {
    if (!local.isConfirmed()) {
      adoptConfirmedStart(local);
      return Optional.empty();
    }
    Optional<DurableCopy> earlier =
        local.limitExceeded() ? Optional.empty() : starts.findEarlierCursor(local);
    if (earlier.isEmpty()) {
      return earlier;
    }
    Attached attached = attachmentsByName.get(local.name());
    if (attached != null
        && attached.confirmed()
        && !ranges.covers(earlier.get().getRange(), attached.resumption().skipped())) {
      endAttachment(local.name(), createEarlierStartError(local.name()));
    }
    if (!coverage.isAfterFloor(earlier.get())) {
      return earlier;
    }
    storeNewCopy(context.generateId(), earlier.get());
    return Optional.empty();
  }

  /** A creation whose client has left before the answer yields to any other. */
  private void adoptConfirmedStart(DurableCopy local) {
    List<DurableCopy> confirmed = starts.listConfirmed(local);
    if (!confirmed.isEmpty()) {
      DurableCopy merged = starts.mergeCursors(local, confirmed);
      boolean advances = streams.implies(merged.cursor(), local.cursor());
      storeNewCopy(advances ? local.id() : context.generateId(), merged);
    }
  }

  /** Returns this server's copy alone, or else those of other servers. */
  private List<DurableCopy> listKnownCopies(
      String name, Caller caller, @Nullable DurableIdentity identity) {
    if (identity != null) {
      checkIdentity(name, caller, identity);
    }
    List<DurableCopy> copies = listOwnedCopies(name, caller);
    DurableCopy local = pins.findCopy(name);
    if (local == null) {
      return copies;
    }
    if (!copies.contains(local)) {
      throw new AdminException(
          ErrorCode.UNAVAILABLE,
          "server "
              + context.getSelf().name()
              + " has another user's "
              + formatPinName(name)
              + "; subscribe at one of "
              + roster.getSortedNames(
                  copies.stream().map(DurableCopy::server).distinct().toList()));
    }
    return List.of(local);
  }

  /** Both sides of a split can give one name to different users. Each then sees only its own. */
  private List<DurableCopy> listOwnedCopies(String name, Caller caller) {
    List<DurableCopy> copies = streamCopies(name).toList();
    List<DurableCopy> owned =
        copies.stream()
            .filter(copy -> caller.admin() || copy.owner().equals(caller.user()))
            .toList();
    if (owned.isEmpty() && !copies.isEmpty()) {
      checkOwner(name, copies.getFirst().owner(), caller);
    }
    return owned;
  }

  /** Generations that were created concurrently merge, so the local copy may have another. */
  private void checkIdentity(String name, Caller caller, DurableIdentity identity) {
    checkOwner(name, identity.owner(), caller);
    if (tombstones.findDeletion(name, identity).isPresent()) {
      throw createDeletedError(name);
    }
    if (!isKnown(name, identity) && streamCopies(name).findAny().isPresent()) {
      throw new AdminException(
          ErrorCode.UNAVAILABLE,
          "server "
              + context.getSelf().name()
              + " has another "
              + formatPinName(name)
              + ", and has not heard of this one's creation");
    }
  }

  private boolean isKnown(String name, DurableIdentity identity) {
    return streamCopies(name).anyMatch(copy -> copy.getIdentity().equals(identity))
        || tombstones.listOpenGenerations(name, identity.owner()).contains(identity.generation());
  }

  private Stream<DurableCopy> streamCopies(String name) {
    return Stream.concat(
        Stream.ofNullable(pins.findCopy(name)), shared.listUndeleted(name).stream());
  }

  private Optional<DurableCopy> findLocalCopy(String name, List<Long> ids) {
    return Optional.ofNullable(pins.findCopy(name)).filter(copy -> ids.contains(copy.id()));
  }

  private DurableCopy requireLocalCopy(List<DurableCopy> known) {
    if (known.stream().allMatch(DurableCopy::limitExceeded)) {
      List<Long> holders = placement.listCompleteHolders(known.getFirst());
      throw holders.isEmpty()
          ? createLimitError(known.getFirst())
          : createRedirection(known.getFirst().name(), holders);
    }
    DurableCopy local = pins.findCopy(known.getFirst().name());
    if (local != null) {
      return local;
    }
    checkCopyCount();
    return inheritCopy(known);
  }

  /** Continues from the cursor that {@code others} permit. */
  private DurableCopy inheritCopy(List<DurableCopy> others) {
    DurableCopy template =
        Collections.min(
            others,
            Comparator.comparing(DurableCopy::limitExceeded)
                .thenComparing(copy -> copy.server() != context.getSelfId()));
    List<DurableCopy> copies = others.stream().filter(template::isSameGeneration).toList();
    DurableCopy merged = starts.mergeCursors(template, copies);
    // A restored copy keeps its id, which the later records of its former disk name. The published
    // progress of that id holds only from its cursor on.
    long id =
        copies.stream()
            .filter(copy -> copy.server() == context.getSelfId())
            .filter(copy -> streams.implies(merged.cursor(), copy.cursor()))
            .mapToLong(DurableCopy::id)
            .findFirst()
            .orElseGet(context::generateId);
    return storeNewCopy(id, merged);
  }

  private DurableCopy storeNewCopy(long id, DurableCopy template) {
    return storeChange(
        new DurableCopy(
            id,
            context.getSelfId(),
            template.name(),
            template.owner(),
            template.generation(),
            template.filters(),
            template.skipped(),
            streams.compactFully(template.cursor()),
            template.origin(),
            template.limitBytes(),
            template.limitExceeded()));
  }

  private DurableCopy createCopy(String name, Caller caller, Request request) {
    if (name.isEmpty()
        || name.length() > MAX_NAME_CHARACTERS
        || name.chars().anyMatch(Character::isISOControl)) {
      throw new AdminException(
          ErrorCode.INVALID_REQUEST,
          "a durable name must have 1 to "
              + MAX_NAME_CHARACTERS
              + " characters and no control character");
    }
    if (!caller.mayCreate()) {
      throw new AdminException(
          ErrorCode.NOT_AUTHORIZED,
          "user "
              + caller.user()
              + " has no permission to create durable subscriptions; see meridel user add --durable");
    }
    checkMember(ErrorCode.UNAVAILABLE);
    if (!filterQuota.hasSpace(request.filters())) {
      throw new AdminException(
          ErrorCode.LIMIT_EXCEEDED,
          "the large filters of all durable subscriptions would exceed the limit of "
              + FilterQuota.MAX_BYTES
              + " bytes of memory");
    }
    long logBytes = filterQuota.estimateLogBytes(name, request.filters());
    long unpinnedBytes = context.getLog().getBudgetBytes() - space.getPinnedBytes();
    if (logBytes > unpinnedBytes) {
      throw new AdminException(
          ErrorCode.LIMIT_EXCEEDED,
          "the records of all durable subscriptions can take "
              + logBytes
              + " bytes of the log, which has "
              + unpinnedBytes
              + " unpinned bytes; see log.pinnedBy in the status, or raise logBudget");
    }
    checkCopyCount();
    Frontier cursor =
        switch (request.start()) {
          case Subscription.Start.Earliest _ -> pins.getFloor();
          case Subscription.Start.Latest _ -> journal.getDurableHead().delivered();
          case Subscription.Start.After after -> compactCursor(after.cursor());
        };
    boolean afterGap = request.start().isGap(cursor);
    if (afterGap && !request.acceptsGap()) {
      throw new AdminException(ErrorCode.CURSOR_TRIMMED, Subscription.Start.GAP_MESSAGE);
    }
    CursorOrigin origin = CursorOrigin.START;
    if (afterGap || request.start() instanceof Subscription.Start.Latest) {
      checkDelivering(name);
      origin = afterGap ? CursorOrigin.UNCONFIRMED_GAP : CursorOrigin.UNCONFIRMED_START;
    }
    Frontier skipped = cursor;
    Resumption resumption = request.resumption();
    if (resumption != null && resumption.acknowledged()) {
      skipped = resumption.skipped();
      origin = skipped.covers(cursor) ? origin : CursorOrigin.ACKNOWLEDGEMENT;
    }
    DurableIdentity identity = request.getIdentity();
    if (identity == null) {
      List<Long> generations = tombstones.listOpenGenerations(name, caller.user());
      identity =
          new DurableIdentity(
              caller.user(), generations.isEmpty() ? context.generateId() : generations.getFirst());
    }
    return storeChange(
        new DurableCopy(
            context.generateId(),
            context.getSelfId(),
            name,
            identity.owner(),
            identity.generation(),
            request.filters(),
            skipped,
            cursor,
            origin,
            caller.limitBytes(),
            false));
  }

  private DurableCopy storeChange(DurableCopy changed) {
    DurableCopy copy = limits.applyLimit(changed);
    filterQuota.addCopy(copy);
    journal.append(pins.putCopy(copy, coverage.computeProgress(copy)));
    replicator.markChanged(copy.name());
    return copy;
  }

  /**
   * The cursor of a copy without a client may be out of date, so its server asks the others first.
   * A client that has moved here names its own.
   */
  private void onLimitExceeded(DurableCopy copy) {
    Attached attached = attachmentsByName.get(copy.name());
    if (attached != null) {
      Frontier cursor = attached.acknowledgedCursor();
      if (canAcknowledge(cursor)) {
        followRange(copy, new DurableRange(attached.resumption().skipped(), cursor));
      }
      if (copy.equals(pins.findCopy(copy.name()))) {
        endAtLimit(copy);
      }
      return;
    }
    exchange.fetchCursors(
        copy.name(),
        () -> {
          if (copy.equals(pins.findCopy(copy.name()))) {
            endAtLimit(copy);
          }
        });
  }

  private void endAtLimit(DurableCopy copy) {
    AdminException error = createLimitError(storeChange(copy.withLimit(copy.limitBytes(), true)));
    context.logWarning(String.valueOf(error.getMessage()));
    endAttachment(copy.name(), error);
  }

  private void storeDeletion(DurableDeletion deletion) {
    JournalRecord.Event event = new JournalRecord.DurableDeletionStored(deletion);
    replay(event);
    journal.append(event);
    replicator.publishCommand(deletion);
  }

  private void storeLimit(DurableLimit limit) {
    JournalRecord.Event event = new JournalRecord.DurableLimitStored(limit);
    replay(event);
    journal.append(event);
    replicator.publishCommand(limit);
  }

  private void deleteCopies(String name, List<Long> ids) {
    JournalRecord.DurableDeleted event = new JournalRecord.DurableDeleted(name, ids);
    replay(event);
    journal.append(event);
    context.logInfo("deleted " + formatPinName(name));
  }

  private void removeLocalCopy(String name) {
    DurableCopy local = pins.findCopy(name);
    if (local != null) {
      shared.markDeleted(local.id());
    }
    pins.removeCopy(name);
    unloggedNames.remove(name);
    replicator.markChanged(name);
    confirmedNames.remove(name);
    starts.removeAnswers(name);
    releaseFilters(name);
    Attached attached = attachmentsByName.get(name);
    boolean mayRetry = attached != null && attached.isFirst() && !attached.confirmed();
    endAttachment(name, mayRetry ? createCatchingUpError(name) : createDeletedError(name));
  }

  private void releaseFilters(String name) {
    if (pins.findCopy(name) == null && shared.getCopies(name).isEmpty()) {
      filterQuota.removeName(name);
    }
  }

  private void endAttachment(String name, AdminException cause) {
    Attached attached = attachmentsByName.remove(name);
    if (attached != null) {
      bypassingAttachments.remove(attached.attachment());
      attached.attachment().onEnded(cause);
    }
  }

  private boolean isAttached(String name, Attachment attachment) {
    Attached attached = attachmentsByName.get(name);
    return attached != null && attached.attachment().equals(attachment);
  }

  private Frontier compactCursor(Frontier cursor) {
    Frontier compact = streams.compact(cursor);
    checkCursorSize(compact);
    return compact;
  }

  private static void checkCursorSize(Frontier cursor) {
    checkLimit("cursor entries", cursor.size(), ClientProtocol.MAX_TOKEN_ENTRIES);
  }

  /**
   * A server that is catching up may lack the records of the subscription's creation, of its other
   * copies or of its deletion. If a copy has filled its log, it cannot catch up until the app
   * acknowledges, so a neighbour's answer stands in for those records.
   */
  private void checkReady(String name) {
    if (isCatchingUpAfterPause()
        || (!peers.isReady() && (space.hasFreeSpace() || !confirmedNames.contains(name)))) {
      throw createCatchingUpError(name);
    }
  }

  /** A full server delivers no record of a creation elsewhere, and its own start would be stale. */
  private void checkDelivering(String name) {
    if (!space.hasFreeSpace()) {
      throw new AdminException(
          ErrorCode.UNAVAILABLE,
          "this server's log is full, so it cannot tell whether "
              + formatPinName(name)
              + " exists");
    }
  }

  /** A retired server publishes nothing, so no other would learn of the change. */
  private void checkMember(ErrorCode code) {
    if (roster.isRetired(context.getSelfId())) {
      throw new AdminException(code, context.getSelf().name() + " is retired; use another server");
    }
  }

  private void checkCopyCount() {
    checkLimit("durable subscriptions on this server", pins.getCopyCount() + 1, MAX_COPY_COUNT);
  }
}

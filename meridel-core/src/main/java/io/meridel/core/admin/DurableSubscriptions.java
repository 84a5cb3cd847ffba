package io.meridel.core.admin;

import static io.meridel.core.durable.DurablePins.formatPinName;

import io.meridel.core.Rule;
import io.meridel.core.Subscription;
import io.meridel.core.durable.CopyReplicator;
import io.meridel.core.durable.DurablePins;
import io.meridel.core.durable.LogSpace;
import io.meridel.core.durable.SharedCopies;
import io.meridel.core.durable.Tombstones;
import io.meridel.core.journal.Journal;
import io.meridel.core.journal.JournalRecord;
import io.meridel.core.roster.Roster;
import io.meridel.core.runtime.Context;
import io.meridel.core.runtime.SyncQueue;
import io.meridel.core.runtime.Timing;
import io.meridel.core.stream.StreamTable;
import io.meridel.core.subscription.CursorLocator;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.ControlRecord.CursorOrigin;
import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.ControlRecord.DurableTombstone;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.peer.PeerFrame;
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

/**
 * Durable subscriptions. Each server at which one was attached has a <em>copy</em>: filters and a
 * cursor in its journal, which pin its history. Servers publish their copies as control records, so
 * every server lists all copies, a copy that its client has left follows the acknowledgements of
 * the others, and {@link Tombstones} let a deletion reach them all.
 *
 * <p>A published cursor outlives its server's disk, until it is deleted. A wiped server restores
 * its copies from the shared list, and each copy of a retired server is taken over by one
 * successor.
 */
public final class DurableSubscriptions {
  public static final int MAX_COPY_COUNT = 20_000;
  public static final int MAX_NAME_CHARACTERS = 255;

  private static final int MAX_FILTER_CHARACTERS = 8192;

  private static final int MAX_TAKEOVERS_PER_TICK = 64;

  /**
   * Marks a copy that was created while this server was catching up. The deletions and cursors that
   * the server then delivers may precede the creation, so they do not apply to the copy.
   */
  private static final long UNASSIGNED_GENERATION = Long.MAX_VALUE;

  /**
   * A client's user. An administrator may use the subscriptions of every user.
   *
   * @param limitBytes the limit of each subscription that the user creates, or 0
   */
  public record Caller(String user, boolean admin, boolean mayCreate, long limitBytes) {}

  /**
   * What a client attaches with.
   *
   * @param start where a subscription that does not exist is created
   * @param filters valid filters; {@code #} matches everything
   * @param acceptsGap whether {@code Earliest} may start after trimmed history
   */
  public record Request(Subscription.Start start, List<String> filters, boolean acceptsGap) {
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

    /** A newer attachment, a deletion or the limit ended this one. */
    void onEnded(AdminException cause);
  }

  /** One copy for the operator. {@code deleting}: its server has not confirmed its deletion. */
  public record Listing(DurableCopy copy, String server, boolean deleting) {}

  /** What durable subscriptions need of the other servers. */
  public interface Peers extends CopyReplicator.RecordPublisher {
    /** Returns whether this server has caught up since its start. */
    boolean isReady();

    void sendToNeighbours(PeerFrame frame);
  }

  private final Context context;
  private final Roster roster;
  private final Journal journal;
  private final StreamTable streams;
  private final SyncQueue syncQueue;
  private final DurablePins pins;
  private final LogSpace space;
  private final Peers peers;
  private final SharedCopies shared = new SharedCopies();
  private final Tombstones tombstones = new Tombstones();
  private final CopyReplicator replicator;
  private final Map<String, Attachment> attachmentsByName = new HashMap<>();

  /**
   * The copies with a cursor from another server, for which the journal has no record of their own.
   */
  private final Set<String> unloggedNames = new HashSet<>();

  /** The names with a copy that may have lost its server or its disk. */
  private final LinkedHashSet<String> orphanedNames = new LinkedHashSet<>();

  private Predicate<String> isOwnerRemoved = _ -> false;
  private long queriedAtMicros;
  private boolean mayHaveUnassignedGenerations = true;

  public DurableSubscriptions(
      Context context,
      Roster roster,
      CursorLocator locator,
      SyncQueue syncQueue,
      DurablePins pins,
      LogSpace space,
      Peers peers) {
    this.context = context;
    this.roster = roster;
    this.journal = locator.journal();
    this.streams = locator.streams();
    this.syncQueue = syncQueue;
    this.pins = pins;
    this.space = space;
    this.peers = peers;
    this.replicator = new CopyReplicator(context, roster, pins, shared, peers);
  }

  /** Attaches to a subscription, which is created if no server is known to have it. */
  public void attach(String name, Caller caller, Request request, Attachment attachment) {
    if (!(request.start() instanceof Subscription.Start.After)) {
      checkReady(name);
    }
    List<DurableCopy> known = listKnownCopies(name, caller);
    List<DurableCopy> matching =
        known.stream().filter(copy -> copy.acceptsFilters(request.filters())).toList();
    if (matching.isEmpty() && !known.isEmpty()) {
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
    DurableCopy copy =
        known.isEmpty() ? createCopy(name, caller, request) : requireLocalCopy(matching);
    if (copy.filters().isEmpty()) {
      storeChange(copy.withFilters(request.filters()));
    }
    endAttachment(
        name,
        new AdminException(
            ErrorCode.CONFLICT, formatPinName(name) + " was attached by another subscriber"));
    attachmentsByName.put(name, attachment);
    syncQueue.runWhenDurable(
        () -> {
          if (attachment.equals(attachmentsByName.get(name))) {
            attachment.onAttached(copy.cursor(), copy.origin() == CursorOrigin.GAP);
          }
        });
  }

  /** See {@link DurablePins#openReader}. */
  public Subscription openReader(
      String name, Frontier cursor, Function<Frontier, Subscription> journalOpener) {
    return pins.openReader(name, cursor, journalOpener);
  }

  public void detach(String name, Attachment attachment) {
    attachmentsByName.remove(name, attachment);
  }

  /** Joins {@code cursor} into the subscription's cursor. */
  public void acknowledge(String name, Caller caller, Frontier cursor, Runnable onDurable) {
    List<DurableCopy> known = listKnownCopies(name, caller);
    if (known.isEmpty()) {
      checkReady(name);
      throw createNotFound(name);
    }
    DurableCopy copy = requireLocalCopy(known);
    DurableCopy advanced =
        copy.withCursor(compactCursor(copy.cursor().join(cursor)), CursorOrigin.ACKNOWLEDGEMENT);
    if (unloggedNames.remove(name) || !advanced.equals(copy)) {
      journal.append(pins.putCopy(advanced));
      replicator.markAdvanced(name);
    }
    syncQueue.runWhenDurable(onDurable);
  }

  /** Deletes this server's copy, and the other copies once their servers are reachable. */
  public void delete(String name, Caller caller, Runnable onDurable) {
    checkReady(name);
    assignGenerations();
    List<Long> ids = listCopyIds(name, caller);
    long knownGeneration =
        streamCopies(name)
            .mapToLong(DurableCopy::generation)
            .reduce(tombstones.getMaxGeneration(), Math::max);
    // The wall clock only orders this deletion against unknown creations across a split.
    long generation = Math.max(knownGeneration + 1, context.getWallMillis());
    for (String owner : streamCopies(name).map(DurableCopy::owner).distinct().toList()) {
      storeTombstone(new DurableTombstone(name, owner, generation));
    }
    deleteCopies(name, ids);
    syncQueue.runWhenDurable(onDurable);
  }

  /** Limits the bytes that each known copy may keep. {@code limitBytes} is 0 for no limit. */
  public void setLimit(String name, long limitBytes, Runnable onDurable) {
    List<Long> ids = new ArrayList<>(listCopyIds(name, new Caller("", true, false, 0)));
    DurableCopy local = pins.findCopy(name);
    if (local != null) {
      storeChange(local.withLimit(limitBytes, local.limitExceeded()));
      ids.remove(local.id());
    }
    if (!ids.isEmpty()) {
      replicator.publishLimit(new ControlRecord.LimitDurableCopies(name, ids, limitBytes));
    }
    syncQueue.runWhenDurable(onDurable);
  }

  /**
   * Deletes this server's copies whose owners {@code isRemoved} accepts, and takes over none of
   * theirs. Each server decides for its own copies, since a new user may be known to only some.
   */
  public void deleteRemovedOwners(Predicate<String> isRemoved) {
    isOwnerRemoved = isRemoved;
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

  /** Forgets the shared list, before that of an adopted baseline is applied. */
  public void clearShared() {
    shared.clearCopies();
    pins.listCopies().forEach(copy -> replicator.markChanged(copy.name()));
  }

  /** Applies a delivered record. Records of other kinds have no effect. */
  void apply(ControlRecord record) {
    switch (record) {
      case ControlRecord.UnfilteredDurableCopy old -> apply(old.upgradeFormat());
      case DurableCopy copy -> applyCopy(copy);
      case ControlRecord.DurableProgress progress -> shared.applyProgress(progress);
      case ControlRecord.DurableCopyRemoved(String name, long id) -> {
        // A successor removes a retired server's copy from the list, while a client may still use
        // it.
        if (!roster.isRetired(context.getSelfId())) {
          findLocalCopy(name, List.of(id)).ifPresent(_ -> removeLocalCopy(name));
        }
        shared.removeCopy(name, id);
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
      case DurableTombstone tombstone -> {
        tombstones.addDelivered(tombstone);
        applyTombstones(tombstone.name());
      }
      case ControlRecord.LimitDurableCopies(String name, List<Long> ids, long limitBytes) ->
          findLocalCopy(name, ids)
              .ifPresent(
                  local -> {
                    pins.putCopy(local.withLimit(limitBytes, local.limitExceeded()));
                    replicator.markChanged(name);
                  });
      case ControlRecord.RetireServer _ -> shared.streamCopies().forEach(this::noteIfOrphaned);
      default -> {}
    }
  }

  /** Applies a journal record during recovery. Records of other kinds have no effect. */
  void replay(JournalRecord.Event event) {
    switch (event) {
      case JournalRecord.UnfilteredDurableStored old ->
          pins.replayCopy(
              new JournalRecord.DurableStored(old.copy().upgradeFormat(), 0, 0, Frontier.EMPTY));
      case JournalRecord.DurableStored stored -> pins.replayCopy(stored);
      case JournalRecord.SpillChanged change -> pins.replaySpillChange(change);
      case JournalRecord.DurableTombstoneStored(DurableTombstone tombstone) -> {
        tombstones.addUndelivered(tombstone);
        applyTombstones(tombstone.name());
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
    return Stream.concat(tombstones.listDelivered().stream(), shared.listRecords().stream())
        .toList();
  }

  /** Returns the events from which {@link #replay} restores this server's own state. */
  List<JournalRecord.Event> listEvents() {
    return Stream.concat(
            pins.listEvents().stream(),
            tombstones.listUndelivered().stream().map(JournalRecord.DurableTombstoneStored::new))
        .toList();
  }

  /** Publishes again what a restart may have interrupted. */
  void completeRecovery() {
    pins.completeRecovery();
    tombstones.listUndelivered().forEach(replicator::publishTombstone);
    pins.listCopies().forEach(copy -> replicator.markChanged(copy.name()));
    shared.getNames().forEach(replicator::markChanged);
  }

  SubscriptionFrame.CursorAnswer answerQuery(SubscriptionFrame.CursorQuery query) {
    DurableCopy queried = query.copy();
    Frontier cursor =
        streamCopies(queried.name())
            .filter(copy -> copy.isAcknowledged() && copy.isSameSubscription(queried))
            .map(DurableCopy::cursor)
            .reduce(Frontier.EMPTY, Frontier::join);
    // The requester lacks the opening frontiers that a compact cursor relies on.
    return new SubscriptionFrame.CursorAnswer(
        queried.name(),
        queried.id(),
        queried.cursor().covers(cursor) ? Frontier.EMPTY : streams.expand(cursor),
        shared.isDeleted(queried.id()) || tombstones.isDeleted(queried),
        tombstones.getGeneration(queried));
  }

  void onAnswer(SubscriptionFrame.CursorAnswer answer) {
    findLocalCopy(answer.name(), List.of(answer.id()))
        .ifPresent(
            local -> {
              if (answer.deleted()) {
                if (answer.tombstoneGeneration() > tombstones.getGeneration(local)) {
                  storeTombstone(
                      new DurableTombstone(
                          local.name(), local.owner(), answer.tombstoneGeneration()));
                }
                deleteCopies(answer.name(), List.of());
              } else {
                followCursor(local, answer.cursor());
              }
            });
  }

  void tick() {
    assignGenerations();
    pins.tick(this::endAtLimit);
    queryPinningCursors();
    if (!roster.contains(context.getSelfId())) {
      return;
    }
    for (int count = 0; count < MAX_TAKEOVERS_PER_TICK && !orphanedNames.isEmpty(); count++) {
      takeOverCopies(orphanedNames.removeFirst());
    }
    if (space.canWriteState() && peers.isReady()) {
      replicator.publishChanges();
    }
  }

  private void applyCopy(DurableCopy copy) {
    shared.putCopy(copy);
    if (tombstones.isDeleted(copy)) {
      shared.markDeleted(copy.id());
    }
    noteIfOrphaned(copy);
    followCopy(copy);
  }

  private void applyTombstones(String name) {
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

  private void assignGenerations() {
    if (!mayHaveUnassignedGenerations || !peers.isReady()) {
      return;
    }
    mayHaveUnassignedGenerations = false;
    for (DurableCopy copy : pins.listCopies()) {
      if (copy.generation() == UNASSIGNED_GENERATION) {
        storeChange(copy.withGeneration(tombstones.getMaxGeneration()));
        shared.listUndeleted(copy.name()).forEach(this::followCopy);
      }
    }
  }

  private void followCopy(DurableCopy copy) {
    DurableCopy local = pins.findCopy(copy.name());
    if (local != null
        && local.generation() != UNASSIGNED_GENERATION
        && copy.isAcknowledged()
        && copy.isSameSubscription(local)
        && !shared.isDeleted(copy.id())) {
      followCursor(local, copy.cursor());
    }
  }

  private void noteIfOrphaned(DurableCopy copy) {
    DurableCopy local = pins.findCopy(copy.name());
    if (local != null && local.id() == copy.id()) {
      replicator.markAdvanced(copy.name());
    } else if (copy.server() == context.getSelfId() || roster.isRetired(copy.server())) {
      orphanedNames.add(copy.name());
    }
  }

  private void takeOverCopies(String name) {
    List<DurableCopy> copies = shared.listUndeleted(name);
    boolean hasLocalCopy = pins.findCopy(name) != null;
    if (!hasLocalCopy
        && shared.getCopies(name).values().stream().noneMatch(this::isResponsibleFor)) {
      return;
    }
    replicator.markChanged(name);
    boolean needsCopy =
        copies.stream().anyMatch(copy -> copy.server() == context.getSelfId())
            || copies.stream().allMatch(copy -> roster.isRetired(copy.server()));
    if (!hasLocalCopy
        && needsCopy
        && !copies.isEmpty()
        && pins.getCopyCount() < MAX_COPY_COUNT
        && !isOwnerRemoved.test(copies.getFirst().owner())) {
      inheritCopy(copies);
    }
  }

  /**
   * A retired server's copies spread over its site by rendezvous hashing, since clients fail over
   * there.
   */
  private boolean isResponsibleFor(DurableCopy copy) {
    if (!roster.isRetired(copy.server())) {
      return copy.server() == context.getSelfId();
    }
    ServerInfo retired = roster.find(copy.server());
    List<Long> siteMembers = retired == null ? List.of() : roster.getSiteMembers(retired.site());
    long key = copy.name().hashCode();
    return context.getSelfId()
        == Collections.min(
            siteMembers.isEmpty() ? roster.getMembers() : siteMembers,
            Comparator.comparingLong(server -> Ids.mix(key, server)));
  }

  /** The record that advances or deletes a copy can follow more backlog than the copy lets in. */
  private void queryPinningCursors() {
    if (space.hasFreeSpace()
        || context.getAge(queriedAtMicros) < Timing.RETRY_INTERVAL_MICROS
        || !context.isEnabled(Rule.QUERY_PINNING_CURSORS)) {
      return;
    }
    queriedAtMicros = context.getNow();
    for (String name : pins.listLimitingNames()) {
      peers.sendToNeighbours(
          new SubscriptionFrame.CursorQuery(Objects.requireNonNull(pins.findCopy(name))));
    }
  }

  private void followCursor(DurableCopy local, Frontier cursor) {
    if (!local.cursor().covers(cursor)) {
      unloggedNames.add(local.name());
      pins.putCopy(
          local.withCursor(
              streams.compact(local.cursor().join(cursor)), CursorOrigin.ACKNOWLEDGEMENT));
    }
  }

  /** Returns this server's copy alone, or else those of other servers. */
  private List<DurableCopy> listKnownCopies(String name, Caller caller) {
    DurableCopy local = pins.findCopy(name);
    List<DurableCopy> copies = local != null ? List.of(local) : shared.listUndeleted(name);
    copies.forEach(copy -> checkOwner(copy, caller));
    return copies;
  }

  private List<Long> listCopyIds(String name, Caller caller) {
    List<DurableCopy> copies = streamCopies(name).toList();
    if (copies.isEmpty()) {
      throw createNotFound(name);
    }
    copies.forEach(copy -> checkOwner(copy, caller));
    return copies.stream().map(DurableCopy::id).distinct().toList();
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
      throw createLimitError(known.getFirst());
    }
    DurableCopy local = pins.findCopy(known.getFirst().name());
    if (local != null) {
      return local;
    }
    checkCopyCount();
    return inheritCopy(known);
  }

  /**
   * Continues from the acknowledged cursors of {@code others}, or else from their earliest start.
   */
  private DurableCopy inheritCopy(List<DurableCopy> others) {
    DurableCopy template =
        Collections.min(others, Comparator.comparing(DurableCopy::limitExceeded));
    List<DurableCopy> copies = others.stream().filter(template::isSameSubscription).toList();
    DurableCopy earliest =
        copies.stream()
            .reduce(
                (first, second) ->
                    streams.implies(first.cursor(), second.cursor()) ? second : first)
            .orElseThrow();
    Optional<Frontier> acknowledged =
        copies.stream()
            .filter(DurableCopy::isAcknowledged)
            .map(shared::computeCursor)
            .reduce(Frontier::join);
    // A restored copy keeps its id, which the later records of its former disk name.
    long id =
        copies.stream()
            .filter(copy -> copy.server() == context.getSelfId())
            .mapToLong(DurableCopy::id)
            .findFirst()
            .orElseGet(context::generateId);
    return storeChange(
        new DurableCopy(
            id,
            context.getSelfId(),
            template.name(),
            template.owner(),
            copies.stream().mapToLong(DurableCopy::generation).max().orElseThrow(),
            template.filters(),
            streams.compactFully(acknowledged.orElseGet(() -> shared.computeCursor(earliest))),
            acknowledged.isPresent() ? CursorOrigin.ACKNOWLEDGEMENT : earliest.origin(),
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
    mayHaveUnassignedGenerations |= !peers.isReady();
    return storeChange(
        new DurableCopy(
            context.generateId(),
            context.getSelfId(),
            name,
            caller.user(),
            peers.isReady() ? tombstones.getMaxGeneration() : UNASSIGNED_GENERATION,
            request.filters(),
            cursor,
            afterGap ? CursorOrigin.GAP : CursorOrigin.START,
            caller.limitBytes(),
            false));
  }

  private DurableCopy storeChange(DurableCopy copy) {
    journal.append(pins.putCopy(copy));
    replicator.markChanged(copy.name());
    return copy;
  }

  private void endAtLimit(DurableCopy copy) {
    AdminException error = createLimitError(storeChange(copy.withLimit(copy.limitBytes(), true)));
    context.logWarning(String.valueOf(error.getMessage()));
    endAttachment(copy.name(), error);
  }

  private void storeTombstone(DurableTombstone tombstone) {
    JournalRecord.Event event = new JournalRecord.DurableTombstoneStored(tombstone);
    replay(event);
    journal.append(event);
    replicator.publishTombstone(tombstone);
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
    endAttachment(
        name, new AdminException(ErrorCode.NOT_FOUND, formatPinName(name) + " was deleted"));
  }

  private void endAttachment(String name, AdminException cause) {
    Attachment attachment = attachmentsByName.remove(name);
    if (attachment != null) {
      attachment.onEnded(cause);
    }
  }

  private Frontier compactCursor(Frontier cursor) {
    Frontier compact = streams.compact(cursor);
    checkLimit("cursor entries", compact.size(), ClientProtocol.MAX_TOKEN_ENTRIES);
    return compact;
  }

  /**
   * A server that is catching up may lack the records of the subscription's creation, of its other
   * copies or of its deletion.
   */
  private void checkReady(String name) {
    if (!peers.isReady()) {
      throw new AdminException(
          ErrorCode.UNAVAILABLE,
          "this server is catching up, and cannot tell yet whether "
              + formatPinName(name)
              + " exists");
    }
  }

  private void checkCopyCount() {
    checkLimit("durable subscriptions on this server", pins.getCopyCount() + 1, MAX_COPY_COUNT);
  }

  private static void checkLimit(String item, int count, int limit) {
    if (count > limit) {
      throw new AdminException(
          ErrorCode.LIMIT_EXCEEDED, count + " " + item + " exceed the limit of " + limit);
    }
  }

  private static void checkOwner(DurableCopy copy, Caller caller) {
    if (!caller.admin() && !copy.owner().equals(caller.user())) {
      throw new AdminException(
          ErrorCode.NOT_AUTHORIZED, formatPinName(copy.name()) + " belongs to another user");
    }
  }

  private static AdminException createLimitError(DurableCopy copy) {
    return new AdminException(
        ErrorCode.LIMIT_EXCEEDED,
        formatPinName(copy.name())
            + " has ended: its unacknowledged messages exceeded its limit of "
            + copy.limitBytes()
            + " bytes, and are no longer kept; delete it to use the name again");
  }

  private static AdminException createNotFound(String name) {
    return new AdminException(ErrorCode.NOT_FOUND, formatPinName(name) + " does not exist");
  }
}

package io.meridel.core.admin;

import static io.meridel.core.runtime.Context.MILLISECOND;
import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.Rule;
import io.meridel.core.Subscription;
import io.meridel.core.journal.JournalRecord;
import io.meridel.core.node.NodeParts;
import io.meridel.core.runtime.Context;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.peer.SubscriptionFrame;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Durable subscriptions. Each server at which one was attached has a <em>copy</em>: a cursor in its
 * journal that pins its history. Servers publish their copies as control records, so every server
 * lists all copies, a copy that its client has left follows the acknowledgements of the others, and
 * a deletion reaches them all. Only a copy's own server adds or removes it in that shared list.
 */
public final class DurableSubscriptions {
  public static final int MAX_COPY_COUNT = 10_000;
  public static final int MAX_NAME_CHARACTERS = 255;
  private static final int MAX_CURSOR_ENTRIES = 4096;
  private static final long MIN_PUBLISH_INTERVAL = SECOND;
  private static final long PUBLISH_INTERVAL_PER_COPY = 10 * MILLISECOND;

  private static final long QUERY_INTERVAL = 100 * MILLISECOND;
  private static final int MAX_QUERIED_COPIES = 64;

  /** A client's user. An administrator may use the subscriptions of every user. */
  public record Caller(String user, boolean admin) {}

  /** The client that reads a copy. */
  public interface Attachment {
    /** The copy is durable, and reading begins at {@code start}. */
    void onAttached(Subscription.Start start);

    /** A newer attachment or a deletion ended this one. */
    void onEnded(AdminException cause);
  }

  /** One copy for the operator. {@code deleting}: its server has not confirmed its deletion. */
  public record Listing(
      String name, String owner, String server, Frontier cursor, boolean deleting) {}

  private final NodeParts parts;
  private final Context context;
  private final Map<String, DurableCopy> localByName = new TreeMap<>();
  private final Map<String, Map<Long, DurableCopy>> sharedByName = new TreeMap<>();
  private final Map<String, Attachment> attachmentsByName = new HashMap<>();
  private final Set<Long> deletedIds = new HashSet<>();
  private final Set<Long> publishingIds = new HashSet<>();
  private final Set<String> changedNames = new TreeSet<>();

  /**
   * The copies with a cursor from another server, for which the journal has no record of their own.
   */
  private final Set<String> unloggedNames = new HashSet<>();

  private long nextPublishAt;
  private long queriedAt;

  DurableSubscriptions(NodeParts parts) {
    this.parts = parts;
    this.context = parts.context;
  }

  /**
   * Attaches to a subscription, which is created at {@code start} if no server is known to have it.
   */
  public void attach(String name, Caller caller, Subscription.Start start, Attachment attachment) {
    DurableCopy copy = findOrInheritCopy(name, caller);
    if (copy == null) {
      copy = createCopy(name, caller.user(), resolveStart(start), false);
    }
    endAttachment(name, ErrorCode.CONFLICT, "was attached by another subscriber");
    attachmentsByName.put(name, attachment);
    Subscription.Start effectiveStart =
        start instanceof Subscription.Start.After
            ? start
            : new Subscription.Start.After(copy.cursor());
    parts.syncQueue.runWhenDurable(
        () -> {
          if (attachment.equals(attachmentsByName.get(name))) {
            attachment.onAttached(effectiveStart);
          }
        });
  }

  public void detach(String name, Attachment attachment) {
    attachmentsByName.remove(name, attachment);
  }

  /** Joins {@code cursor} into the subscription's cursor. */
  public void acknowledge(String name, Caller caller, Frontier cursor, Runnable onDurable) {
    DurableCopy copy = findOrInheritCopy(name, caller);
    if (copy == null) {
      throw createNotFound(name);
    }
    DurableCopy advanced = advance(copy, cursor);
    if (unloggedNames.remove(name) || !advanced.equals(copy)) {
      store(advanced);
    }
    parts.syncQueue.runWhenDurable(onDurable);
  }

  /** Deletes this server's copy, and the other known copies once their servers are reachable. */
  public void delete(String name, Caller caller, Runnable onDurable) {
    DurableCopy local = localByName.get(name);
    List<DurableCopy> copies = new ArrayList<>(listRemoteCopies(name));
    List<Long> remoteIds = copies.stream().map(DurableCopy::id).toList();
    if (local != null) {
      copies.add(local);
    }
    if (copies.isEmpty()) {
      throw createNotFound(name);
    }
    copies.forEach(copy -> checkOwner(copy, caller));
    JournalRecord.DurableDeleted event = new JournalRecord.DurableDeleted(name, remoteIds);
    replay(event);
    parts.journal.append(event, onDurable);
    nextPublishAt = 0;
    context.logInfo("deleted durable subscription " + name);
  }

  /** Lists this server's copies, and the others as their servers last published them. */
  public List<Listing> listCopies() {
    return Stream.concat(
            localByName.values().stream(),
            sharedByName.values().stream()
                .flatMap(copies -> copies.values().stream())
                .filter(this::isRemote))
        .map(
            copy ->
                new Listing(
                    copy.name(),
                    copy.owner(),
                    parts.roster.getName(copy.server()),
                    copy.cursor(),
                    deletedIds.contains(copy.id())))
        .sorted(Comparator.comparing(Listing::name).thenComparing(Listing::server))
        .toList();
  }

  /** Applies a delivered record. Records of other kinds have no effect. */
  void apply(ControlRecord record) {
    switch (record) {
      case DurableCopy copy -> {
        sharedByName.computeIfAbsent(copy.name(), _ -> new TreeMap<>()).put(copy.id(), copy);
        DurableCopy local = localByName.get(copy.name());
        if (copy.server() == context.getSelfId()) {
          changedNames.add(copy.name());
        } else if (local != null
            && copy.acknowledged()
            && copy.owner().equals(local.owner())
            && !deletedIds.contains(copy.id())) {
          followCursor(local, copy.cursor());
        }
      }
      case ControlRecord.DurableCopyRemoved removed -> {
        deletedIds.remove(removed.id());
        sharedByName.computeIfPresent(
            removed.name(),
            (_, copies) -> {
              copies.remove(removed.id());
              return copies.isEmpty() ? null : copies;
            });
      }
      case ControlRecord.DeleteDurableCopies deletion -> {
        DurableCopy local = localByName.get(deletion.name());
        if (local != null && deletion.ids().contains(local.id())) {
          removeLocal(deletion.name());
        }
        deletion.ids().stream()
            .filter(getShared(deletion.name())::containsKey)
            .forEach(deletedIds::add);
      }
      default -> {}
    }
  }

  void setLocal(DurableCopy copy) {
    localByName.put(copy.name(), copy);
    parts.retention.pins.setPin(formatPinName(copy.name()), copy.cursor());
  }

  void replay(JournalRecord.DurableDeleted event) {
    removeLocal(event.name());
    deletedIds.addAll(event.remoteIds());
  }

  List<DurableCopy> listLocalCopies() {
    return List.copyOf(localByName.values());
  }

  /** Returns the records from which {@link #apply} restores the shared list. */
  List<ControlRecord> listRecords() {
    List<ControlRecord> records = new ArrayList<>();
    sharedByName.forEach(
        (name, copies) -> {
          copies.values().stream()
              .filter(copy -> !parts.roster.isRetired(copy.server()))
              .forEach(records::add);
          List<Long> ids = listDeletedIds(name);
          if (!ids.isEmpty()) {
            records.add(new ControlRecord.DeleteDurableCopies(name, ids));
          }
        });
    return records;
  }

  /** Forgets the shared list, before that of an adopted baseline is applied. */
  public void clearShared() {
    sharedByName.clear();
    changedNames.addAll(localByName.keySet());
  }

  /** Publishes again what a restart may have interrupted. */
  void completeRecovery() {
    changedNames.addAll(localByName.keySet());
    changedNames.addAll(sharedByName.keySet());
  }

  SubscriptionFrame.CursorAnswer answerQuery(SubscriptionFrame.CursorQuery query) {
    Frontier cursor =
        Stream.concat(
                Stream.ofNullable(localByName.get(query.name())),
                listRemoteCopies(query.name()).stream())
            .filter(copy -> copy.acknowledged() && copy.owner().equals(query.owner()))
            .map(DurableCopy::cursor)
            .reduce(Frontier.EMPTY, Frontier::join);
    // The requester lacks the opening frontiers that a compact cursor relies on.
    return new SubscriptionFrame.CursorAnswer(
        query.name(), query.id(), parts.streams.expand(cursor), deletedIds.contains(query.id()));
  }

  void onAnswer(SubscriptionFrame.CursorAnswer answer) {
    DurableCopy local = localByName.get(answer.name());
    if (local == null || local.id() != answer.id()) {
      return;
    }
    if (answer.deleted()) {
      removeLocal(answer.name());
      parts.journal.append(new JournalRecord.DurableDeleted(answer.name(), List.of()));
    } else if (!answer.cursor().isEmpty()) {
      followCursor(local, answer.cursor());
    }
  }

  void tick() {
    queryPinningCursors();
    if (changedNames.isEmpty()
        || !parts.budget.canPublishState()
        || context.getNow() < nextPublishAt
        || !parts.readiness.isReady()
        || !parts.roster.contains(context.getSelfId())) {
      return;
    }
    nextPublishAt =
        context.getNow()
            + Math.max(MIN_PUBLISH_INTERVAL, changedNames.size() * PUBLISH_INTERVAL_PER_COPY);
    changedNames.removeIf(this::publishChanges);
  }

  /** The record that advances or deletes a copy can follow more backlog than the copy lets in. */
  private void queryPinningCursors() {
    if (parts.budget.hasRoom()
        || context.getAge(queriedAt) < QUERY_INTERVAL
        || !context.isEnabled(Rule.QUERY_PINNING_CURSORS)) {
      return;
    }
    queriedAt = context.getNow();
    Set<String> limiting = Set.copyOf(parts.retention.pins.listLimiting());
    localByName.values().stream()
        .filter(copy -> limiting.contains(formatPinName(copy.name())))
        .limit(MAX_QUERIED_COPIES)
        .map(copy -> new SubscriptionFrame.CursorQuery(copy.name(), copy.owner(), copy.id()))
        .forEach(query -> parts.links.getLivePeers().forEach(peer -> peer.send(query)));
  }

  private void followCursor(DurableCopy local, Frontier cursor) {
    unloggedNames.add(local.name());
    setLocal(withCursor(local, parts.streams.compact(local.cursor().join(cursor)), true));
  }

  /** Returns false if a change must wait for the previous record of its copy to be stored. */
  private boolean publishChanges(String name) {
    DurableCopy local = localByName.get(name);
    boolean published =
        local == null
            || local.equals(getShared(name).get(local.id()))
            || publish(local.id(), local);
    for (DurableCopy copy : getShared(name).values()) {
      if (copy.server() == context.getSelfId() && (local == null || local.id() != copy.id())) {
        published &= publish(copy.id(), new ControlRecord.DurableCopyRemoved(name, copy.id()));
      } else if (isRemote(copy) && deletedIds.contains(copy.id())) {
        published &=
            publish(copy.id(), new ControlRecord.DeleteDurableCopies(name, List.of(copy.id())));
      }
    }
    return published;
  }

  private boolean publish(long id, ControlRecord record) {
    boolean idle = publishingIds.add(id);
    if (idle) {
      parts.publishing.publishControl(record, _ -> publishingIds.remove(id));
    }
    return idle;
  }

  /** Returns this server's copy, which it creates from other servers' copies if there are any. */
  private @Nullable DurableCopy findOrInheritCopy(String name, Caller caller) {
    DurableCopy local = localByName.get(name);
    if (local != null) {
      checkOwner(local, caller);
      return local;
    }
    List<DurableCopy> others = listRemoteCopies(name);
    if (others.isEmpty()) {
      return null;
    }
    others.forEach(copy -> checkOwner(copy, caller));
    Optional<Frontier> acknowledged =
        others.stream()
            .filter(DurableCopy::acknowledged)
            .map(DurableCopy::cursor)
            .reduce(Frontier::join);
    return createCopy(
        name,
        others.getFirst().owner(),
        acknowledged.orElse(others.getFirst().cursor()),
        acknowledged.isPresent());
  }

  private DurableCopy createCopy(String name, String owner, Frontier cursor, boolean acknowledged) {
    if (name.isEmpty()
        || name.length() > MAX_NAME_CHARACTERS
        || name.chars().anyMatch(Character::isISOControl)) {
      throw new AdminException(
          ErrorCode.INVALID_REQUEST,
          "a durable name must have 1 to "
              + MAX_NAME_CHARACTERS
              + " characters and no control character");
    }
    if (localByName.size() >= MAX_COPY_COUNT) {
      throw new AdminException(
          ErrorCode.LIMIT_EXCEEDED,
          "this server has the limit of " + MAX_COPY_COUNT + " durable subscriptions");
    }
    DurableCopy copy =
        new DurableCopy(
            context.generateId(),
            context.getSelfId(),
            name,
            owner,
            compactCursor(cursor),
            acknowledged);
    store(copy);
    nextPublishAt = 0;
    return copy;
  }

  private void store(DurableCopy copy) {
    setLocal(copy);
    changedNames.add(copy.name());
    parts.journal.append(new JournalRecord.DurableStored(copy));
  }

  private DurableCopy advance(DurableCopy copy, Frontier cursor) {
    return withCursor(copy, compactCursor(copy.cursor().join(cursor)), true);
  }

  private Frontier compactCursor(Frontier cursor) {
    Frontier compact =
        cursor.size() > 2 * MAX_CURSOR_ENTRIES ? cursor : parts.streams.compact(cursor);
    if (compact.size() > MAX_CURSOR_ENTRIES) {
      throw new AdminException(
          ErrorCode.LIMIT_EXCEEDED,
          compact.size() + " cursor entries exceed the limit of " + MAX_CURSOR_ENTRIES);
    }
    return compact;
  }

  private Frontier resolveStart(Subscription.Start start) {
    return switch (start) {
      case Subscription.Start.Earliest _ -> parts.retention.floor.getFrontier();
      case Subscription.Start.Latest _ -> parts.journal.getDurableHead().delivered();
      case Subscription.Start.After after -> after.cursor();
    };
  }

  private void removeLocal(String name) {
    localByName.remove(name);
    unloggedNames.remove(name);
    parts.retention.pins.removePin(formatPinName(name));
    changedNames.add(name);
    endAttachment(name, ErrorCode.NOT_FOUND, "was deleted");
  }

  private void endAttachment(String name, ErrorCode code, String reason) {
    Attachment attachment = attachmentsByName.remove(name);
    if (attachment != null) {
      attachment.onEnded(new AdminException(code, formatPinName(name) + " " + reason));
    }
  }

  private Map<Long, DurableCopy> getShared(String name) {
    return sharedByName.getOrDefault(name, Map.of());
  }

  private List<Long> listDeletedIds(String name) {
    return getShared(name).keySet().stream().filter(deletedIds::contains).toList();
  }

  private List<DurableCopy> listRemoteCopies(String name) {
    return getShared(name).values().stream()
        .filter(copy -> isRemote(copy) && !deletedIds.contains(copy.id()))
        .toList();
  }

  private boolean isRemote(DurableCopy copy) {
    return copy.server() != context.getSelfId() && !parts.roster.isRetired(copy.server());
  }

  private static DurableCopy withCursor(DurableCopy copy, Frontier cursor, boolean acknowledged) {
    return new DurableCopy(
        copy.id(), copy.server(), copy.name(), copy.owner(), cursor, acknowledged);
  }

  private static void checkOwner(DurableCopy copy, Caller caller) {
    if (!caller.admin() && !copy.owner().equals(caller.user())) {
      throw new AdminException(
          ErrorCode.NOT_AUTHORIZED, formatPinName(copy.name()) + " belongs to another user");
    }
  }

  private static AdminException createNotFound(String name) {
    return new AdminException(ErrorCode.NOT_FOUND, formatPinName(name) + " does not exist");
  }

  private static String formatPinName(String name) {
    return "durable subscription " + name;
  }
}

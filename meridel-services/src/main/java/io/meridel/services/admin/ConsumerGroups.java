package io.meridel.services.admin;

import static io.meridel.services.durable.DurablePins.formatPinName;

import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.runtime.Context;
import io.meridel.services.admin.DurableSubscriptions.Attachment;
import io.meridel.services.admin.DurableSubscriptions.Caller;
import io.meridel.services.admin.DurableSubscriptions.Request;
import io.meridel.services.consumer.ConsumerGroup;
import io.meridel.services.consumer.GroupEnvironment;
import io.meridel.services.consumer.GroupMember;
import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.DurableRange;
import io.meridel.wire.Feature;
import io.meridel.wire.Frontier;
import io.meridel.wire.PartitionCursor;
import io.meridel.wire.Partitioning;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.peer.ConsumerFrame;
import io.meridel.wire.peer.ConsumerFrame.GroupAnswer;
import io.meridel.wire.peer.ConsumerFrame.GroupKey;
import io.meridel.wire.peer.ConsumerFrame.GroupQuery;
import io.meridel.wire.peer.RoutedFrame.Endpoint;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Connects each {@link ConsumerGroup} to its durable subscription. This server's members together
 * are the one client of its copy, and acknowledge there what all partitions have passed.
 */
public final class ConsumerGroups {
  /** Counted in ticks, so that a pause of this server ends no membership. */
  private static final long MEMBER_TIMEOUT_TICKS =
      ClientProtocol.MEMBER_TIMEOUT_MILLIS * Context.MILLISECOND / Links.TICK_INTERVAL;

  private static final long COPY_UPDATE_INTERVAL_TICKS = 10;

  /** A member's client. {@link Attachment#onAttached} precedes its assignments. */
  public interface Listener extends Attachment, GroupMember.Listener {}

  /** One client's membership. Once it has ended, its methods have no effect. */
  public final class Membership {
    private final LocalGroup local;
    private final Listener listener;
    private @Nullable GroupMember member;
    private long renewedAtTick;
    private boolean hasOwnCursor;

    private Membership(LocalGroup local, Listener listener) {
      this.local = local;
      this.listener = listener;
    }

    /** Returns whether the membership still exists. */
    public boolean renew() {
      renewedAtTick = tickCount;
      return member != null;
    }

    /** Notes that the app reads after a cursor of its own, whose messages must not repeat. */
    public void markOwnCursor() {
      hasOwnCursor = true;
    }

    /** See {@link ConsumerGroup#acknowledge}. */
    public void acknowledge(
        List<PartitionCursor> entries, List<Integer> releasedPartitions, Runnable onStored) {
      if (member == null) {
        return;
      }
      if (entries.stream().allMatch(entry -> localCopies.canAcknowledge(entry.cursor()))) {
        local.getGroup().acknowledge(member, entries, releasedPartitions, onStored);
      } else {
        local.endMemberships(
            List.of(this),
            new AdminException(
                ErrorCode.INVALID_REQUEST,
                "an acknowledged cursor has messages that this server has not heard of"));
      }
    }

    public void leave() {
      local.removeMemberships(List.of(this));
    }
  }

  private final class LocalGroup implements Attachment {
    final String name;
    final List<Membership> memberships = new ArrayList<>();

    /** Null until the copy exists. */
    @Nullable ConsumerGroup group;

    boolean announcing;

    LocalGroup(String name) {
      this.name = name;
    }

    ConsumerGroup getGroup() {
      if (group == null) {
        DurableCopy copy = Objects.requireNonNull(parts.pins.findCopy(name));
        group = new ConsumerGroup(environment, createKey(copy), copy);
      }
      return group;
    }

    @Override
    public void onAttached(Frontier cursor, boolean afterGap) {
      ConsumerGroup opened = getGroup();
      opened.cursors.addSkipped(attachments.getResumption(name).skipped(), afterGap);
      activeGroups.add(this);
      if (!announcing) {
        announcing = true;
        parts.deletionWaits.addCreationWait(
            () -> localCopies.isPublished(name), opened::markAnnounced);
      }
      for (Membership membership : memberships) {
        if (membership.member == null) {
          membership.listener.onAttached(cursor, afterGap);
          membership.renewedAtTick = tickCount;
          membership.member = opened.addMember(membership.listener);
        }
      }
    }

    /** A conflict says that the copy went back to an earlier start, which a new join accepts. */
    @Override
    public void onEnded(AdminException cause) {
      endMemberships(
          List.copyOf(memberships),
          cause.getCode() == ErrorCode.CONFLICT
              ? new AdminException(
                  ErrorCode.UNAVAILABLE,
                  formatPinName(name) + " was created twice, and goes back to the earlier start")
              : cause);
    }

    @Override
    public boolean hasOwnCursor() {
      return memberships.stream().anyMatch(membership -> membership.hasOwnCursor);
    }

    void endMemberships(List<Membership> ended, AdminException cause) {
      // The removal can assign their partitions at once, so they are told first.
      ended.forEach(membership -> membership.listener.onEnded(cause));
      removeMemberships(ended);
    }

    void removeMemberships(List<Membership> removed) {
      if (!memberships.removeAll(removed)) {
        return;
      }
      List<GroupMember> members = new ArrayList<>();
      for (Membership membership : removed) {
        if (membership.member != null) {
          members.add(membership.member);
          membership.member = null;
        }
      }
      if (group != null && isCurrent()) {
        group.removeMembers(members);
      }
      if (memberships.isEmpty()) {
        attachments.detach(name, this);
      }
    }

    boolean isCurrent() {
      DurableCopy copy = parts.pins.findCopy(name);
      return copy != null
          && equals(groupsByName.get(name))
          && (group == null || group.cursors.belongsTo(copy));
    }
  }

  private final DurableParts parts;
  private final GroupEnvironment environment;
  private final Attachments attachments;
  private final LocalCopies localCopies;
  private final RequestChecks checks;
  private final CopyAttacher attacher;
  private final Map<String, LocalGroup> groupsByName = new LinkedHashMap<>();

  /** The groups that have members, or changes to pass on. */
  private final Set<LocalGroup> activeGroups = new LinkedHashSet<>();

  private long tickCount;

  ConsumerGroups(
      DurableParts parts,
      Attachments attachments,
      LocalCopies localCopies,
      RequestChecks checks,
      CopyAttacher attacher) {
    this.parts = parts;
    this.attachments = attachments;
    this.localCopies = localCopies;
    this.checks = checks;
    this.attacher = attacher;
    environment =
        new GroupEnvironment(
            parts.context,
            parts.streams,
            parts.journal,
            parts.syncQueue,
            parts.pins,
            parts.shared,
            parts.space,
            parts.peers.router(),
            parts.peers::isInView);
    localCopies.setRemovalListener(groupsByName::remove);
  }

  /**
   * Joins the group {@code name}, which is created if no server is known to have it.
   *
   * @param request has a {@link Partitioning#formatTerm partitioning} among its filters
   */
  public Membership join(String name, Caller caller, Request request, Listener listener) {
    if (!parts.context.isEnabled(Feature.CONSUMER_GROUPS)) {
      checks.checkReady(name);
      throw AdminException.createConflict(
          Feature.CONSUMER_GROUPS.describeRefusal(parts.context.getFeatureLevel()));
    }
    LocalGroup local = Objects.requireNonNullElseGet(findGroup(name), () -> new LocalGroup(name));
    DurableErrors.checkLimit(
        "members of a consumer group at one server",
        local.memberships.size() + 1,
        Partitioning.MAX_PARTITION_COUNT);
    Membership membership = new Membership(local, listener);
    attacher.attach(
        name,
        caller,
        request,
        local,
        () -> {
          groupsByName.put(name, local);
          local.memberships.add(membership);
        });
    return membership;
  }

  /** A server without a copy of the sender's subscription answers that it has no claims. */
  public void onFrame(Endpoint origin, ConsumerFrame frame) {
    GroupKey key = frame.group();
    DurableCopy copy = parts.pins.findCopy(key.name());
    boolean matches =
        copy != null
            && copy.owner().equals(key.identity().owner())
            && DurableSubscriptions.hashFilters(copy.filters()) == key.filtersHash()
            && parts.tombstones.findDeletion(key.name(), key.identity()).isEmpty();
    LocalGroup local = matches ? findGroup(key.name()) : null;
    if (local == null) {
      if (frame instanceof GroupQuery query) {
        environment.router().send(origin, createEmptyAnswer(query));
      }
      return;
    }
    activeGroups.add(local);
    // A generation that this server has not heard of may be the successor of its copy.
    boolean joinsCursors = localCopies.isKnown(key.name(), key.identity());
    switch (frame) {
      case GroupQuery query ->
          local
              .getGroup()
              .onQuery(
                  origin.server(),
                  query,
                  joinsCursors,
                  answer -> environment.router().send(origin, answer));
      case GroupAnswer answer -> local.getGroup().onAnswer(origin.server(), answer, joinsCursors);
    }
  }

  void tick() {
    tickCount++;
    for (LocalGroup local : List.copyOf(activeGroups)) {
      if (!local.isCurrent() || !tickGroup(local)) {
        activeGroups.remove(local);
      }
    }
  }

  List<JournalRecord.Event> listEvents() {
    return groupsByName.values().stream()
        .filter(local -> local.group != null && local.isCurrent())
        .<JournalRecord.Event>map(local -> local.getGroup().cursors.createEvent())
        .toList();
  }

  void replayEvent(JournalRecord.PartitionCursorsStored event) {
    LocalGroup local = findGroup(event.name());
    if (local != null) {
      local.getGroup().cursors.replayEvent(event);
      activeGroups.add(local);
    }
  }

  private boolean tickGroup(LocalGroup local) {
    local.endMemberships(
        local.memberships.stream()
            .filter(
                membership ->
                    membership.member != null
                        && tickCount - membership.renewedAtTick > MEMBER_TIMEOUT_TICKS)
            .toList(),
        new AdminException(
            ErrorCode.UNAVAILABLE,
            "the member was silent for "
                + ClientProtocol.MEMBER_TIMEOUT_MILLIS
                + " ms, and has lost its partitions"));
    ConsumerGroup group = local.getGroup();
    boolean active = group.tick();
    if (group.cursors.hasAdvanced() && tickCount % COPY_UPDATE_INTERVAL_TICKS == 0) {
      DurableRange common = group.cursors.takeCommonRange();
      DurableCopy copy = Objects.requireNonNull(parts.pins.findCopy(local.name));
      if (!parts.streams.implies(copy.cursor(), common.cursor())) {
        localCopies.storeAcknowledgement(copy, common);
      }
    }
    return active || group.cursors.hasAdvanced();
  }

  /** Returns null unless this server has a copy of {@code name} with partitions. */
  private @Nullable LocalGroup findGroup(String name) {
    DurableCopy copy = parts.pins.findCopy(name);
    if (copy == null || copy.findPartitioning().isEmpty()) {
      return null;
    }
    LocalGroup local = groupsByName.get(name);
    if (local == null || !local.isCurrent()) {
      local = new LocalGroup(name);
      groupsByName.put(name, local);
    }
    return local;
  }

  private static GroupKey createKey(DurableCopy copy) {
    return new GroupKey(
        copy.name(), copy.getIdentity(), DurableSubscriptions.hashFilters(copy.filters()));
  }

  private static GroupAnswer createEmptyAnswer(GroupQuery query) {
    return new GroupAnswer(
        query.group(), query.sequence(), 0, List.of(), false, ConsumerFrame.Cursors.EMPTY);
  }
}

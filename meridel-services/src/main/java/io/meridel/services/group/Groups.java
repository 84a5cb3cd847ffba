package io.meridel.services.group;

import io.meridel.protocol.journal.JoinPosition;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.sequencing.Publishing;
import io.meridel.protocol.service.ReplicatedStateMachine;
import io.meridel.protocol.view.CurrentView;
import io.meridel.wire.ControlRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Which apps have joined which group. Joins and leaves are control records, so they are in causal
 * order with messages, and an app is visible wherever its server is in the view.
 */
public final class Groups implements ReplicatedStateMachine {
  /** An app in a group, and the name of its server. */
  public record Member(String name, String server) {}

  /**
   * Each member gets the whole list after a change, so the lists for this server's members together
   * have this size at most. A group may take no more than it leaves free.
   */
  private static final long MAX_REPORT_BYTES = 64 << 20;

  /** The limit on the number of memberships bounds the lists up to this size. */
  private static final long SMALL_LIST_BYTES = 1 << 10;

  /** The bytes of a member in a report, and of its two records, apart from the names. */
  private static final int MEMBER_OVERHEAD_BYTES = 32;

  private static final int RECORD_OVERHEAD_BYTES = 128;

  private static final class LocalMember {
    final ControlRecord.JoinGroup join;
    final String user;
    final Consumer<List<Member>> listener;
    boolean published;
    boolean reported;

    LocalMember(ControlRecord.JoinGroup join, String user, Consumer<List<Member>> listener) {
      this.join = join;
      this.user = user;
      this.listener = listener;
    }

    long computeLogBytes() {
      return (long) RECORD_OVERHEAD_BYTES + join.group().length() + join.name().length();
    }
  }

  /** A group with members at this server. {@code listBytes} includes the unreported joins. */
  private static final class LocalGroup {
    List<Member> reported = List.of();
    long memberCount;
    long listBytes;
  }

  private final Context context;
  private final Roster roster;
  private final CurrentView view;
  private final JoinQuota quota;
  private final Map<Long, ControlRecord.JoinGroup> delivered = new LinkedHashMap<>();
  private final Map<Long, LocalMember> local = new LinkedHashMap<>();
  private final Map<Long, JoinPosition> positions = new LinkedHashMap<>();
  private final Map<String, LocalGroup> localGroups = new HashMap<>();

  /** The members that have left, until their leave is published. */
  private final Map<Long, LocalMember> departed = new HashMap<>();

  private final Set<Long> publishedLeaves = new HashSet<>();
  private final Set<String> changedGroups = new HashSet<>();
  private long reportedViewId;
  private long reportBytes;
  private boolean hasUnpublishedJoins;
  private boolean hasUnpublishedLeaves;

  public Groups(Context context, Roster roster, CurrentView view, JoinQuota quota) {
    this.context = context;
    this.roster = roster;
    this.view = view;
    this.quota = quota;
  }

  /**
   * Adds an app of this server. Running the result removes it.
   *
   * @throws JoinRefusedException if the quota of {@code user} or the reports have no space for it
   */
  public Runnable join(String group, String name, String user, Consumer<List<Member>> listener) {
    LocalGroup state = localGroups.getOrDefault(group, new LocalGroup());
    long listBytes = state.listBytes + MEMBER_OVERHEAD_BYTES + name.length();
    long ownReportBytes = (state.memberCount + 1) * listBytes;
    // Members of other servers can take the total past the limit, which must not close small
    // groups.
    if (listBytes > SMALL_LIST_BYTES
        && reportBytes - state.memberCount * state.listBytes + 2 * ownReportBytes
            > MAX_REPORT_BYTES) {
      throw new JoinRefusedException(
          "group %s has %d members at this server, and each gets a list of %d bytes; no more fit"
              .formatted(group, state.memberCount, state.listBytes));
    }
    long id = context.generateId();
    LocalMember member =
        new LocalMember(
            new ControlRecord.JoinGroup(id, context.getSelfId(), group, name), user, listener);
    quota.charge(user, member.computeLogBytes());
    localGroups.put(group, state);
    resize(state, state.memberCount + 1, listBytes);
    local.put(id, member);
    changedGroups.add(group);
    return () -> leave(id);
  }

  @Override
  public void applyRecord(ControlRecord record) {
    if (record instanceof ControlRecord.JoinGroup join) {
      delivered.put(join.membershipId(), join);
      changedGroups.add(join.group());
    } else if (record instanceof ControlRecord.LeaveGroup leave) {
      ControlRecord.JoinGroup join = delivered.remove(leave.membershipId());
      publishedLeaves.remove(leave.membershipId());
      positions.remove(leave.membershipId());
      if (join != null) {
        changedGroups.add(join.group());
      }
    }
  }

  /** Notes where a delivered join is in its stream. */
  public void addPosition(JoinPosition position) {
    if (delivered.containsKey(position.membershipId())) {
      positions.putIfAbsent(position.membershipId(), position);
    }
  }

  public List<JoinPosition> listPositions() {
    return List.copyOf(positions.values());
  }

  @Override
  public List<ControlRecord> listRecords() {
    return delivered.values().stream()
        .filter(join -> !roster.isRetired(join.server()))
        .map(ControlRecord.class::cast)
        .toList();
  }

  /**
   * Tells apps of changes, and publishes the differences between this server's apps and the log.
   * Only the second needs space in the log.
   */
  public void tick(Publishing publishing) {
    quota.tick();
    boolean viewChanged = reportedViewId != view.getId();
    reportedViewId = view.getId();
    if (viewChanged || !changedGroups.isEmpty()) {
      hasUnpublishedJoins = true;
      hasUnpublishedLeaves = true;
      reportChanges(viewChanged);
    }
    if (hasUnpublishedJoins && quota.canPublishJoin()) {
      hasUnpublishedJoins = false;
      publishJoins(publishing);
    }
    if (hasUnpublishedLeaves && quota.canPublishLeave()) {
      hasUnpublishedLeaves = false;
      publishLeaves(publishing);
    }
  }

  private void leave(long id) {
    LocalMember member = local.remove(id);
    if (member == null) {
      return;
    }
    if (member.published) {
      departed.put(id, member);
    } else {
      quota.release(member.user, member.computeLogBytes());
    }
    String group = member.join.group();
    LocalGroup state = Objects.requireNonNull(localGroups.get(group));
    resize(state, state.memberCount - 1, state.listBytes);
    if (state.memberCount == 0) {
      localGroups.remove(group);
    }
    changedGroups.add(group);
  }

  private void resize(LocalGroup group, long memberCount, long listBytes) {
    reportBytes += memberCount * listBytes - group.memberCount * group.listBytes;
    group.memberCount = memberCount;
    group.listBytes = listBytes;
  }

  private void publishJoins(Publishing publishing) {
    for (LocalMember member : local.values()) {
      if (!member.published) {
        member.published = true;
        publishing.publishControl(member.join, _ -> {});
      }
    }
  }

  private void publishLeaves(Publishing publishing) {
    delivered.forEach(
        (id, join) -> {
          if (join.server() == context.getSelfId()
              && !local.containsKey(id)
              && publishedLeaves.add(id)) {
            // A membership of an earlier process has no charge.
            LocalMember member = departed.remove(id);
            publishing.publishControl(
                new ControlRecord.LeaveGroup(id),
                token -> {
                  if (member != null) {
                    quota.releaseWhenStable(member.user, member.computeLogBytes(), token);
                  }
                });
          }
        });
  }

  private void reportChanges(boolean viewChanged) {
    Map<String, List<Member>> members = new HashMap<>();
    for (LocalMember member : local.values()) {
      if (viewChanged || changedGroups.contains(member.join.group())) {
        members
            .computeIfAbsent(member.join.group(), _ -> new ArrayList<>())
            .add(describe(member.join));
      }
    }
    changedGroups.clear();
    for (ControlRecord.JoinGroup join : delivered.values()) {
      List<Member> group = members.get(join.group());
      if (group != null && join.server() != context.getSelfId() && view.contains(join.server())) {
        group.add(describe(join));
      }
    }
    Set<String> updatedGroups = new HashSet<>();
    members.forEach(
        (group, list) -> {
          LocalGroup state = Objects.requireNonNull(localGroups.get(group));
          list.sort(Comparator.comparing(Member::name).thenComparing(Member::server));
          resize(
              state,
              state.memberCount,
              list.stream()
                  .mapToLong(other -> (long) MEMBER_OVERHEAD_BYTES + other.name().length())
                  .sum());
          if (!list.equals(state.reported)) {
            state.reported = List.copyOf(list);
            updatedGroups.add(group);
          }
        });
    for (LocalMember member : local.values()) {
      if (!member.reported || updatedGroups.contains(member.join.group())) {
        member.reported = true;
        member.listener.accept(
            Objects.requireNonNull(localGroups.get(member.join.group())).reported);
      }
    }
  }

  private Member describe(ControlRecord.JoinGroup join) {
    return new Member(join.name(), roster.getName(join.server()));
  }
}

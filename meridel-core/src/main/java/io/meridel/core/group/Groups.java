package io.meridel.core.group;

import io.meridel.core.journal.JoinPosition;
import io.meridel.core.roster.Roster;
import io.meridel.core.runtime.Context;
import io.meridel.core.sequencing.Publishing;
import io.meridel.core.view.CurrentView;
import io.meridel.wire.ControlRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Which apps have joined which group. Joins and leaves are control records, so they are in causal
 * order with messages, and an app is visible wherever its server is in the view.
 */
public final class Groups {
  /** An app in a group, and the name of its server. */
  public record Member(String name, String server) {}

  private static final class LocalMember {
    final ControlRecord.JoinGroup join;
    final Consumer<List<Member>> listener;
    @Nullable List<Member> reported;

    LocalMember(ControlRecord.JoinGroup join, Consumer<List<Member>> listener) {
      this.join = join;
      this.listener = listener;
    }
  }

  private final Context context;
  private final Roster roster;
  private final CurrentView view;
  private final Map<Long, ControlRecord.JoinGroup> delivered = new LinkedHashMap<>();
  private final Map<Long, LocalMember> local = new LinkedHashMap<>();
  private final Map<Long, JoinPosition> positions = new LinkedHashMap<>();
  private final Set<Long> publishedJoins = new HashSet<>();
  private final Set<Long> publishedLeaves = new HashSet<>();
  private final Set<String> changedGroups = new HashSet<>();
  private long reportedViewId;

  public Groups(Context context, Roster roster, CurrentView view) {
    this.context = context;
    this.roster = roster;
    this.view = view;
  }

  /** Adds an app of this server. Running the result removes it. */
  public Runnable join(String group, String name, Consumer<List<Member>> listener) {
    long id = context.generateId();
    local.put(
        id,
        new LocalMember(
            new ControlRecord.JoinGroup(id, context.getSelfId(), group, name), listener));
    changedGroups.add(group);
    return () -> {
      local.remove(id);
      changedGroups.add(group);
    };
  }

  /** Applies a delivered record. Records of other kinds have no effect. */
  public void apply(ControlRecord record) {
    if (record instanceof ControlRecord.JoinGroup join) {
      delivered.put(join.membershipId(), join);
      publishedJoins.remove(join.membershipId());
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

  /** Returns the records from which {@link #apply} restores the delivered memberships. */
  public List<ControlRecord> listMemberships() {
    return delivered.values().stream()
        .filter(join -> !roster.isRetired(join.server()))
        .map(ControlRecord.class::cast)
        .toList();
  }

  /**
   * Publishes the differences between this server's apps and the log, and tells apps of changes.
   */
  public void tick(Publishing publishing) {
    boolean viewChanged = reportedViewId != view.getId();
    if (changedGroups.isEmpty() && !viewChanged) {
      return;
    }
    reportedViewId = view.getId();
    Map<String, List<Member>> members = new HashMap<>();
    local.forEach(
        (id, member) -> {
          if (!delivered.containsKey(id) && publishedJoins.add(id)) {
            publishing.publishControl(member.join, token -> {});
          }
          if (viewChanged || changedGroups.contains(member.join.group())) {
            members
                .computeIfAbsent(member.join.group(), group -> new ArrayList<>())
                .add(describe(member.join));
          }
        });
    delivered.forEach(
        (id, join) -> {
          List<Member> group = members.get(join.group());
          if (join.server() != context.getSelfId()) {
            if (group != null && view.contains(join.server())) {
              group.add(describe(join));
            }
          } else if (!local.containsKey(id) && publishedLeaves.add(id)) {
            publishing.publishControl(new ControlRecord.LeaveGroup(id), token -> {});
          }
        });
    changedGroups.clear();
    members.replaceAll(
        (group, list) ->
            list.stream()
                .sorted(Comparator.comparing(Member::name).thenComparing(Member::server))
                .toList());
    for (LocalMember member : local.values()) {
      List<Member> current = members.get(member.join.group());
      if (current != null && !current.equals(member.reported)) {
        member.reported = current;
        member.listener.accept(current);
      }
    }
  }

  private Member describe(ControlRecord.JoinGroup join) {
    return new Member(join.name(), roster.getName(join.server()));
  }
}

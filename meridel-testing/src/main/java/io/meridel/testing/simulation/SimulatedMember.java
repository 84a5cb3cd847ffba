package io.meridel.testing.simulation;

import io.meridel.services.group.Groups;
import io.meridel.services.group.JoinRefusedException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An app in a group. It joins again after its server restarts or when it moves. */
public final class SimulatedMember {
  private final String group;
  private final String name;
  private SimulatedServer server;
  private @Nullable Membership membership;

  SimulatedMember(String group, String name, SimulatedServer server) {
    this.group = group;
    this.name = name;
    this.server = server;
  }

  public void moveTo(SimulatedServer target) {
    Membership ended = membership;
    if (ended != null) {
      ended.process.execute(() -> ended.leave.run());
      membership = null;
    }
    server = target;
    reconnect();
  }

  /** Returns the members that the current server last reported. */
  public List<Groups.Member> getVisibleMembers() {
    return membership == null ? List.of() : membership.members;
  }

  String getGroup() {
    return group;
  }

  Groups.Member getIdentity() {
    return new Groups.Member(name, server.getName());
  }

  void reconnect() {
    ServerProcess process = server.getProcess();
    if (process != null && (membership == null || !membership.process.isAlive())) {
      Membership joined = new Membership(process);
      membership = joined;
      process.execute(
          () -> {
            try {
              joined.leave =
                  process.getNode().joinGroup(group, name, "", members -> joined.members = members);
            } catch (JoinRefusedException _) {
              // The next reconnection joins again.
              membership = joined.equals(membership) ? null : membership;
            }
          });
    }
  }

  private static final class Membership {
    final ServerProcess process;
    Runnable leave = () -> {};
    List<Groups.Member> members = List.of();

    Membership(ServerProcess process) {
      this.process = process;
    }
  }
}

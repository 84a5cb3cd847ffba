package io.meridel.server.session;

import io.meridel.server.loop.NodeLoop;
import io.meridel.server.security.Permissions;
import io.meridel.services.group.Groups;
import io.meridel.services.group.JoinRefusedException;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.GroupMember;
import io.meridel.wire.message.Subjects;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Validates one connection's requests to join groups, and passes them to the node's thread. The
 * node's name for a member is the app's name, a separator and the user.
 */
record GroupRequests(NodeLoop loop, String user, Permissions permissions) {
  private static final int MAX_NAME_CHARACTERS = 255;

  /** No name contains it, and it sorts first, so members stay sorted by name. */
  private static final String USER_SEPARATOR = "\0";

  void checkRequest(ClientFrame.JoinGroup request) {
    String group = request.group();
    String name = request.name();
    SessionException.checkLimit("characters in a group", group.length(), MAX_NAME_CHARACTERS);
    SessionException.checkLimit("characters in a member name", name.length(), MAX_NAME_CHARACTERS);
    Subjects.encode(group);
    if (group.contains("/")) {
      throw new IllegalArgumentException("group \"" + group + "\" must be one subject level");
    }
    if (name.isEmpty() || name.chars().anyMatch(Character::isISOControl)) {
      throw new IllegalArgumentException(
          "a member name must not be empty or have a control character");
    }
    if (!permissions.canJoinGroup(group)) {
      throw new SessionException(ErrorCode.NOT_AUTHORIZED, "no permission to join group " + group);
    }
  }

  /**
   * Completes with the action that leaves, which must run on the node's thread. {@code listener}
   * runs on {@code executor}, and gets only the newest list if several wait.
   */
  CompletableFuture<Runnable> join(
      ClientFrame.JoinGroup request, Executor executor, Consumer<List<GroupMember>> listener) {
    AtomicReference<@Nullable List<Groups.Member>> newest = new AtomicReference<>();
    Runnable report =
        () ->
            listener.accept(
                Objects.requireNonNull(newest.getAndSet(null)).stream()
                    .map(GroupRequests::parseMember)
                    .toList());
    return loop.call(
        node -> {
          try {
            return node.joinGroup(
                request.group(),
                request.name() + USER_SEPARATOR + user,
                user,
                members -> {
                  if (newest.getAndSet(members) == null) {
                    executor.execute(report);
                  }
                });
          } catch (JoinRefusedException e) {
            throw new SessionException(ErrorCode.LIMIT_EXCEEDED, String.valueOf(e.getMessage()));
          }
        });
  }

  private static GroupMember parseMember(Groups.Member member) {
    String[] nameAndUser = member.name().split(USER_SEPARATOR, 2);
    return new GroupMember(nameAndUser[0], nameAndUser[1], member.server());
  }
}

package io.meridel.server.security;

import io.meridel.server.config.ByteSize;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an authenticated user may do.
 *
 * @param admin whether the user may change the cluster, and other users' subscriptions
 * @param publish the filters that cover the subjects to which the user may publish
 * @param subscribe the filters that cover the subjects that the user may receive
 * @param durable whether the user may create durable subscriptions, which take space in the log
 * @param durableLimitBytes the limit that each of them starts with, or 0
 */
public record Permissions(
    boolean admin,
    List<String> publish,
    List<String> subscribe,
    boolean durable,
    long durableLimitBytes) {
  public static final Permissions ALL = new Permissions(true, List.of("#"), List.of("#"));

  /** JSON omits empty lists. */
  public Permissions {
    publish = Objects.requireNonNullElse(publish, List.of());
    subscribe = Objects.requireNonNullElse(subscribe, List.of());
  }

  /**
   * Only an administrator or a user who may receive everything may create durable subscriptions.
   */
  public Permissions(boolean admin, List<String> publish, List<String> subscribe) {
    this(admin, publish, subscribe, admin || subscribe.contains("#"), 0);
  }

  /** Overrides the values that are not null. */
  public Permissions withDurable(@Nullable Boolean allowed, @Nullable ByteSize limit) {
    return new Permissions(
        admin,
        publish,
        subscribe,
        Objects.requireNonNullElse(allowed, durable),
        limit == null ? durableLimitBytes : limit.bytes());
  }

  /** Returns whether every subject is allowed, so that a caller need not decode subjects. */
  public boolean canPublishAll() {
    return publish.contains("#");
  }

  public boolean canPublish(String subject) {
    return isCovered(publish, subject);
  }

  /** Returns whether one permitted filter matches every subject that {@code filter} matches. */
  public boolean canSubscribe(String filter) {
    return isCovered(subscribe, filter);
  }

  /**
   * Returns whether some permitted filter can match a subject whose first level is {@code group}.
   */
  public boolean canJoinGroup(String group) {
    return Stream.concat(publish.stream(), subscribe.stream())
        .map(filter -> filter.split("/", -1)[0])
        .anyMatch(level -> level.equals(group) || level.equals("+") || level.equals("#"));
  }

  private static boolean isCovered(List<String> permitted, String requested) {
    String[] requestedLevels = requested.split("/", -1);
    return permitted.stream().anyMatch(filter -> covers(filter.split("/", -1), requestedLevels));
  }

  private static boolean covers(String[] permitted, String[] requested) {
    for (int index = 0; index < permitted.length; index++) {
      if (permitted[index].equals("#")) {
        return true;
      }
      if (index == requested.length
          || requested[index].equals("#")
          || !(permitted[index].equals("+") || permitted[index].equals(requested[index]))) {
        return false;
      }
    }
    return permitted.length == requested.length;
  }
}

package io.meridel.services.admin;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.sequencing.Publishing;
import io.meridel.services.admin.FeatureLevels.ServerStatus;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Raises the cluster to the highest feature level that any server has announced. It changes nothing
 * until all have announced that level and the command still polls. From its prepare record on, the
 * servers complete it without this operation.
 */
final class LevelFinalization extends Operation {
  /** How long the announcement of a server that has just been upgraded may take. */
  private static final long ANNOUNCEMENT_TIMEOUT_MICROS = 5 * Context.SECOND;

  private final FeatureLevels levels;
  private final BooleanSupplier isReady;

  /** The servers that have been in the view with an older build since the start. */
  private @Nullable Set<String> runningOutdated;

  private boolean prepared;

  LevelFinalization(
      Context context,
      Links links,
      Publishing publishing,
      FeatureLevels levels,
      BooleanSupplier isReady) {
    super(context, links.getRoster(), links, publishing);
    this.levels = levels;
    this.isReady = isReady;
  }

  @Override
  void advance() {
    if (!isReady.getAsBoolean() || !roster.contains(context.getSelfId())) {
      throw AdminException.createConflict(
          context.getSelf().name() + " is catching up or retired; use another server");
    }
    FeatureLevels.Status status = levels.createStatus();
    int level =
        status.servers().stream()
            .mapToInt(LevelFinalization::getSupportedLevel)
            .reduce(status.preparedLevel(), Math::max);
    if (status.featureLevel() >= level) {
      finish("the cluster has feature level " + level + ", the highest that its servers support");
    } else if (prepared || status.preparedLevel() >= level) {
      report(
          describeMissingAnswers(
              status.servers().stream().filter(server -> server.minimumLevel() < level).toList(),
              level));
    } else if (isPolled()) {
      prepareLevel(
          status.servers().stream().filter(server -> getSupportedLevel(server) < level).toList(),
          level);
    }
  }

  private void prepareLevel(List<ServerStatus> outdated, int level) {
    if (outdated.isEmpty()) {
      requireTwoCustodians(List.of());
      prepared = true;
      levels.publishPrepare(level);
      return;
    }
    Set<String> previous = runningOutdated;
    List<ServerStatus> running =
        outdated.stream()
            .filter(server -> server.inView() && server.supportedLevel() != null)
            .filter(server -> previous == null || previous.contains(server.id()))
            .toList();
    runningOutdated = running.stream().map(ServerStatus::id).collect(Collectors.toSet());
    if (!running.isEmpty() && context.getAge(startedAt) > ANNOUNCEMENT_TIMEOUT_MICROS) {
      throw AdminException.createConflict(
          "feature level %d needs an upgrade of %s; nothing has changed"
              .formatted(level, describeServers(running, level)));
    }
    report(
        "waiting for %s to run a release with feature level %d, or to be retired; nothing has changed yet"
            .formatted(describeServers(outdated, level), level));
  }

  private static String describeMissingAnswers(List<ServerStatus> servers, int level) {
    return servers.isEmpty()
        ? "waiting for the commit of feature level " + level
        : "waiting for %s to confirm feature level %d, or to be retired; the finalization continues if this command is interrupted"
            .formatted(describeServers(servers, level), level);
  }

  private static String describeServers(List<ServerStatus> servers, int level) {
    return servers.stream()
        .map(server -> describeServer(server, level))
        .collect(Collectors.joining(", "));
  }

  private static String describeServer(ServerStatus server, int level) {
    if (!server.inView()) {
      return server.id() + " (not in the view)";
    }
    return server.supportedLevel() == null || server.supportedLevel() >= level
        ? server.id()
        : "%s (meridel %s, level %d)"
            .formatted(server.id(), server.version(), server.supportedLevel());
  }

  private static int getSupportedLevel(ServerStatus server) {
    return Objects.requireNonNullElse(server.supportedLevel(), 0);
  }
}

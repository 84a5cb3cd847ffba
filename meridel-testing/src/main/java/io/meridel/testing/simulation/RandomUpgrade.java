package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;

import io.meridel.services.admin.FeatureLevels;
import io.meridel.wire.Release;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Upgrades, rollbacks and finalizations during the faults of a random run, and the promises of
 * feature levels. A cluster that starts with {@link #NEW} must reach its level without a command.
 */
final class RandomUpgrade {
  static final Release OLD = new Release("old", 1, 1);
  static final Release NEW = new Release("new", 1, 2);

  private static final long CHECK_INTERVAL_MICROS = 20 * MILLISECOND;
  private static final long SETTLE_TIMEOUT_MICROS = 60 * SECOND;

  private final Simulation simulation;
  private final Environment environment;
  private final List<SimulatedServer> founders;
  private final boolean upgrades;
  private final List<Runnable> stopActions = new ArrayList<>();
  private final Map<SimulatedServer, Integer> highestLevels = new HashMap<>();

  /** The servers that some server has believed unable to roll back. */
  private final Set<String> confirmedNames = new HashSet<>();

  private @Nullable SimulatedCommand finalization;
  private boolean founded;

  RandomUpgrade(Simulation simulation) {
    this.simulation = simulation;
    environment = simulation.getEnvironment();
    founders = simulation.getServers();
    upgrades = simulation.getSettings().release.equals(OLD);
  }

  void start() {
    simulation.getSettings().refusalListener = this::onRefusal;
    simulation.repeat(() -> CHECK_INTERVAL_MICROS, this::checkLevels);
    if (upgrades) {
      repeat(
          Settings.choose(environment.random(), 100, 400) * MILLISECOND, () -> installOnOne(NEW));
      repeat(Settings.choose(environment.random(), 1, 3, 8) * SECOND, () -> installOnOne(OLD));
      repeat(SECOND / 2, this::startFinalization);
    }
  }

  void stop() {
    stopActions.forEach(Runnable::run);
    simulation
        .getCounters()
        .add("finalizations during faults", upgrades && highestLevels.containsValue(2) ? 1 : 0);
  }

  /** Completes the upgrade. The faults and the roster changes must have ended. */
  void finish() {
    simulation.waitUntil(
        "every server has level 2",
        SETTLE_TIMEOUT_MICROS,
        () -> {
          if (upgrades) {
            installOnOne(NEW);
            startFinalization();
          }
          return simulation.getServers().stream()
              .allMatch(server -> server.getNode().getFeatureLevel() == 2);
        });
  }

  private void installOnOne(Release release) {
    List<SimulatedServer> others =
        simulation.getServers().stream()
            .filter(server -> !server.getRelease().equals(release))
            .toList();
    // Founders of two releases would start the cluster at the higher level.
    if (!others.isEmpty() && founded) {
      simulation.getCounters().increment("installations of the " + release.version() + " release");
      environment.drawElement(others).installRelease(release);
    }
  }

  private void startFinalization() {
    if (finalization == null || !finalization.isRunning()) {
      finalization =
          SimulatedCommand.finalizeUpgrade(
              simulation, environment.drawElement(simulation.getServers()));
    }
  }

  private void onRefusal(SimulatedServer server, String reason) {
    Environment.require(
        server.getRelease().equals(OLD) && finalization != null,
        () -> server + " is refused without a finalization: " + reason);
    simulation
        .getCounters()
        .increment(
            reason.startsWith("data directory")
                ? "old builds refused by their disk"
                : "old builds stopped by the cluster");
    server.installRelease(NEW);
    server.start();
  }

  private void checkLevels() {
    founded =
        founded
            || founders.stream()
                .allMatch(server -> server.isRunning() && server.getNode().isServing());
    for (SimulatedServer server : simulation.getServers()) {
      if (server.isRunning()) {
        FeatureLevels.Status status =
            server.getNode().getService(FeatureLevels.class).createStatus();
        int level = status.featureLevel();
        Environment.require(
            level == 1 || !upgrades || finalization != null,
            () -> server + " has level " + level + " without a finalization");
        if (server.getNode().isCatchUpPending()) {
          // A log that is still empty serves nobody, and may have lost its first record.
          highestLevels.remove(server);
        }
        Environment.require(
            highestLevels.merge(server, level, Math::max) == level || server.hasLostData(),
            () -> "the level of " + server + " has fallen to " + level);
        status.servers().stream()
            .filter(member -> member.minimumLevel() == 2)
            .forEach(member -> confirmedNames.add(member.id()));
      }
    }
    // An added server may be concurrent with the commit, and a replaced disk lacks its marker.
    for (SimulatedServer server : founders) {
      Environment.require(
          !(server.isRunning()
              && server.getRelease().equals(OLD)
              && server.getDiskReplacementCount() == 0
              && confirmedNames.contains(server.getName())),
          () -> server + " runs the old release after its confirmation of level 2");
    }
  }

  private void repeat(long meanIntervalMicros, Runnable action) {
    stopActions.add(
        simulation.repeat(
            () -> 1 + (long) (meanIntervalMicros * environment.random().nextExponential()),
            action));
  }
}

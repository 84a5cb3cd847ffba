package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;

import io.meridel.protocol.Rule;
import io.meridel.wire.message.Compression;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One seed: a drawn cluster, workload and fault mix, and then a quiet phase that must converge. */
public final class RandomRun {
  private static final long SMALL_BUDGET_BYTES = 2 << 20;

  /** A run with overload costs several others, so only these seeds of the basic mix have it. */
  private static final int OVERLOAD_SEED_INTERVAL = 4;

  /** What a run has besides the network and process faults. */
  public enum Mix {
    /** Every fourth seed is that of {@link #OVERLOAD}. Each seed must recover under traffic. */
    BASIC,
    /** The budgets are small, the traffic exceeds them, and disks go bad. */
    DISK_FAULTS,
    /** The disk faults, and {@link FillingSplits}. */
    FULL_LOGS,
    /** The disk faults, and then {@link SuccessiveWipes}. */
    WIPES,
    /** See {@link RandomOperations}. */
    OPERATIONS,
    /** Work takes CPU time, and there are {@link OverloadFaults}. */
    OVERLOAD,
    /** A {@link RandomUpgrade}, with the disk faults or the operations. */
    UPGRADE,
    /** See {@link OutboxWorkload}. */
    OUTBOX,
    /** See {@link ConsumerWorkload}. */
    CONSUMERS
  }

  private final long seed;
  private final Mix mix;
  private final Settings settings;
  private final Simulation simulation;
  private @Nullable RetainedOracle retainedOracle;

  public RandomRun(long seed, Set<Rule> disabledRules, Trace.Level traceLevel) {
    this(seed, disabledRules, traceLevel, Mix.BASIC);
  }

  public RandomRun(long seed, Set<Rule> disabledRules, Trace.Level traceLevel, Mix mix) {
    SplittableRandom random = new SplittableRandom(seed);
    this.seed = seed;
    this.mix = mix == Mix.BASIC && seed % OVERLOAD_SEED_INTERVAL == 0 ? Mix.OVERLOAD : mix;
    this.settings = drawSettings(random, mix == Mix.OUTBOX ? OutboxWorkload.MIN_SERVER_COUNT : 0);
    settings.changesRoster = mix == Mix.OPERATIONS || (mix == Mix.UPGRADE && random.nextBoolean());
    if (mix == Mix.UPGRADE) {
      settings.release = random.nextInt(8) == 0 ? RandomUpgrade.NEW : RandomUpgrade.OLD;
    }
    if ((mix == Mix.UPGRADE && !settings.changesRoster)
        || mix == Mix.DISK_FAULTS
        || mix == Mix.FULL_LOGS
        || mix == Mix.WIPES) {
      settings.limitBudget(SMALL_BUDGET_BYTES);
      settings.compression = Compression.NONE;
      settings.bytesPerSecond = Math.max(settings.bytesPerSecond, 2 * SMALL_BUDGET_BYTES);
    }
    if (this.mix == Mix.OVERLOAD) {
      settings.cpuModel = CpuModel.CALIBRATED.multiplyCosts(Settings.choose(random, 1, 2, 5));
      // A server has at least 32 MiB. With none, the subscribers' reads alone saturate a slow disk.
      if (settings.maxDiskLatencyMicros >= 20 * MILLISECOND) {
        settings.cacheBytes = 1 << 20;
      }
    }
    settings.disabledRules = disabledRules;
    settings.traceLevel = traceLevel;
    this.simulation = new Simulation(random.nextLong(), settings);
    CopyOracle.install(simulation);
  }

  /** Makes most small messages retained, and checks the state of random servers all along. */
  public RandomRun enableRetained() {
    retainedOracle = new RetainedOracle(simulation);
    retainedOracle.startRandomUse();
    return this;
  }

  /** Runs the seed. Returns what ended it early, or null if every check passed. */
  public @Nullable Throwable execute() {
    try {
      runPhases();
      return null;
    } catch (RuntimeException | AssertionError | StackOverflowError failure) {
      return failure;
    } finally {
      Counters counters = simulation.getCounters();
      counters.add("servers", simulation.getServers().size());
      counters.add("simulated ms", simulation.getNowMicros() / MILLISECOND);
      counters.add("events", simulation.getEnvironment().events().getScheduledCount());
      simulation
          .getNetwork()
          .getStatistics()
          .getTotalsByType()
          .forEach((type, totals) -> counters.add("frames " + type, totals.frameCount));
    }
  }

  public Simulation getSimulation() {
    return simulation;
  }

  public Settings getSettings() {
    return settings;
  }

  public String getReplayCommand() {
    return "bin/simulate --seed "
        + seed
        + (mix == Mix.BASIC ? "" : " --" + mix.name().toLowerCase(Locale.ROOT).replace('_', '-'))
        + (retainedOracle == null ? "" : " --retained")
        + settings.disabledRules.stream()
            .map(rule -> " --disable " + rule)
            .sorted()
            .collect(Collectors.joining());
  }

  private static Settings drawSettings(SplittableRandom random, int minServerCount) {
    while (true) {
      Settings drawn = Settings.draw(random);
      if (drawn.siteSizes.stream().mapToInt(Integer::intValue).sum() >= minServerCount) {
        return drawn;
      }
    }
  }

  private void runPhases() {
    if (mix == Mix.OUTBOX) {
      new OutboxWorkload(simulation).run();
      return;
    }
    Environment environment = simulation.getEnvironment();
    // Some runs have faults and traffic while the cluster is still forming.
    if (environment.drawChance(0.1)) {
      simulation.getServers().forEach(SimulatedServer::start);
    } else {
      simulation.startCluster();
    }
    RandomFaults faults = new RandomFaults(simulation);
    RandomWorkload workload = new RandomWorkload(simulation, faults);
    ConsumerWorkload consumers =
        mix == Mix.CONSUMERS ? ConsumerWorkload.startRandom(simulation, faults) : null;
    workload.start();
    faults.start();
    if (mix == Mix.OVERLOAD) {
      new OverloadFaults(simulation, faults).start();
    }
    RandomOperations operations = settings.changesRoster ? new RandomOperations(simulation) : null;
    RandomUpgrade upgrade = mix == Mix.UPGRADE ? new RandomUpgrade(simulation) : null;
    if (upgrade != null) {
      upgrade.start();
    }
    if (settings.trimsHistory) {
      DiskFaults diskFaults = new DiskFaults(simulation);
      diskFaults.start();
      if (mix == Mix.FULL_LOGS) {
        new FillingSplits(simulation).run();
      } else {
        simulation.runFor(environment.drawBetween(6 * SECOND, 14 * SECOND));
      }
      diskFaults.stop();
    } else if (operations != null) {
      operations.start();
      simulation.runFor(environment.drawBetween(4 * SECOND, 12 * SECOND));
      operations.stop();
    } else if (consumers != null) {
      simulation.runFor(environment.drawBetween(6 * SECOND, 14 * SECOND));
      consumers.stopFaults();
    } else {
      simulation.runFor(environment.drawBetween(2 * SECOND, 6 * SECOND));
    }
    if (upgrade != null) {
      upgrade.stop();
    }
    faults.stop();
    if (mix == Mix.BASIC || mix == Mix.OVERLOAD) {
      workload.stopFaults();
      new RecoveryCheck(simulation).run();
    }
    simulation.runFor(Settings.choose(environment.random(), 0L, SECOND));
    workload.stop();
    if (operations != null) {
      operations.finish();
    }
    if (upgrade != null) {
      upgrade.finish();
    }
    if (consumers != null) {
      consumers.waitForBacklog();
    }
    if (mix == Mix.WIPES) {
      new SuccessiveWipes(simulation).run();
    }
    simulation.getCounters().add("convergence ms", simulation.converge() / MILLISECOND);
    if (retainedOracle != null) {
      retainedOracle.checkFinalStates();
    }
    if (consumers != null) {
      consumers.finish();
    }
  }
}

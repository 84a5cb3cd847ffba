package io.meridel.testing.simulation;

import io.meridel.protocol.Rule;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The command behind {@code bin/simulate}. */
@Command(
    name = "bin/simulate",
    description = "Runs the protocol under simulated faults and checks its promises.",
    sortOptions = false)
public final class SimulateCommand implements Callable<Integer> {
  private static final Pattern SEED_RANGE = Pattern.compile("(\\d{1,18})\\.\\.(\\d{1,18})");
  private static final long PROGRESS_INTERVAL_SEEDS = 10_000;

  @Spec CommandSpec spec;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Run one seed and print every server's status.")
  @Nullable Long seed;

  @Option(
      names = "--trace",
      paramLabel = "LEVEL",
      arity = "0..1",
      fallbackValue = "clients",
      description = "With --seed, print events: faults, clients (the default) or frames.")
  Trace.Level traceLevel = Trace.Level.OFF;

  @Option(
      names = "--seeds",
      paramLabel = "A..B",
      description = "Run the seeds from A to B in parallel and print totals.")
  @Nullable String seeds;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Threads for --seeds (default: all cores).")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--max-failures",
      paramLabel = "N",
      description = "Stop after this many failed seeds (default: ${DEFAULT-VALUE}).")
  int maxFailures = 20;

  @Option(
      names = "--disable",
      paramLabel = "RULE",
      description = "Switch off a protocol rule: ${COMPLETION-CANDIDATES}.")
  Set<Rule> disabledRules = new HashSet<>();

  @Option(
      names = "--disk-faults",
      description = "Use small budgets and add wipes, old backups, damage and full disks.")
  boolean diskFaults;

  @Option(
      names = "--full-logs",
      description = "As --disk-faults, with splits in which the budgets of all sides fill.")
  boolean fullLogs;

  @Option(
      names = "--wipes",
      description = "As --disk-faults, followed by successive wipes of different servers.")
  boolean wipes;

  @Option(
      names = "--operations",
      description = "Add roster changes, drains, durable subscriptions and lost ranges.")
  boolean operations;

  @Option(
      names = "--overload",
      description =
          "Charge CPU time and add slow CPUs, floods and crowds in every seed, not every fourth.")
  boolean overload;

  @Option(
      names = "--outbox",
      description =
          "Publish through outboxes that crash, move and are restored, with two servers absent.")
  boolean outbox;

  @Option(
      names = "--upgrade",
      description = "Upgrade, roll back and finalize, with the disk faults or the operations.")
  boolean upgrade;

  @Option(
      names = "--consumers",
      description = "Add a consumer group whose members are killed, hang and move.")
  boolean consumers;

  @Option(names = "--retained", description = "Publish retained messages, and check the state.")
  boolean retained;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean help;

  private final Counters totals = new Counters();

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new SimulateCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    if (Collections.frequency(
            List.of(diskFaults, fullLogs, wipes, operations, overload, outbox, upgrade, consumers),
            true)
        > 1) {
      throw new ParameterException(
          spec.commandLine(),
          "Give at most one of --disk-faults, --wipes, --full-logs, --operations, --overload, --outbox, --upgrade and --consumers.");
    }
    if (retained && (operations || upgrade || outbox || consumers)) {
      throw new ParameterException(
          spec.commandLine(),
          "--retained excludes --operations and --upgrade, which declare messages lost, and --outbox and --consumers, which choose their own subjects.");
    }
    if (seed != null && seeds == null) {
      return runOneSeed(seed);
    }
    Matcher range = SEED_RANGE.matcher(seed == null && seeds != null ? seeds : "");
    if (!range.matches() || Long.parseLong(range.group(1)) > Long.parseLong(range.group(2))) {
      throw new ParameterException(
          spec.commandLine(), "Give either --seed N or --seeds A..B with 0 <= A <= B.");
    }
    if (threadCount < 1 || maxFailures < 1 || traceLevel != Trace.Level.OFF) {
      throw new ParameterException(
          spec.commandLine(),
          "--threads and --max-failures must be at least 1, and --trace needs --seed.");
    }
    return runSeedRange(Long.parseLong(range.group(1)), Long.parseLong(range.group(2)));
  }

  private RandomRun.Mix selectMix() {
    if (consumers) {
      return RandomRun.Mix.CONSUMERS;
    }
    if (upgrade) {
      return RandomRun.Mix.UPGRADE;
    }
    if (outbox) {
      return RandomRun.Mix.OUTBOX;
    }
    if (overload) {
      return RandomRun.Mix.OVERLOAD;
    }
    if (wipes) {
      return RandomRun.Mix.WIPES;
    }
    if (fullLogs) {
      return RandomRun.Mix.FULL_LOGS;
    }
    return diskFaults
        ? RandomRun.Mix.DISK_FAULTS
        : operations ? RandomRun.Mix.OPERATIONS : RandomRun.Mix.BASIC;
  }

  private RandomRun createRun(long number) {
    RandomRun run = new RandomRun(number, disabledRules, traceLevel, selectMix());
    return retained ? run.enableRetained() : run;
  }

  private int runOneSeed(long number) {
    RandomRun run = createRun(number);
    System.out.println(run.getSettings());
    Throwable failure = run.execute();
    if (failure != null) {
      failure.printStackTrace(System.out);
    }
    System.out.println(run.getSimulation().formatStatuses());
    System.out.println(
        failure == null
            ? "passed: " + run.getSimulation().getCounters().toSortedMap()
            : formatFailure(run, failure));
    return failure == null ? 0 : 1;
  }

  private int runSeedRange(long first, long last) throws InterruptedException, ExecutionException {
    AtomicLong nextSeed = new AtomicLong(first);
    Callable<Long> worker =
        () -> {
          for (long next = nextSeed.getAndIncrement();
              next <= last && !hasFailureLimit();
              next = nextSeed.getAndIncrement()) {
            RandomRun run = createRun(next);
            recordResult(run, run.execute());
          }
          return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        };
    long startNanos = System.nanoTime();
    long cpuNanos = 0;
    try (ExecutorService pool = Executors.newFixedThreadPool(threadCount)) {
      for (Future<Long> result : pool.invokeAll(Collections.nCopies(threadCount, worker))) {
        cpuNanos += result.get();
      }
    }
    totals
        .toSortedMap()
        .forEach((name, total) -> System.out.printf(Locale.ROOT, "%,15d  %s%n", total, name));
    System.out.printf(
        Locale.ROOT,
        "%d seeds, %d failed, in %.1f s; %.1f ms of CPU for each seed%n",
        totals.get("seeds"),
        totals.get("seeds failed"),
        (System.nanoTime() - startNanos) / 1e9,
        cpuNanos / 1e6 / totals.get("seeds"));
    return totals.get("seeds failed") == 0 ? 0 : 1;
  }

  private synchronized boolean hasFailureLimit() {
    return totals.get("seeds failed") >= maxFailures;
  }

  private synchronized void recordResult(RandomRun run, @Nullable Throwable failure) {
    totals.addAll(run.getSimulation().getCounters());
    totals.increment("seeds");
    if (failure != null) {
      totals.increment("seeds failed");
      System.out.println(formatFailure(run, failure));
    }
    if (totals.get("seeds") % PROGRESS_INTERVAL_SEEDS == 0) {
      System.err.println(
          totals.get("seeds") + " seeds done, " + totals.get("seeds failed") + " failed");
    }
  }

  private static String formatFailure(RandomRun run, Throwable failure) {
    StackTraceElement[] stack = failure.getStackTrace();
    return String.format(
        Locale.ROOT,
        "FAILED %s   # sites %s, at %.3f s: %s",
        run.getReplayCommand(),
        run.getSettings().siteSizes,
        run.getSimulation().getNowMicros() / 1e6,
        failure instanceof AssertionError
            ? failure.getMessage()
            : failure + (stack.length == 0 ? "" : " at " + stack[0]));
  }
}

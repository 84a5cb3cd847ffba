package io.meridel.loadgen.hosts;

import io.meridel.client.ClientOptions;
import io.meridel.client.SubscriptionOptions;
import io.meridel.command.CommandException;
import io.meridel.command.CredentialsOption;
import io.meridel.command.Units;
import io.meridel.loadgen.MeridelDriver;
import io.meridel.loadgen.WorkloadOptions;
import io.meridel.loadgen.breakdown.HostSampler;
import io.meridel.loadgen.breakdown.Sample;
import io.meridel.loadgen.load.AgentRecord;
import io.meridel.loadgen.load.LoadPlan;
import io.meridel.loadgen.workload.RateStep;
import io.meridel.server.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code meridel hosts record}. */
@Command(
    name = "record",
    description = {
      "Publish and subscribe at this host's servers, and write a record of what happened.",
      "Run it on every host with the same arguments apart from --host. After a crash, run it again: it continues from its last checkpoint."
    })
final class RecordCommand implements Callable<Integer> {
  private static final Pattern SPLIT_SYNTAX = Pattern.compile("([^-:]+)-([^-:]+):(.+)");

  private static final Pattern STEP_SYNTAX = Pattern.compile("([^-:]+)-([^-:]+):([0-9]{1,10})");

  /** Covers the subscription's round trip and the differences between the hosts' clocks. */
  private static final int MIN_SECONDS_TO_SKIP_HISTORY = 2;

  @Spec CommandSpec command;
  @Mixin HostOptions hostOptions;
  @Mixin WorkloadOptions workloadOptions;
  @Mixin CredentialsOption credentials;

  @Option(
      names = "--output-dir",
      required = true,
      paramLabel = "DIR",
      description = "Directory for HOST.record.json and HOST.samples.jsonl.")
  Path outputDirectory;

  @Option(
      names = "--start",
      required = true,
      paramLabel = "SECONDS",
      description = "Start of the run in Unix time, as from date +%%s.")
  long startEpochSecond;

  @Option(
      names = "--rate",
      required = true,
      paramLabel = "N",
      description = "Messages a second from all hosts together.")
  long rate;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "Measured time. Default: 60s.")
  Duration duration = Duration.ofSeconds(60);

  @Option(
      names = "--warmup",
      paramLabel = "DURATION",
      description = "Checked but unmeasured time before it. Default: 10s.")
  Duration warmup = Duration.ofSeconds(10);

  @Option(
      names = "--drain-timeout",
      paramLabel = "DURATION",
      description =
          "The record ends after the run, once nothing has arrived for this long. Default: 20s.")
  Duration drainTimeout = Duration.ofSeconds(20);

  @Option(
      names = "--connect-timeout",
      paramLabel = "DURATION",
      description = "Wait for this host's servers. Default: 5m.")
  Duration connectTimeout = Duration.ofMinutes(5);

  @Option(
      names = "--publishers",
      paramLabel = "N",
      description = "Publishers at each server. Default: ${DEFAULT-VALUE}.")
  int publishersPerServer = 1;

  @Option(
      names = "--max-starts",
      paramLabel = "N",
      description = "How often a host's recorder may start. Default: ${DEFAULT-VALUE}.")
  int maxStartCount = 4;

  @Option(
      names = "--split",
      paramLabel = "FROM-TO:LIST[/LIST...]",
      description =
          "A planned partition, such as 30s-90s:site1,site2, timed from --start. Messages across it count as held. Repeatable.")
  List<String> splits = new ArrayList<>();

  @Option(
      names = "--step",
      paramLabel = "FROM-TO:RATE",
      description =
          "Another rate for a period after the warm-up, such as 60s-90s:300000, timed from --start. Repeatable, in order.")
  List<String> rateSteps = new ArrayList<>();

  @Option(
      names = "--views",
      description = "This host's subscribers ask for views, so they wait during view changes.")
  boolean withViews;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    ClusterConfig config = ClusterConfig.read(hostOptions.configFile);
    List<Integer> serverIndexes = hostOptions.findServerIndexes(config);
    LoadPlan plan = createPlan(config);
    Path file = outputDirectory.resolve(hostOptions.host + HostRecord.FILE_SUFFIX);
    long secondsUntilStart = startEpochSecond - Instant.now().getEpochSecond();
    if (secondsUntilStart > LoadPlan.MAX_SECONDS
        || (secondsUntilStart < -plan.computeEndSecond() && !Files.exists(file))) {
      throw new CommandException(
          "--start "
              + startEpochSecond
              + " is "
              + secondsUntilStart
              + " s from now; expected a run that has not ended and starts within a day");
    }
    Files.createDirectories(outputDirectory);
    HostRecord.forceFile(outputDirectory.toAbsolutePath().resolve(".."));
    List<AgentRecord> agents =
        serverIndexes.stream().map(index -> AgentRecord.createInitial(plan.seed(), index)).toList();
    try (MeridelDriver driver =
            new MeridelDriver(
                plan.servers(),
                this::createClientOptions,
                MeridelDriver.Mode.FAULT_TOLERANT,
                this::createSubscriptionOptions);
        HostSampler sampler =
            new HostSampler(
                plan,
                startEpochSecond,
                driver,
                outputDirectory.resolve(hostOptions.host + Sample.FILE_SUFFIX))) {
      HostRecorder.recordRun(
          new HostRecord(plan, startEpochSecond, false, 0, agents),
          driver,
          file,
          () -> sampler.startSampling(serverIndexes));
    }
    return 0;
  }

  private ClientOptions createClientOptions(List<String> addresses) {
    ClientOptions options = new ClientOptions(addresses).setConnectTimeout(connectTimeout);
    if (!rateSteps.isEmpty()) {
      options.setOverloadTimeout(MeridelDriver.RATE_STEP_OVERLOAD_TIMEOUT);
    }
    return credentials.applyTo(options);
  }

  /**
   * Parses {@code FROM-TO:LIST/LIST...}, in which each name must be one of {@code servers} or a
   * site.
   */
  static LoadPlan.Split parseSplit(String text, List<LoadPlan.Server> servers) {
    Matcher matcher = SPLIT_SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw new CommandException("--split '" + text + "' must look like 30s-90s:site1,site2/site3");
    }
    int startSecond =
        WorkloadOptions.convertToSeconds("--split", Units.parseDuration(matcher.group(1)));
    int endSecond =
        WorkloadOptions.convertToSeconds("--split", Units.parseDuration(matcher.group(2)));
    if (endSecond <= startSecond) {
      throw new CommandException("--split '" + text + "' must end after it starts");
    }
    List<List<String>> sides =
        Stream.of(matcher.group(3).split("/", -1))
            .map(side -> List.of(side.split(",", -1)))
            .toList();
    sides.forEach(side -> LoadPlan.requireKnownNames(servers, side));
    return new LoadPlan.Split(startSecond, endSecond, sides);
  }

  /** Skips the history of earlier runs, unless a message of this run may already be delivered. */
  private SubscriptionOptions createSubscriptionOptions() {
    SubscriptionOptions options =
        new SubscriptionOptions().startAtEarliest().setWithViews(withViews);
    long secondsUntilStart = startEpochSecond - Instant.now().getEpochSecond();
    if (secondsUntilStart > MIN_SECONDS_TO_SKIP_HISTORY) {
      return options.startAtLatest();
    }
    command
        .commandLine()
        .getErr()
        .println(
            "subscribing with "
                + secondsUntilStart
                + " s left until --start: without a checkpoint, earlier runs are read first and add to latency");
    return options;
  }

  private LoadPlan createPlan(ClusterConfig config) {
    List<LoadPlan.Server> servers =
        config.sites().stream()
            .flatMap(
                site ->
                    site.servers().stream()
                        .map(
                            server ->
                                new LoadPlan.Server(
                                    server.id(), site.name(), server.client().toString())))
            .toList();
    return new LoadPlan(
            workloadOptions.getSeedOr(startEpochSecond),
            workloadOptions.createWorkload(),
            rate,
            WorkloadOptions.convertToSeconds("--warmup", warmup),
            WorkloadOptions.convertToSeconds("--duration", duration),
            WorkloadOptions.convertToSeconds("--drain-timeout", drainTimeout),
            servers,
            publishersPerServer,
            false,
            maxStartCount,
            splits.stream().map(text -> parseSplit(text, servers)).toList())
        .withRateSteps(rateSteps.stream().map(this::parseRateStep).toList());
  }

  private RateStep parseRateStep(String text) {
    Matcher matcher = STEP_SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw new CommandException("--step '" + text + "' must look like 60s-90s:300000");
    }
    return new RateStep(
        WorkloadOptions.convertToSeconds("--step", Units.parseDuration(matcher.group(1))),
        WorkloadOptions.convertToSeconds("--step", Units.parseDuration(matcher.group(2))),
        Double.parseDouble(matcher.group(3)) / rate);
  }
}

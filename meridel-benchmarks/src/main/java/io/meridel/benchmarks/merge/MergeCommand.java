package io.meridel.benchmarks.merge;

import com.sun.management.OperatingSystemMXBean;
import io.meridel.benchmarks.Cleanup;
import io.meridel.benchmarks.CommonOptions;
import io.meridel.benchmarks.RunningCluster;
import io.meridel.command.CommandException;
import io.meridel.command.Units;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.proxy.LinkSettings;
import io.meridel.loadgen.WorkloadOptions;
import io.meridel.loadgen.load.LoadPlan;
import io.meridel.loadgen.workload.Workload;
import io.meridel.server.config.ByteSize;
import io.meridel.server.config.Settings;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * {@code bin/benchmark merge}. Exits with 1 if a promise was violated, the sides did not converge,
 * or the generator fell behind its schedule.
 */
@Command(
    name = "merge",
    description = "Split a cluster, build a backlog on each side, and heal it under live traffic.")
public final class MergeCommand implements Callable<Integer> {
  static final int RAILWAY_STREAM_COUNT = 28;

  /** With the messages that exceed it, a batch has about 60 of the default sizes. */
  static final int RAILWAY_BATCH_KIB = 112;

  private static final int DRAIN_SECONDS = 60;
  private static final int MAX_MESSAGES_PER_STREAM = 1_000_000_000;
  private static final int MAX_BATCH_KIB = 512;

  /** The values of {@code --railway} for the options that the command line does not set. */
  private static final Map<String, Object> RAILWAY_DEFAULTS =
      Map.ofEntries(
          Map.entry("--messages", 40_000_000L),
          Map.entry("--payload", Workload.PayloadKind.JSON),
          Map.entry("--rtt", Duration.ofMillis(80)),
          Map.entry("--streams", RAILWAY_STREAM_COUNT),
          Map.entry("--batch-kib", RAILWAY_BATCH_KIB),
          Map.entry("--custody-chunk", ByteSize.parse("64MiB")),
          Map.entry("--one-way", true),
          Map.entry("--sources-per-site", 4),
          Map.entry("--filtered-subscribers", 32),
          Map.entry("--full-subscribers", 0),
          Map.entry("--dir", Path.of("/dev/shm")));

  private static final long RAILWAY_HEAP_BYTES = 8L << 30;
  private static final String RAILWAY_LOG_BUDGET = "4GiB";

  @Spec CommandSpec command;
  @Mixin CommonOptions common;
  @Mixin WorkloadOptions workloadOptions;

  @Option(
      names = "--railway",
      description =
          "Default to the merge after a long split of a railway's servers: see docs/merges.md.")
  boolean isRailway;

  @Option(names = "--tls", description = "Use TLS on all connections.")
  boolean usesTls;

  @Option(
      names = "--custody-chunk",
      paramLabel = "SIZE",
      description =
          "Give each part of this size of a stream to only two servers. Default: all have all.")
  ByteSize custodyChunk = new ByteSize(0);

  @Option(
      names = "--generate",
      description =
          "With --custody-chunk, the custodians generate each batch when it is fetched, so the"
              + " backlog takes no space. The receivers are unchanged.")
  boolean isGenerated;

  @Option(
      names = "--filtered-subscribers",
      paramLabel = "N",
      description =
          "Subscribers at each receiving server that each match 1 in 10,000 messages of the"
              + " backlog. Default: ${DEFAULT-VALUE}.")
  int filteredSubscriberCount;

  @Option(
      names = "--full-subscribers",
      paramLabel = "N",
      description = "Receiving servers with a subscriber to everything. Default: all.")
  int fullSubscriberCount = Integer.MAX_VALUE;

  @Option(
      names = "--sources-per-site",
      paramLabel = "N",
      description = "Servers in each site of the first side. Default: --servers-per-site.")
  @Nullable Integer sourcesPerSite;

  @Option(
      names = "--messages",
      paramLabel = "N",
      description = "Backlog of each side. Default: ${DEFAULT-VALUE}.")
  long messagesPerSide = 200_000;

  @Option(
      names = "--producers",
      paramLabel = "N",
      description = "Producers of each backlog. Default: ${DEFAULT-VALUE}.")
  int producerCount = 10_000;

  @Option(
      names = "--streams",
      paramLabel = "N",
      description = "Streams of each backlog. Default: ${DEFAULT-VALUE}.")
  int streamCount = 7;

  @Option(
      names = "--batch-kib",
      paramLabel = "N",
      description = "Size of a backlog's batches before compression. Default: ${DEFAULT-VALUE}.")
  int batchKib = 500;

  @Option(names = "--one-way", description = "Give only the first side a backlog.")
  boolean oneWay;

  @Option(
      names = "--source-set",
      paramLabel = "KEY=VALUE",
      description =
          "A setting of only the servers that have a backlog, such as logBudget. Repeatable.")
  Map<String, String> sourceSettings = new LinkedHashMap<>();

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Live messages a second, in all. Default: ${DEFAULT-VALUE}.")
  long liveRate = 5_000;

  @Option(names = "--sites", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int siteCount = 2;

  @Option(
      names = "--servers-per-site",
      paramLabel = "N",
      description = "Default: ${DEFAULT-VALUE}.")
  int serversPerSite = 2;

  @Option(
      names = "--first-side",
      paramLabel = "N",
      description = "Sites on the first side. Default: half.")
  @Nullable Integer firstSideSiteCount;

  @Option(
      names = "--rtt",
      paramLabel = "DURATION",
      description = "Round trip between sites. Default: 0.")
  Duration rtt = Duration.ZERO;

  @Option(
      names = "--bandwidth",
      paramLabel = "RATE",
      description = "Cap for each pair of sites, such as 200Mbit. Default: none.")
  String bandwidth = "0";

  @Option(
      names = "--link",
      paramLabel = "SITE:SITE=RATE",
      description = "Another cap for one pair of sites. Repeatable.")
  Map<String, String> linkBandwidths = new LinkedHashMap<>();

  @Option(
      names = "--slow-member",
      paramLabel = "SERVER",
      description = "Suspend this server for 80 of every 100 ms after the heal.")
  @Nullable String slowMember;

  @Option(
      names = "--slow-subscriber",
      paramLabel = "SERVER=N",
      description = "Add a subscriber that takes N messages a second at this server. Repeatable.")
  Map<String, Integer> slowSubscriberRates = new LinkedHashMap<>();

  @Option(
      names = "--without-clients",
      paramLabel = "SERVER",
      description =
          "With --one-way, connect no clients to this receiving server, which leaves their cores"
              + " to the others. Repeatable.")
  List<String> serversWithoutClients = new ArrayList<>();

  @Option(
      names = "--receiver-cores",
      paramLabel = "N",
      description =
          "Give each server of the second side N cores of its own. Default: all processes share"
              + " all cores.")
  int receiverCoreCount;

  @Option(
      names = "--flap",
      description = "After the heal, keep the links up for only 3 of every 5 s.")
  boolean flapping;

  @Option(
      names = "--publishers",
      paramLabel = "N",
      description = "Live publishers at each server. Default: ${DEFAULT-VALUE}.")
  int publishersPerServer = 2;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "Longest live phase. Default: 30m.")
  Duration timeout = Duration.ofMinutes(30);

  @Option(
      names = "--timeline",
      paramLabel = "FILE",
      description = "Write p99 and backlog for each second as CSV.")
  @Nullable Path timelineFile;

  @Option(names = "--plot", paramLabel = "FILE", description = "Write them as an SVG plot.")
  @Nullable Path plotFile;

  @Override
  public Integer call() throws Exception {
    if (isRailway) {
      applyRailwayDefaults();
    }
    MergeScenario scenario = createScenario();
    Workload workload = workloadOptions.createWorkload();
    int liveSeconds = WorkloadOptions.convertToSeconds("--timeout", timeout);
    ClusterSpec spec =
        new ClusterSpec(
            siteCount,
            serversPerSite,
            LinkSettings.UNIMPAIRED.withRtt(rtt).withBandwidth(Units.parseBandwidth(bandwidth)),
            true,
            new HashMap<>(common.settings),
            common.jvmOptions,
            Map.of(),
            usesTls,
            scenario.firstSide().stream()
                .collect(Collectors.toMap(site -> site, _ -> getSourcesPerSite())),
            true);
    Path directory = common.createRunDirectory();
    MergeResult result;
    try (var _ = new Cleanup(() -> Cleanup.deleteDirectory(directory));
        RunningCluster cluster = new RunningCluster(directory.resolve("cluster"), spec)) {
      LoadPlan plan =
          new LoadPlan(
              workloadOptions.chooseSeed(),
              workload,
              liveRate,
              MergeRun.WARMUP_SECONDS,
              liveSeconds,
              DRAIN_SECONDS,
              selectServersWithClients(cluster.listServers(), scenario),
              publishersPerServer,
              false,
              1,
              scenario.createSplits(MergeRun.WARMUP_SECONDS + liveSeconds));
      result = new MergeRun(cluster, plan, scenario, command.commandLine().getErr()).runMerge();
    }
    common.writeJson(Map.of("scenario", scenario, "workload", workload, "result", result));
    if (timelineFile != null) {
      result.timeline().writeCsv(timelineFile);
    }
    if (plotFile != null) {
      Files.writeString(plotFile, TimelinePlot.drawPlot(result.timeline(), MergeRun.HEAL_SECOND));
    }
    command.commandLine().getOut().println(result.formatText());
    return result.hasConverged() && result.live().violationCount() == 0 && result.isOnSchedule()
        ? 0
        : 1;
  }

  private void applyRailwayDefaults() {
    RAILWAY_DEFAULTS.forEach(
        (name, value) -> {
          if (!command.commandLine().getParseResult().hasMatchedOption(name)) {
            command.findOption(name).setValue(value);
          }
        });
    common.settings.putIfAbsent("logBudget", RAILWAY_LOG_BUDGET);
    // Each server gets the JVM that bin/meridel starts on a host with 8 cores and 32 GiB.
    long machineBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    List<String> options =
        new ArrayList<>(
            List.of(
                "-XX:ActiveProcessorCount=" + Settings.DEFAULTS.cores(),
                "-Xmx" + (Math.min(RAILWAY_HEAP_BYTES, machineBytes / 15) >> 20) + "m",
                "-XX:MaxDirectMemorySize=1t",
                "-XX:+UseTransparentHugePages",
                "-XX:TieredStopAtLevel=4"));
    if (common.jvmOptions.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
      options.add("-XX:+UseG1GC");
    }
    common.jvmOptions.addAll(0, options);
  }

  private int getSourcesPerSite() {
    return Objects.requireNonNullElse(sourcesPerSite, serversPerSite);
  }

  private List<LoadPlan.Server> selectServersWithClients(
      List<LoadPlan.Server> servers, MergeScenario scenario) {
    List<LoadPlan.Server> selected =
        servers.stream()
            .filter(
                server ->
                    !(oneWay
                        && !scenario.isOnFirstSide(server.site())
                        && serversWithoutClients.contains(server.id())))
            .toList();
    if (selected.size() + serversWithoutClients.size() != servers.size()
        || selected.stream().map(LoadPlan.Server::site).distinct().count() < siteCount) {
      throw new CommandException(
          "--without-clients "
              + serversWithoutClients
              + " needs --one-way, and must name distinct servers of the second side but not a"
              + " whole site");
    }
    return selected;
  }

  private MergeScenario createScenario() {
    int firstCount = Objects.requireNonNullElse(firstSideSiteCount, siteCount / 2);
    if (firstCount < 1
        || firstCount >= siteCount
        || Math.min(serversPerSite, getSourcesPerSite()) < 2
        || messagesPerSide < 1) {
      throw new CommandException(
          "--sites %d, --first-side %d, --servers-per-site %d, --sources-per-site %d and --messages %d must give each side a site, each site 2 servers, and a backlog"
              .formatted(
                  siteCount, firstCount, serversPerSite, getSourcesPerSite(), messagesPerSide));
    }
    if (streamCount < 1
        || streamCount > Math.min(producerCount, Backlog.MAX_STREAM_COUNT)
        || batchKib < 1
        || batchKib > MAX_BATCH_KIB) {
      throw new CommandException(
          "--streams %d must be in 1..%d and at most --producers %d, and --batch-kib %d in 1..%d"
              .formatted(
                  streamCount, Backlog.MAX_STREAM_COUNT, producerCount, batchKib, MAX_BATCH_KIB));
    }
    if (fullSubscriberCount < 0
        || filteredSubscriberCount < 0
        || filteredSubscriberCount > BatchBodies.KEY_COUNT) {
      throw new CommandException(
          "--full-subscribers %d must not be negative, and --filtered-subscribers %d must be in 0..%d"
              .formatted(fullSubscriberCount, filteredSubscriberCount, BatchBodies.KEY_COUNT));
    }
    if (isGenerated && (custodyChunk.bytes() == 0 || !oneWay)) {
      throw new CommandException("--generate needs --custody-chunk and --one-way, as in --railway");
    }
    if (messagesPerSide / streamCount > MAX_MESSAGES_PER_STREAM) {
      throw new CommandException(
          "--messages %d must be at most %d for each of --streams %d"
              .formatted(messagesPerSide, MAX_MESSAGES_PER_STREAM, streamCount));
    }
    List<String> sites =
        IntStream.rangeClosed(1, siteCount).mapToObj(number -> "site" + number).toList();
    Map<String, String> unusedLinks = new HashMap<>(linkBandwidths);
    List<MergeScenario.Link> links = new ArrayList<>();
    for (int index = 0; index < siteCount; index++) {
      String first = sites.get(index);
      for (String second : sites.subList(index + 1, siteCount)) {
        String cap =
            Objects.requireNonNullElse(unusedLinks.remove(first + ":" + second), bandwidth);
        links.add(new MergeScenario.Link(first, second, Units.parseBandwidth(cap)));
      }
    }
    if (!unusedLinks.isEmpty()) {
      throw new CommandException(
          "--link "
              + unusedLinks.keySet()
              + " must each name two of "
              + sites
              + ", the lower first");
    }
    if (slowSubscriberRates.values().stream().anyMatch(rate -> rate < 1)) {
      throw new CommandException(
          "--slow-subscriber " + slowSubscriberRates + " needs positive rates");
    }
    return new MergeScenario(
        sites.subList(0, firstCount),
        sites.subList(firstCount, siteCount),
        new MergeScenario.BacklogShape(
            messagesPerSide,
            producerCount,
            streamCount,
            batchKib << 10,
            custodyChunk.bytes(),
            isGenerated),
        new MergeScenario.Subscribers(fullSubscriberCount, filteredSubscriberCount),
        oneWay,
        Map.copyOf(sourceSettings),
        rtt.toMillis(),
        links,
        slowMember,
        slowSubscriberRates,
        flapping,
        receiverCoreCount);
  }
}

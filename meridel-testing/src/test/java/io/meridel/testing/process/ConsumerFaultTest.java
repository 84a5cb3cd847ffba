package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.keepFaultFor;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.meridel.client.MeridelClient;
import io.meridel.client.PublishOutcome;
import io.meridel.devcluster.JavaCommands;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.examples.TrackUsage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * Two groups, of {@code meridel subscribe} and of the track-usage example, have members at both
 * sites while members and servers fail. The example's database is reachable from both sides of a
 * split. {@code -Dmeridel.rounds=N} adds random faults, and {@code -Dmeridel.seed=N} varies them.
 */
class ConsumerFaultTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int PARTITION_COUNT = 16;
  private static final int ROUND_COUNT = Integer.getInteger("meridel.rounds", 0);
  private static final List<String> SITES = List.of("site1", "site2");

  private enum Fault {
    SPLIT_SITES,
    KILL_MEMBERS,
    STOP_MEMBERS,
    KILL_SERVER,
    PAUSE_SERVER
  }

  /** {@code output} is null for the example. */
  private record Member(String site, Process process, Path output) {}

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();
  @TempDir Path directory;
  private final SplittableRandom random = new SplittableRandom(Long.getLong("meridel.seed", 1));
  private final ScheduledExecutorService publishers = Executors.newSingleThreadScheduledExecutor();
  private final List<Member> members = new ArrayList<>();
  private final List<Path> outputs = new ArrayList<>();
  private final ConcurrentLinkedQueue<CompletableFuture<PublishOutcome>> outcomes =
      new ConcurrentLinkedQueue<>();

  /** By "KEY SITE". Each payload has these and the site's next number for the key. */
  private final Map<String, Integer> countsBySeries = new ConcurrentHashMap<>();

  private LocalCluster cluster;

  @AfterEach
  void stopMembers() {
    publishers.shutdownNow();
    members.forEach(member -> member.process().destroyForcibly().onExit().join());
  }

  @Test
  void eachMessageIsProcessedInOrderAndCommittedOnce() throws Exception {
    cluster = harness.start(2, ROUND_COUNT == 0 ? 2 : 3);
    for (int index = 0; index < (ROUND_COUNT == 0 ? 2 : 4); index++) {
      startMember(SITES.get(index % 2), false);
      startMember(SITES.get(index % 2), true);
    }
    SITES.forEach(this::startPublisher);
    waitUntil("each partition has one owner", this::isSettled);

    injectFault(Fault.SPLIT_SITES);
    injectFault(Fault.KILL_MEMBERS);
    for (int round = 0; round < ROUND_COUNT; round++) {
      injectFault(Fault.values()[random.nextInt(Fault.values().length)]);
    }

    publishers.shutdown();
    assertThat(publishers.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
    assertThat(outcomes).allMatch(outcome -> outcome.join() instanceof PublishOutcome.Stored);
    waitUntil("each message is printed", () -> collectPayloads().size() == outcomes.size());
    waitUntil("each partition has one owner", this::isSettled);
    checkOrderOfAssignments();
    waitUntil(
        "each message is counted",
        () -> readUsage().values().stream().mapToInt(count -> count).sum() >= outcomes.size());
    keepFaultFor(Duration.ofSeconds(ROUND_COUNT == 0 ? 0 : 5));
    Map<String, Integer> expected = new HashMap<>();
    countsBySeries.forEach(
        (series, count) -> expected.merge(series.split(" ", -1)[0], count, Integer::sum));
    assertThat(readUsage()).isEqualTo(expected);
    assertThat(members).allMatch(member -> member.process().isAlive());
    System.out.println(outcomes.size() + " messages, " + countLines("message") + " printed");
  }

  private void injectFault(Fault fault) throws IOException {
    String site = SITES.get(random.nextInt(2));
    String server = site + "-" + random.nextInt(1, 3);
    List<Member> victims =
        members.stream().filter(member -> member.site().equals(site)).limit(2).toList();
    switch (fault) {
      case SPLIT_SITES -> {
        cluster.changeNetwork(network -> network.cut("site1", "site2"));
        SITES.forEach(
            side -> waitUntil(side + " has every partition", () -> hasOneOwnerEach(List.of(side))));
        keepFaultFor(Duration.ofSeconds(1));
        long contestedCount = countLines("assigned", "contested");
        cluster.changeNetwork(NetworkFaults::healAll);
        waitUntil(
            "the owners learn of each other",
            () -> countLines("assigned", "contested") >= contestedCount + PARTITION_COUNT);
      }
      case KILL_MEMBERS -> {
        victims.forEach(member -> member.process().destroyForcibly().onExit().join());
        members.removeAll(victims);
        waitUntil("the others have every partition", () -> hasOneOwnerEach(SITES));
        for (Member victim : victims) {
          startMember(site, victim.output() == null);
        }
      }
      case STOP_MEMBERS -> {
        victims.forEach(member -> sendSignal("-STOP", member));
        keepFaultFor(Duration.ofMillis(random.nextInt(500, 6000)));
        victims.forEach(member -> sendSignal("-CONT", member));
      }
      case KILL_SERVER -> {
        cluster.killServers(server);
        keepFaultFor(Duration.ofMillis(random.nextInt(500, 4000)));
        cluster.startServers(server);
        cluster.waitForView(harness.getAllSites(), ProcessCluster.TIMEOUT);
      }
      case PAUSE_SERVER -> {
        cluster.pauseServers(server);
        keepFaultFor(Duration.ofMillis(random.nextInt(500, 5000)));
        cluster.resumeServers(server);
      }
    }
    waitUntil("each partition has one owner after " + fault, this::isSettled);
  }

  private void sendSignal(String signal, Member member) {
    Commands.runCommand(directory, "sh", "-c", "kill " + signal + " " + member.process().pid());
  }

  private void startPublisher(String site) {
    MeridelClient client = harness.connectClient(harness.createClientOptions(site));
    SplittableRandom keys = random.split();
    Runnable publish =
        () -> {
          int key = keys.nextInt(1 + keys.nextInt(60));
          String series = key + " " + site;
          String payload = series + " " + countsBySeries.merge(series, 1, Integer::sum);
          outcomes.add(client.publish("track/" + key + "/hold", payload.getBytes(UTF_8)));
        };
    var _ = publishers.scheduleWithFixedDelay(publish, 0, 20, TimeUnit.MILLISECONDS);
  }

  private void startMember(String site, boolean isExample) throws IOException {
    String servers =
        cluster.getTopology().resolveServers(site).stream()
            .map(server -> cluster.describeServer(server).client())
            .collect(Collectors.joining(","));
    Path output = isExample ? null : Files.createTempFile(directory, "member", ".jsonl");
    List<String> command =
        isExample
            ? JavaCommands.createCommand(
                Commands.SHORT_RUN_JVM_OPTIONS,
                TrackUsage.class,
                List.of(servers, getDatabaseUrl()))
            : Commands.createMeridelCommand(
                "subscribe",
                "--server=" + servers,
                "--connect-timeout=60s",
                "--jsonl",
                "--durable=dispatch",
                "--partitions=" + PARTITION_COUNT,
                "--key-level=2");
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectOutput(isExample ? Redirect.DISCARD : Redirect.to(output.toFile()))
            .redirectError(Redirect.appendTo(Path.of("target/consumer-members.log").toFile()));
    members.add(new Member(site, builder.start(), output));
    if (!isExample) {
      outputs.add(output);
    }
  }

  private boolean isSettled() {
    return hasOneOwnerEach(SITES)
        && members.stream()
            .allMatch(member -> member.output() == null || !listOwned(member).isEmpty());
  }

  private boolean hasOneOwnerEach(List<String> sites) {
    List<Integer> owned =
        members.stream()
            .filter(member -> member.output() != null && sites.contains(member.site()))
            .flatMap(member -> listOwned(member).stream())
            .toList();
    return owned.size() == PARTITION_COUNT && Set.copyOf(owned).size() == PARTITION_COUNT;
  }

  private static Set<Integer> listOwned(Member member) {
    Set<Integer> owned = new HashSet<>();
    for (JsonNode line : readLines(member.output())) {
      switch (line.path("type").asText()) {
        case "assigned" -> owned.add(line.path("partition").asInt());
        case "revoked" -> owned.remove(line.path("partition").asInt());
        default -> assertThat(owned).contains(line.path("partition").asInt());
      }
    }
    return owned;
  }

  /** In one assignment, each site's messages of a key are consecutive. */
  private void checkOrderOfAssignments() {
    for (Path output : outputs) {
      Map<String, Integer> lastNumbers = new HashMap<>();
      for (JsonNode line : readLines(output)) {
        if (line.has("payload")) {
          String[] fields = line.path("payload").asText().split(" ", -1);
          int number = Integer.parseInt(fields[2]);
          Integer last = lastNumbers.put(line.path("epoch") + " " + fields[0] + fields[1], number);
          assertThat(last == null || last == number - 1).as("%s after %s", line, last).isTrue();
        }
      }
    }
  }

  private Set<String> collectPayloads() {
    return outputs.stream()
        .flatMap(output -> readLines(output).stream())
        .filter(line -> line.has("payload"))
        .map(line -> line.path("payload").asText())
        .collect(Collectors.toSet());
  }

  private long countLines(String type, String... flags) {
    return outputs.stream()
        .flatMap(output -> readLines(output).stream())
        .filter(line -> line.path("type").asText().equals(type))
        .filter(line -> List.of(flags).stream().allMatch(flag -> line.path(flag).asBoolean()))
        .count();
  }

  /** Leaves out a last line that is not complete. */
  private static List<JsonNode> readLines(Path output) {
    try {
      String text = Files.readString(output);
      return JSON.readerFor(JsonNode.class)
          .<JsonNode>readValues(text.substring(0, text.lastIndexOf('\n') + 1))
          .readAll();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Map<String, Integer> readUsage() {
    Map<String, Integer> countsByTrack = new HashMap<>();
    try (Connection database = DriverManager.getConnection(getDatabaseUrl());
        Statement statement = database.createStatement();
        ResultSet rows = statement.executeQuery("SELECT track, messages FROM usage")) {
      while (rows.next()) {
        countsByTrack.put(rows.getString(1), rows.getInt(2));
      }
    } catch (SQLException e) {
      throw new IllegalStateException("cannot read the example's database", e);
    }
    return countsByTrack;
  }

  private String getDatabaseUrl() {
    return "jdbc:sqlite:" + directory.resolve("usage.db") + "?busy_timeout=60000&synchronous=OFF";
  }
}

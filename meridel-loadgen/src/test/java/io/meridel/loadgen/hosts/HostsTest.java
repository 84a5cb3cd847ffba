package io.meridel.loadgen.hosts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.meridel.command.CommandException;
import io.meridel.command.CommandLines;
import io.meridel.command.Polling;
import io.meridel.loadgen.FakeCluster;
import io.meridel.loadgen.breakdown.HostTimes;
import io.meridel.loadgen.load.AgentRecord;
import io.meridel.loadgen.load.LoadPlan;
import io.meridel.server.config.ClusterConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class HostsTest {
  @TempDir Path directory;

  private final StringWriter output = new StringWriter();

  @Test
  void hostListReadsFilesAsEditorsSaveThem() {
    assertThat(HostList.parseHosts("\uFEFFa # first\r\n\r\n b\r\nc\r\n::1 north\r\n", 2))
        .isEqualTo(
            Map.of("site1", List.of("a", "b"), "site2", List.of("c"), "north", List.of("::1")));
    assertThat(HostList.parseHosts("[fd00::1] north", 1))
        .isEqualTo(Map.of("north", List.of("fd00::1")));
    assertThatThrownBy(() -> HostList.parseHosts("[fd00::1]:22", 1)).hasMessageContaining("port");
    assertThatThrownBy(() -> HostList.parseHosts("a\nb:22", 1)).hasMessageContaining("line 2");
    assertThatThrownBy(() -> HostList.parseHosts("a\na", 1)).hasMessageContaining("repeats a");
    assertThatThrownBy(() -> HostList.parseHosts("ADDRESS SITE\na north", 1))
        .hasMessageContaining("line 1 of the host list is the header");
    assertThatThrownBy(() -> HostList.parseHosts("hostname\na", 1)).hasMessageContaining("header");
  }

  @Test
  void mutatedHostListsAndSplitsFailOnlyWithAMessage() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 2000; round++) {
      try {
        assertThat(HostList.parseHosts(mutateText("a north\nb\n", random), 1)).isNotEmpty();
        LoadPlan.Split split =
            RecordCommand.parseSplit(mutateText("10s-20s:a/b-1", random), FakeCluster.SERVERS);
        assertThat(split.endSecond()).isGreaterThan(split.startSecond());
      } catch (CommandException
          | IllegalArgumentException
          | CommandLine.TypeConversionException e) {
        assertThat(e.getMessage()).isNotBlank();
      }
    }
  }

  @Test
  void configPlacesSeveralServersOnEachHost() throws IOException {
    Path hosts = Files.writeString(directory.resolve("hosts"), "127.0.0.1\n127.0.0.2\n");
    Path file = directory.resolve("cluster.json");
    assertThat(
            runCommand(
                "config",
                "--hosts=" + hosts,
                "--output=" + file,
                "--data-dir=" + directory,
                "--sites=2",
                "--servers-per-host=2"))
        .isZero();
    assertThat(
            ClusterConfig.read(file).getServers().stream()
                .map(server -> server.id() + " " + server.client()))
        .containsExactly(
            "site1-1 127.0.0.1:7401",
            "site1-2 127.0.0.1:7404",
            "site2-1 127.0.0.2:7401",
            "site2-2 127.0.0.2:7404");
  }

  @Test
  void recorderContinuesFromItsCheckpointAndTheVerdictNeedsEveryHost() throws Exception {
    LoadPlan plan = FakeCluster.createPlan(6, false, List.of());
    FakeCluster cluster = new FakeCluster(List::of, _ -> false);
    long start = Instant.now().getEpochSecond() + 1;
    Path secondFile = directory.resolve("1" + HostRecord.FILE_SUFFIX);
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      Future<?> first = threads.submit(() -> recordHost(plan, start, 0, cluster));
      try (ExecutorService interruptedExecutor = Executors.newSingleThreadExecutor()) {
        var _ = interruptedExecutor.submit(() -> recordHost(plan, start, 1, cluster));
        assertThat(Polling.waitUntil(Duration.ofMinutes(1), () -> hasCursor(secondFile))).isTrue();
        interruptedExecutor.shutdownNow();
      }
      first.get();
    }
    assertThat(runCommand("verdict", directory.toString())).isEqualTo(1);
    assertThat(output.toString()).contains("is a checkpoint");
    assertThat(runCommand("verdict", directory.resolve("0" + HostRecord.FILE_SUFFIX).toString()))
        .isEqualTo(1);
    assertThat(output.toString()).contains("have no record: [b-1]");
    runCommand("verdict", "--lost=b-1", directory.resolve("0" + HostRecord.FILE_SUFFIX).toString());
    assertThat(output.toString()).contains("0 violations", "excluded [b-1]");

    recordHost(plan, start, 1, cluster);
    output.getBuffer().setLength(0);
    runCommand("verdict", "--json", directory.toString());
    JsonNode verdict = new ObjectMapper().readTree(output.toString());
    assertThat(verdict.get("violations")).isEmpty();
    assertThat(verdict.get("servers"))
        .allMatch(server -> server.get("deliveredCount").asInt() == cluster.getLogSize());
    assertThat(HostRecord.read(secondFile).agents().getFirst().startIndex()).isEqualTo(1);
  }

  @Test
  void stolenShareIsThePeakOfAWindow() {
    StealMeter meter = new StealMeter(2, 0.1);
    assertThat(meter.addSample(HostTimes.parse("cpu  100 0 0 100 0 0 0 900 50 0"))).isEqualTo(0.1);
    assertThat(meter.addSample(HostTimes.parse("cpu  100 0 0 100 0 0 0 1000 50 0"))).isEqualTo(0.1);
    assertThat(meter.addSample(HostTimes.parse("cpu  150 0 0 150 0 0 0 1000 99 0"))).isEqualTo(0.5);
    assertThat(meter.addSample(HostTimes.parse("cpu  200 0 0 200 0 0 0 1000 99 0"))).isEqualTo(0.5);
  }

  private Path recordHost(LoadPlan plan, long start, int serverIndex, FakeCluster cluster)
      throws Exception {
    Path file = directory.resolve(serverIndex + HostRecord.FILE_SUFFIX);
    HostRecorder.recordRun(
        new HostRecord(
            plan, start, false, 0, List.of(AgentRecord.createInitial(plan.seed(), serverIndex))),
        cluster,
        file,
        () -> {});
    return file;
  }

  private static boolean hasCursor(Path file) {
    return Files.exists(file)
        && HostRecord.read(file).agents().getFirst().received().cursor() != null;
  }

  private int runCommand(String... arguments) {
    PrintWriter writer = new PrintWriter(output, true);
    return CommandLines.createCommandLine(new HostsCommand())
        .setOut(writer)
        .setErr(writer)
        .execute(arguments);
  }

  private static String mutateText(String text, SplittableRandom random) {
    int index = random.nextInt(text.length());
    return text.substring(0, index)
        + (char) random.nextInt(128)
        + text.substring(index + random.nextInt(2));
  }
}

package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.client.SubscriptionOptions;
import io.meridel.command.Polling;
import io.meridel.devcluster.LocalCluster;
import io.meridel.server.disk.DirectoryReader;
import io.meridel.storage.BatchLocation;
import io.meridel.storage.LogInspector;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The app of a durable subscription is offline for more than a log budget of messages. Two real
 * servers keep its backlog. Two further ones trim it, and a single further one refuses sends.
 */
@Tag("long")
class DurableBacklogTest {
  /** The name that {@link BulkLoad} gives to its first reader. */
  private static final String DURABLE_NAME = "bulk-0";

  private static final String FIRST_HOLDER = "site1-3";
  private static final long BACKLOG_BYTES = 88 << 20;
  private static final int PAYLOAD_BYTES = 16 << 10;

  /** The messages before the damaged one. The scrub needs minutes to pass their segments. */
  private static final int INTACT_COUNT = 1500;

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();
  @TempDir Path faultDirectory;
  private LocalCluster cluster;
  private Operator operator;
  private BulkLoad load;
  private String secondHolder;
  private Token intactCursor;
  private List<String> otherServers;

  private void createSubscription(int serverCount) throws IOException {
    Commands.compilePreloadLibrary(faultDirectory, "failing_reads");
    cluster =
        harness.start(
            RetentionTest.createSpec(1, serverCount)
                .withEnvironment(
                    Map.of(
                        "LD_PRELOAD", faultDirectory.resolve("failing_reads.so").toString(),
                        "FAILING_READS_DIRECTORY", faultDirectory.toString())));
    operator = new Operator(cluster);
    subscribe(new SubscriptionOptions().setDurableName(DURABLE_NAME)).close();
    waitUntil("there are two copies", () -> listCopyFields("server").size() == 2);
    List<String> holders = listCopyFields("server");
    secondHolder = holders.get(1 - holders.indexOf(FIRST_HOLDER));
    otherServers = new ArrayList<>(cluster.getTopology().getServers());
    otherServers.removeAll(holders);
    load = new BulkLoad(harness, otherServers.subList(0, 1), PAYLOAD_BYTES);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void fullServerThatRestartsServesTheWholeBacklog(int serverCount) throws IOException {
    createSubscription(serverCount);
    fillHolders();
    ProcessCluster.terminateServer(cluster, FIRST_HOLDER);
    cluster.startServers(FIRST_HOLDER);

    load.addReader(FIRST_HOLDER, true);

    load.checkHistory();
    RetentionTest.waitUntilStable(cluster, load.getStoredCount());
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void limitEndsTheCopiesOnFullServers(int serverCount) throws IOException {
    createSubscription(serverCount);
    load = new BulkLoad(harness, otherServers.subList(0, 1), 2048);
    fillHolders();

    operator.run(FIRST_HOLDER, "subscriptions set-limit " + DURABLE_NAME + " 8MiB");
    for (int second = 0; second < 30; second++) {
      publishBytes(50 * 2048);
      Polling.sleep(Duration.ofSeconds(1));
    }

    assertThat(listCopyFields("limitExceeded")).containsOnly("true");
    RetentionTest.waitUntilStable(cluster, load.getStoredCount());
    new BulkLoad(harness, List.of(FIRST_HOLDER), 2048).publishBytes(1);
  }

  @Test
  void readErrorsDiscardNothingOfTheLastIntactCopy() throws IOException {
    createSubscription(4);
    publishStableBacklog();
    restartWithDamageAt(secondHolder);
    Path faultFile =
        Files.createFile(
            faultDirectory.resolve(Long.toString(cluster.describeServer(FIRST_HOLDER).pid())));

    RecordingSubscriber reader = subscribe(new SubscriptionOptions().startAfter(intactCursor));
    waitUntil("the search for another copy ends", reader.error::isDone);
    Files.delete(faultFile);
    operator.waitForStatus(
        FIRST_HOLDER, "no damage remains", status -> status.at("/log/damaged").isEmpty());

    load.addReader(FIRST_HOLDER, true);

    load.checkHistory();
  }

  /**
   * No subscriber reads during the fault, and the other copy is gone, so only the scrub meets it.
   */
  @Test
  void failedReadOfTheScrubDiscardsNothingOfTheOnlyCopy() throws IOException {
    createSubscription(4);
    publishStableBacklog();
    operator.run(FIRST_HOLDER, "roster retire " + secondHolder);
    cluster.killServers(secondHolder);
    Path faultFile =
        Files.createFile(
            faultDirectory.resolve(Long.toString(cluster.describeServer(FIRST_HOLDER).pid())));

    operator.waitForStatus(
        FIRST_HOLDER, "a read has failed", status -> !status.at("/log/damaged").isEmpty());
    Files.delete(faultFile);
    // The search for another copy takes 10 s.
    Polling.sleep(Duration.ofSeconds(25));

    load.addReader(FIRST_HOLDER, true);
    load.checkHistory();
  }

  @Test
  void corruptBatchInTheBacklogEndsOtherReadersWithItsName() throws IOException {
    createSubscription(4);
    publishStableBacklog();
    restartWithDamageAt(FIRST_HOLDER, secondHolder);

    RecordingSubscriber reader = subscribe(new SubscriptionOptions().startAtEarliest());

    assertThat(reader.awaitError(ErrorCode.INTERNAL_ERROR)).hasMessageFindingMatch("[0-9a-f]{16}:");
  }

  @Test
  void auditRepairsTheOtherCopyBeforeADiskIsReplaced() throws IOException {
    createSubscription(4);
    publishStableBacklog();
    restartWithDamageAt(secondHolder);

    assertThat(operator.run(FIRST_HOLDER, "log audit")).contains("may be replaced");
    cluster.killServers(FIRST_HOLDER);

    load.addReader(secondHolder, true);
    load.checkHistory();
  }

  /** Beside two full servers, a single one has no second copy and may refuse sends. */
  private void publishBytes(long byteCount) {
    if (otherServers.size() > 1) {
      load.publishBytes(byteCount);
    } else {
      assertThat(load.publishUntilRefused(byteCount)).isSubsetOf("budget_full");
    }
  }

  private void fillHolders() {
    publishBytes(BACKLOG_BYTES);
    operator.waitForStatus(
        FIRST_HOLDER + "," + secondHolder,
        "the log is full and behind",
        status ->
            status.at("/log/pinnedBytes").asLong() > RetentionTest.BUDGET_BYTES * 3 / 4
                && !status.path("acceptingSends").asBoolean());
    if (otherServers.size() > 1) {
      cluster.waitForView(String.join(",", otherServers), ProcessCluster.TIMEOUT);
    }
  }

  private void publishStableBacklog() {
    List.of(FIRST_HOLDER, secondHolder)
        .forEach(holder -> operator.run(holder, "log set-budget 256MiB"));
    load.publishBytes((long) INTACT_COUNT * PAYLOAD_BYTES);
    load.waitUntilStable(0);
    intactCursor = load.getToken(0);

    load.publishBytes(BACKLOG_BYTES);
    load.waitUntilStable(0);
  }

  /** The restart empties the caches. No other server may still have the damaged batch. */
  private void restartWithDamageAt(String... servers) throws IOException {
    cluster.killServers("site1");
    otherServers.forEach(server -> assertThat(findDamageOffsets(server)).isEmpty());
    for (String server : servers) {
      Map<Path, Integer> offsetsBySegment = findDamageOffsets(server);
      assertThat(offsetsBySegment).isNotEmpty();
      for (Map.Entry<Path, Integer> entry : offsetsBySegment.entrySet()) {
        byte[] content = Files.readAllBytes(entry.getKey());
        content[entry.getValue()] ^= 1;
        Files.write(entry.getKey(), content);
      }
    }
    cluster.startServers("site1");
    cluster.waitForView("site1", ProcessCluster.TIMEOUT);
  }

  /** Returns an offset in each copy of the batch that follows the intact messages. */
  private Map<Path, Integer> findDamageOffsets(String server) {
    Path dataDirectory = Path.of(cluster.describeServer(server).dataDir());
    Map<Path, Integer> offsetsBySegment = new HashMap<>();
    LogInspector.inspect(
        new DirectoryReader(dataDirectory),
        new LogInspector.Visitor() {
          private Path segment;

          @Override
          public void onSegment(String fileName, long sizeBytes) {
            segment = dataDirectory.resolve(fileName);
          }

          @Override
          public void onBatch(BatchLocation location, BatchHeader header) {
            if (header.runs().stream().anyMatch(run -> run.firstSequence() == INTACT_COUNT + 1)) {
              offsetsBySegment.put(segment, (int) location.offset() + location.length() - 1);
            }
          }

          @Override
          public void onDamage(String description) {
            throw new AssertionError(description);
          }
        });
    return offsetsBySegment;
  }

  private RecordingSubscriber subscribe(SubscriptionOptions options) {
    return new RecordingSubscriber(
        harness.connectClient(harness.createClientOptions(FIRST_HOLDER)), options);
  }

  private List<String> listCopyFields(String field) {
    return Operator.parseLines(operator.run(FIRST_HOLDER, "subscriptions list --json"))
        .getFirst()
        .findValuesAsText(field);
  }
}

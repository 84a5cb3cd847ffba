package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.client.MeridelClient;
import io.meridel.client.Message;
import io.meridel.client.Outbox;
import io.meridel.client.SubscriptionOptions;
import io.meridel.devcluster.JavaCommands;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.wire.message.Header;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * With two servers absent and random splits, app processes are killed and restart at other servers.
 * Two share a PostgreSQL outbox, one has SQLite, and two have files. One file is also restored and
 * cloned, and only its messages may repeat.
 */
class OutboxFaultTest {
  private static final int ROUND_COUNT = Integer.getInteger("meridel.rounds", 5);
  private static final long SEED = Long.getLong("meridel.seed", 1);
  private static final String ABSENT_SERVERS = "site1-3,site2-3";
  private static final List<String> PRESENT_SERVERS =
      List.of("site1-1", "site1-2", "site2-1", "site2-2");

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();
  @TempDir Path directory;
  private final SplittableRandom random = new SplittableRandom(SEED);
  private final List<App> apps = new ArrayList<>();
  private final List<String> clones = new ArrayList<>();
  private LocalCluster cluster;
  private int processCount;

  private final class App {
    final String kind;
    final String location;
    Process process;
    Path outputFile;

    App(String kind, String location) {
      this.kind = kind;
      this.location = location;
    }

    void startProcess() throws IOException {
      String name = kind + "-" + processCount++;
      String servers = drawAddress() + "," + drawAddress();
      outputFile = directory.resolve(name + ".out");
      process =
          new ProcessBuilder(
                  JavaCommands.createCommand(
                      Commands.SHORT_RUN_JVM_OPTIONS,
                      OutboxApp.class,
                      List.of(servers, location, name)))
              .redirectOutput(outputFile.toFile())
              .redirectError(directory.resolve(name + ".err").toFile())
              .start();
    }

    void killProcess() {
      process.destroyForcibly().onExit().join();
    }
  }

  @AfterEach
  void killApps() {
    apps.forEach(App::killProcess);
  }

  @Test
  void noMessageIsLostAndNoReleasePrecedesItsHold() throws Exception {
    cluster = harness.start(2, 3);
    cluster.killServers(ABSENT_SERVERS);
    Set<String> expected = new HashSet<>();
    Set<String> committed = new HashSet<>();
    try (PostgresServer postgres = new PostgresServer()) {
      String sqlite = "jdbc:sqlite:" + directory.resolve("app.db") + "?journal_mode=WAL";
      List<String> databases = List.of(postgres.getUrl(), sqlite);
      for (String url : databases) {
        queryRows(url, "CREATE TABLE sent (worker TEXT, number INT)");
      }
      App copied = new App("copied", directory.resolve("copied.outbox").toString());
      for (App app :
          List.of(
              new App("jdbc", postgres.getUrl()),
              new App("jdbc", postgres.getUrl()),
              new App("jdbc", sqlite),
              new App("file", directory.resolve("file.outbox").toString()),
              copied)) {
        app.startProcess();
        apps.add(app);
      }
      for (String url : databases) {
        waitUntil("the apps of " + url + " work", () -> !listCommitted(url).isEmpty());
      }
      for (int round = 0; round < ROUND_COUNT; round++) {
        runRound(copied, round);
      }
      killApps();
      clones.addAll(apps.stream().map(app -> app.location).distinct().toList());
      for (String location : clones) {
        drainOutbox(location);
      }
      databases.forEach(url -> committed.addAll(listCommitted(url)));
    }
    expected.addAll(committed);
    expected.addAll(readPrintedLines());
    cluster.changeNetwork(NetworkFaults::healAll);
    cluster.startServers(ABSENT_SERVERS);

    for (String server : cluster.getTopology().getServers()) {
      checkServer(server, expected, committed);
    }
  }

  private void runRound(App copied, int round) throws IOException {
    cluster.changeNetwork(
        network -> {
          network.healAll();
          switch (random.nextInt(4)) {
            case 0 -> {}
            case 1 -> network.cut("site1-1,site2-1", "site1-2,site2-2");
            default -> network.cut("site1", "site2");
          }
        });
    waitUntil("the file's app works", () -> copied.outputFile.toFile().length() > 0);
    Path backup = directory.resolve("backup-" + round);
    try (InputStream content = Files.newInputStream(Path.of(copied.location))) {
      Files.copy(content, backup);
    }
    ProcessCluster.keepFaultFor(Duration.ofMillis(random.nextInt(1000, 3000)));
    for (App app : apps) {
      if (app.equals(copied)) {
        // The present file continues as a clone, so that the restore loses no entry.
        app.killProcess();
        Path clone = directory.resolve("clone-" + round);
        Files.move(Path.of(app.location), clone);
        Files.copy(backup, Path.of(app.location), StandardCopyOption.REPLACE_EXISTING);
        clones.add(clone.toString());
        app.startProcess();
      } else if (random.nextInt(3) == 0) {
        app.killProcess();
        app.startProcess();
      }
    }
  }

  private String drawAddress() {
    return cluster.describeServer(PRESENT_SERVERS.get(random.nextInt(4))).client();
  }

  /** The last split is still in force. */
  private void drainOutbox(String location) throws Exception {
    try (Outbox outbox = OutboxApp.openOutbox(location);
        MeridelClient client =
            MeridelClient.connect(
                harness
                    .createClientOptions(PRESENT_SERVERS.get(random.nextInt(4)))
                    .setOutbox(outbox))) {
      assertThat(client.awaitOutcomes(TIMEOUT)).as("%s is drained", location).isTrue();
    }
  }

  private void checkServer(String server, Set<String> expected, Set<String> committed) {
    Queue<Message> messages = new ConcurrentLinkedQueue<>();
    MeridelClient reader = harness.connectClient(harness.createClientOptions(server));
    reader.subscribe(new SubscriptionOptions().addFilter("holds/#"), messages::add);
    waitUntil(
        server + " has delivered all " + expected.size() + " messages",
        () ->
            messages.stream()
                .map(message -> getHeader(message, "number"))
                .collect(Collectors.toSet())
                .containsAll(expected));
    waitUntil(
        server + " holds nothing, and all is read",
        () ->
            cluster.fetchStatus(server).path("heldCount").asLong() == 0
                && cluster.fetchStatus(server).path("deliveredCount").asLong() == messages.size());

    Map<String, Integer> lastNumbers = new HashMap<>();
    Set<String> entryIds = new HashSet<>();
    for (Message message : messages) {
      String line = getHeader(message, "number");
      String worker = line.split(" ", 2)[0];
      String entryId =
          findHeader(message, Outbox.ENTRY_ID_HEADER).orElse(message.getId().toString());
      if (!entryIds.add(entryId)) {
        assertThat(worker).as("%s repeats %s", server, line).startsWith("copied");
        continue;
      }
      assertThat(line)
          .as(server)
          .isEqualTo(worker + " " + lastNumbers.merge(worker, 1, Integer::sum));
      assertThat(!worker.startsWith("jdbc") || committed.contains(line)).as(line).isTrue();
    }
    assertThat(
            reader.getRetainedState("holds/#").messages().stream()
                .map(message -> getHeader(message, "number"))
                .filter(line -> !line.startsWith("copied")))
        .containsExactlyInAnyOrderElementsOf(
            lastNumbers.entrySet().stream()
                .filter(last -> last.getValue() % 2 == 1 && !last.getKey().startsWith("copied"))
                .map(last -> last.getKey() + " " + last.getValue())
                .toList());
    System.out.printf(
        "%s: %d messages of %d workers, %d repetitions%n",
        server, entryIds.size(), lastNumbers.size(), messages.size() - entryIds.size());
  }

  private static String getHeader(Message message, String name) {
    return findHeader(message, name).orElseThrow();
  }

  private static Optional<String> findHeader(Message message, String name) {
    return message.getHeaders().stream()
        .filter(header -> header.name().equals(name))
        .findFirst()
        .map(Header::value);
  }

  private List<String> readPrintedLines() throws IOException {
    List<String> lines = new ArrayList<>();
    try (var files = Files.newDirectoryStream(directory, "*.out")) {
      for (Path file : files) {
        lines.addAll(Files.readAllLines(file));
      }
    }
    return lines;
  }

  private static List<String> listCommitted(String url) {
    return queryRows(url, "SELECT worker || ' ' || number FROM sent");
  }

  static List<String> queryRows(String url, String sql) {
    try (Connection connection = OutboxApp.createDataSource(url).getConnection();
        Statement statement = connection.createStatement()) {
      List<String> rows = new ArrayList<>();
      if (statement.execute(sql)) {
        for (ResultSet result = statement.getResultSet(); result.next(); ) {
          rows.add(result.getString(1));
        }
      }
      return rows;
    } catch (SQLException e) {
      throw new IllegalStateException(sql, e);
    }
  }
}

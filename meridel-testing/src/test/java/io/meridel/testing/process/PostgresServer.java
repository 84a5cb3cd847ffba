package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.waitUntil;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A PostgreSQL server from Debian's package, on a loopback port and in a temporary directory. */
final class PostgresServer implements AutoCloseable {
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  private final Path directory = Files.createTempDirectory("meridel-postgres");
  private final int port;
  private final Process process;

  PostgresServer() throws IOException {
    if (IS_ROOT) {
      Commands.runCommand(directory, "chown", "postgres:", directory);
    }
    Commands.runCommand(
        directory,
        createCommand("initdb", "--no-sync", "--auth=trust", "--username=app", "data").toArray());
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    process =
        new ProcessBuilder(
                createCommand("postgres", "-Ddata", "-h127.0.0.1", "-p" + port, "-k", ""))
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("log").toFile())
            .start();
    waitUntil("PostgreSQL accepts connections", this::canConnect);
  }

  String getUrl() {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=app";
  }

  @Override
  public void close() throws IOException {
    // SIGTERM would wait for the clients.
    Commands.runCommand(directory, "sh", "-c", "kill -QUIT " + process.pid());
    process.onExit().join();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }

  private boolean canConnect() {
    try (Connection _ = DriverManager.getConnection(getUrl())) {
      return true;
    } catch (SQLException _) {
      return false;
    }
  }

  /** PostgreSQL refuses to run as root. */
  private static List<String> createCommand(String program, String... arguments)
      throws IOException {
    List<String> command = new ArrayList<>();
    if (IS_ROOT) {
      command.addAll(List.of("setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"));
    }
    try (Stream<Path> versions = Files.list(Path.of("/usr/lib/postgresql"))) {
      Path version = versions.max(Comparator.naturalOrder()).orElseThrow();
      command.add(version.resolve("bin").resolve(program).toString());
    }
    command.addAll(List.of(arguments));
    return command;
  }
}

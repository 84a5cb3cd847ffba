package io.meridel.devcluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/** A local cluster in a temporary directory, which ends on close or when this JVM is terminated. */
public final class TemporaryCluster implements AutoCloseable {
  private final ClusterDirectory directory;
  private final Thread shutdownHook = new Thread(this::stopAndDelete);
  private final LocalCluster cluster;

  private TemporaryCluster(ClusterSpec spec) throws IOException {
    directory = new ClusterDirectory(Files.createTempDirectory("meridel-"));
    directory.initialize();
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    cluster = LocalCluster.start(directory.root(), spec);
  }

  /** After a failed start the directory stays until the JVM exits. */
  public static TemporaryCluster start(ClusterSpec spec) throws IOException {
    return new TemporaryCluster(spec);
  }

  public LocalCluster getCluster() {
    return cluster;
  }

  @Override
  public void close() {
    stopAndDelete();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  private synchronized void stopAndDelete() {
    if (!Files.exists(directory.root())) {
      return;
    }
    ProcessTable processes = new ProcessTable(directory);
    processes.killProcesses(processes.listNames());
    try (Stream<Path> paths = Files.walk(directory.root())) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

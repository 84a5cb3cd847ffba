package io.meridel.testing.process;

import io.meridel.cli.Main;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.TemporaryCluster;
import io.meridel.loadgen.dispatch.DispatchLoad;
import io.meridel.loadgen.dispatch.DispatchOptions;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An ahead-of-time cache that the servers of all tests in this JVM share. The tests start about 200
 * servers, and class loading is a large part of each start; see journal/test-suite-time.md.
 */
final class ServerClassArchive {
  private static Path archiveFile;

  private ServerClassArchive() {}

  /**
   * Returns {@code spec} with the archive, which the first call creates. The JVM archives only
   * classes from jars, so {@code spec} is unchanged in a build that stops before {@code package}.
   */
  static synchronized ClusterSpec applyTo(ClusterSpec spec) throws IOException {
    if (!isJar(Main.class.getProtectionDomain().getCodeSource().getLocation().getPath())) {
      return spec;
    }
    if (archiveFile == null) {
      archiveFile = createArchive();
    }
    return spec.addJvmOptions(createOptions("-XX:AOTCache=" + archiveFile));
  }

  private static Path createArchive() throws IOException {
    Path directory = Files.createTempDirectory(Path.of("target").toAbsolutePath(), "classes-");
    ClusterSpec spec =
        ClusterSpec.create(1, 2)
            .addJvmOptions(Commands.SHORT_RUN_JVM_OPTIONS)
            .addJvmOptions(createOptions("-XX:AOTCacheOutput=" + directory.resolve("%p")));
    try (TemporaryCluster temporaryCluster = TemporaryCluster.start(spec)) {
      LocalCluster cluster = temporaryCluster.getCluster();
      try (DispatchLoad workload = DispatchLoad.start(cluster, DispatchOptions.create(10))) {
        workload.waitForProgress("site1");
      }
      Path file = directory.resolve("pid" + cluster.describeServer("site1-1").pid());
      // A server writes the archive only after SIGTERM.
      cluster.killServers("site1-2");
      cluster.terminateServer("site1-1");
      return file;
    }
  }

  private static List<String> createOptions(String archiveOption) {
    String classPath =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
            .filter(ServerClassArchive::isJar)
            .collect(Collectors.joining(File.pathSeparator));
    return List.of("-cp", classPath, archiveOption);
  }

  private static boolean isJar(String path) {
    return path.endsWith(".jar");
  }
}

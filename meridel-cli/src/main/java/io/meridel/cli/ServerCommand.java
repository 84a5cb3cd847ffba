package io.meridel.cli;

import io.meridel.http.HttpAdapter;
import io.meridel.mqtt.MqttAdapter;
import io.meridel.server.MeridelServer;
import io.meridel.server.config.LocalConfig;
import io.meridel.services.admin.UnsupportedLevelException;
import io.netty.util.ResourceLeakDetector;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one server until a signal stops it. Exits with 0 after SIGTERM and with 1 on a failure. */
@Command(name = "server", description = "Run one server of a cluster.")
final class ServerCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The cluster file.")
  private Path clusterFile;

  @Option(
      names = "--id",
      required = true,
      paramLabel = "ID",
      description = "This server's id in the cluster file.")
  private String serverId;

  @Option(
      names = "--bootstrap",
      description =
          "Let an empty data directory found the cluster before all servers are present. Use it for a new cluster's first start only.")
  private boolean bootstrap;

  @Override
  public Integer call() throws IOException, InterruptedException {
    // Netty's default records a stack trace for 1 in 128 buffers, and TLS takes one for each
    // record.
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    // Another thread releases most buffers, so a recycled buffer object costs more cache misses
    // than a new one.
    System.setProperty("io.netty.recycler.maxCapacityPerThread", "0");
    LocalConfig config = LocalConfig.read(clusterFile, serverId);
    Thread.setDefaultUncaughtExceptionHandler((_, error) -> halt(error));
    MeridelServer server =
        MeridelServer.start(
            config, bootstrap, List.of(new MqttAdapter(), new HttpAdapter()), ServerCommand::halt);
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  server.close();
                  LoggerFactory.getLogger("server").info("stopped");
                  // The JVM would otherwise report a requested stop as 128 plus the signal's
                  // number.
                  Runtime.getRuntime().halt(0);
                },
                "shutdown"));
    new CountDownLatch(1).await();
    return 0;
  }

  /** Skips the shutdown hook: after a failed fsync or a bug, nothing more may reach the disk. */
  private static void halt(Throwable error) {
    try {
      if (error instanceof UnsupportedLevelException) {
        LoggerFactory.getLogger("server").error("stopping: {}", error.getMessage());
      } else {
        LoggerFactory.getLogger("server").error("stopping after a fatal error", error);
      }
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}

package io.meridel.benchmarks.merge;

import io.meridel.command.StateFiles;
import io.meridel.mqtt.MqttAdapter;
import io.meridel.server.MeridelServer;
import io.meridel.server.config.LocalConfig;
import io.meridel.wire.Ids;
import io.netty.util.ResourceLeakDetector;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;

/** A server with a {@link GeneratedLog}. Its arguments are those of {@code meridel server}. */
public final class GeneratingServer {
  private GeneratingServer() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    Thread.setDefaultUncaughtExceptionHandler((_, error) -> halt(error));
    List<String> arguments = List.of(args);
    Path configFile = Path.of(arguments.get(arguments.indexOf("--config") + 1));
    String id = arguments.get(arguments.indexOf("--id") + 1);
    Backlog backlog = new Backlog(StateFiles.read(getSpecFile(configFile, id), Backlog.Spec.class));
    try (var _ =
        MeridelServer.start(
            LocalConfig.read(configFile, id),
            false,
            List.of(new MqttAdapter()),
            GeneratingServer::halt,
            (log, nodeThread) ->
                new GeneratedLog(log, nodeThread, backlog, Ids.hashName(id)).createProxy())) {
      new CountDownLatch(1).await();
    }
  }

  static Path getSpecFile(Path configFile, String id) {
    return configFile.resolveSibling(id + ".backlog.json");
  }

  private static void halt(Throwable error) {
    error.printStackTrace();
    Runtime.getRuntime().halt(1);
  }
}

package io.meridel.loadgen.hosts;

import io.meridel.command.CommandException;
import io.meridel.command.StateFiles;
import io.meridel.server.config.Address;
import io.meridel.server.config.ClusterConfig;
import io.meridel.server.config.ServerConfig;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code meridel hosts limit}. */
@Command(
    name = "limit",
    description = {
      "Measure how fast this host sends, receives and syncs at once.",
      "Run it on every host with the same --start, before the servers start. Each host sends to the next one's peer port."
    })
final class LimitCommand implements Callable<Integer> {
  private static final int BLOCK_BYTES = 1 << 20;
  private static final long FILE_BYTES = 1L << 30;

  /** Unmeasured time at both ends, which covers the differences between the hosts' clocks. */
  private static final Duration MARGIN = Duration.ofSeconds(1);

  @Mixin HostOptions hostOptions;

  @Option(
      names = "--output-dir",
      required = true,
      paramLabel = "DIR",
      description = "Directory for HOST.limit.json.")
  Path outputDirectory;

  @Option(
      names = "--start",
      required = true,
      paramLabel = "SECONDS",
      description = "Start in Unix time.")
  long startEpochSecond;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "Measured time. Default: 5s.")
  Duration duration = Duration.ofSeconds(5);

  private final AtomicLong sentBytes = new AtomicLong();
  private final AtomicLong receivedBytes = new AtomicLong();
  private final AtomicLong syncedBytes = new AtomicLong();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    ClusterConfig config = ClusterConfig.read(hostOptions.configFile);
    List<Integer> indexes = hostOptions.findServerIndexes(config);
    List<ServerConfig> servers = config.getServers();
    ServerConfig local = servers.get(indexes.getFirst());
    Address next = servers.get((indexes.getLast() + 1) % servers.size()).peer();
    Duration delay = Duration.between(Instant.now(), Instant.ofEpochSecond(startEpochSecond));
    if (delay.isNegative() || duration.toMillis() == 0) {
      throw new CommandException("--start must be in the future, and --duration at least 1ms");
    }
    Path directory =
        hostOptions.configFile.toAbsolutePath().resolveSibling(local.dataDir()).resolveSibling("");
    Files.createDirectories(directory);
    Files.createDirectories(outputDirectory);
    try (ServerSocketChannel listener = ServerSocketChannel.open();
        ExecutorService threads = Executors.newCachedThreadPool()) {
      listener.bind(
          new InetSocketAddress(
              Objects.requireNonNullElse(local.bindHost(), local.peer().host()),
              local.peer().port()));
      Thread.sleep(delay);
      try {
        HostLimit limit =
            measureLimit(
                List.of(
                    threads.submit(() -> receiveBlocks(listener)),
                    threads.submit(() -> sendBlocks(next)),
                    threads.submit(() -> syncBlocks(directory))));
        StateFiles.write(outputDirectory.resolve(hostOptions.host + HostLimit.FILE_SUFFIX), limit);
        Thread.sleep(MARGIN);
      } finally {
        threads.shutdownNow();
      }
    }
    return 0;
  }

  private HostLimit measureLimit(List<Future<Void>> tasks)
      throws InterruptedException, ExecutionException {
    Thread.sleep(MARGIN);
    List.of(sentBytes, receivedBytes, syncedBytes).forEach(counter -> counter.set(0));
    long startNanos = System.nanoTime();
    Thread.sleep(duration);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    for (Future<Void> task : tasks) {
      if (task.isDone()) {
        task.get();
      }
    }
    return new HostLimit(
        hostOptions.host,
        (long) (sentBytes.get() / seconds),
        (long) (receivedBytes.get() / seconds),
        (long) (syncedBytes.get() / seconds));
  }

  private Void receiveBlocks(ServerSocketChannel listener) throws IOException {
    ByteBuffer block = createBlock();
    try (SocketChannel socket = listener.accept()) {
      while (socket.read(block.clear()) >= 0) {
        receivedBytes.addAndGet(block.position());
      }
    }
    throw new IOException("the previous host stopped sending before the end of --duration");
  }

  private Void sendBlocks(Address next) throws IOException {
    ByteBuffer block = createBlock();
    try (SocketChannel socket =
        SocketChannel.open(new InetSocketAddress(next.host(), next.port()))) {
      while (true) {
        sentBytes.addAndGet(socket.write(block.clear()));
      }
    }
  }

  private Void syncBlocks(Path directory) throws IOException {
    ByteBuffer block = createBlock();
    try (FileChannel file =
        FileChannel.open(
            Files.createTempFile(directory, "limit", null),
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      for (long offset = 0; ; offset = (offset + BLOCK_BYTES) % FILE_BYTES) {
        int length = file.write(block.clear(), offset);
        file.force(false);
        syncedBytes.addAndGet(length);
      }
    }
  }

  /** The bytes are random, because some disks and tunnels skip or compress zeros. */
  private static ByteBuffer createBlock() {
    byte[] bytes = new byte[BLOCK_BYTES];
    new SplittableRandom().nextBytes(bytes);
    return ByteBuffer.allocateDirect(BLOCK_BYTES).put(bytes);
  }
}

package io.meridel.testing.absence;

import io.meridel.core.node.NodeAssembly;
import io.meridel.core.node.ProtocolNode;
import io.meridel.protocol.Network;
import io.meridel.protocol.NodeConfig;
import io.meridel.protocol.NodeListener;
import io.meridel.protocol.stream.StreamState;
import io.meridel.server.disk.FileDisk;
import io.meridel.storage.LogConfig;
import io.meridel.storage.SegmentedLog;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Batches;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.peer.Lane;
import io.meridel.wire.peer.PeerFrame;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * A node on a real disk and the real clock, with no network. Its caller stands in for replication,
 * and hands it batches that both custodians have synced.
 */
final class ObservedServer implements AutoCloseable {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  final SegmentedLog log;
  final ProtocolNode node;
  final NodeAssembly parts;
  private final BlockingQueue<Runnable> completions = new LinkedBlockingQueue<>();
  private final FileDisk disk;
  private long maxCycleCpuNanos;
  private long maxCycleWallNanos;

  private static final class DisconnectedNetwork implements Network {
    @Override
    public void send(ServerInfo peer, Lane lane, PeerFrame frame) {}

    @Override
    public void reconnect(ServerInfo peer, long roundTripMicros) {}

    @Override
    public void disconnect(ServerInfo peer) {}
  }

  ObservedServer(Path directory, LogConfig logConfig, List<ServerInfo> servers) {
    disk =
        new FileDisk(
            directory,
            false,
            completions::add,
            error ->
                completions.add(
                    () -> {
                      throw new IllegalStateException("a disk task has failed", error);
                    }));
    log = new SegmentedLog(logConfig, disk, new SplittableRandom());
    node =
        new ProtocolNode(
            new NodeConfig(logConfig.serverName(), servers, false, false, 2, false, Set.of()),
            log,
            new DisconnectedNetwork(),
            (_, _, _, _) -> {
              throw new IllegalStateException("a server without peers must not publish");
            },
            new SplittableRandom(),
            new NodeListener() {},
            System.nanoTime() / 1000);
    parts = node.getParts();
  }

  /** Runs the disk's completions, takes {@code batches} and runs one cycle. */
  void runCycle(List<Batch> batches) throws InterruptedException {
    List<Runnable> events = new ArrayList<>();
    Runnable first = completions.poll(batches.isEmpty() ? 1 : 0, TimeUnit.MILLISECONDS);
    if (first != null) {
      events.add(first);
      completions.drainTo(events);
    }
    long startWallNanos = System.nanoTime();
    long startCpuNanos = THREADS.getCurrentThreadCpuTime();
    node.setTime(startWallNanos / 1000, System.currentTimeMillis());
    events.forEach(Runnable::run);
    batches.forEach(this::appendBatch);
    node.runCycle();
    maxCycleCpuNanos =
        Math.max(maxCycleCpuNanos, THREADS.getCurrentThreadCpuTime() - startCpuNanos);
    maxCycleWallNanos = Math.max(maxCycleWallNanos, System.nanoTime() - startWallNanos);
  }

  void runUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      runCycle(List.of());
    }
  }

  double getMaxCycleCpuMillis() {
    return maxCycleCpuNanos / 1e6;
  }

  /** Includes the pauses of the garbage collector and of the machine. */
  double getMaxCycleWallMillis() {
    return maxCycleWallNanos / 1e6;
  }

  @Override
  public void close() {
    disk.close();
    log.close();
  }

  private void appendBatch(Batch batch) {
    BatchHeader header = batch.header();
    long lastSequence = header.computeLastSequence();
    StreamState stream = parts.streams.get(header.stream());
    log.appendBatch(batch);
    stream.describe(header);
    parts.streams.advanceReceived(stream, lastSequence);
    stream.advanceAcknowledged(lastSequence);
    stream.advanceCopied(lastSequence, true);
    parts.deliverer.add(stream, Batches.of(batch), false);
    parts.syncQueue.runWhenDurable(() -> stream.advanceDurable(lastSequence));
  }
}

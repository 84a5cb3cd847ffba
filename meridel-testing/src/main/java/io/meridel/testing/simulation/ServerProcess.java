package io.meridel.testing.simulation;

import io.meridel.core.node.Node;
import io.meridel.core.node.ProtocolNode;
import io.meridel.protocol.NodeConfig;
import io.meridel.protocol.NodeListener;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.server.loop.TaskScheduler;
import io.meridel.services.admin.FeatureLevels;
import io.meridel.services.admin.UnsupportedLevelException;
import io.meridel.storage.Log;
import io.meridel.storage.LogConfig;
import io.meridel.storage.SegmentedLog;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Ids;
import io.meridel.wire.Release;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.message.BatchAssembler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One start of a server: the production node and log, driven as the server's thread drives them.
 */
final class ServerProcess implements NodeListener {
  private static final long CLUSTER_ID = Ids.hashName("simulation");
  private static final long MAX_WAKE_MICROS = 50;
  private static final long MAX_ENCODE_MICROS = 300;
  private static final int MAX_CYCLES_WITHOUT_WAIT = 2000;

  private final Cluster cluster;
  private final Environment environment;
  private final SimulatedServer server;
  private final Transport transport;
  private final BufferTracker buffers = new BufferTracker();
  private final Log log;
  private final BatchAssembler assembler;
  private final TaskScheduler tasks;
  private final List<Runnable> deliveryHooks = new ArrayList<>();
  private final long startMicros;
  private @Nullable Node node;
  private long timerMicros = Long.MAX_VALUE;
  private long deadlineMicros;
  private long nextCycleMicros;

  /** When the current cycle ends, or 0 between cycles. */
  private long cycleEndMicros;

  private boolean wakeAfterCycle;
  private int pauseCount;
  private int cyclesWithoutWait;
  private boolean wakeScheduled;
  private boolean alive = true;
  private boolean delivered;
  private boolean stableAdvanced;

  ServerProcess(Cluster cluster, SimulatedServer server) {
    this.cluster = cluster;
    this.environment = cluster.environment();
    this.server = server;
    this.tasks =
        new TaskScheduler(() -> environment.getNowMicros() + server.getCpu().getElapsedMicros());
    this.transport = new Transport(cluster, this);
    Settings settings = cluster.settings();
    LogConfig logConfig =
        new LogConfig(
            CLUSTER_ID,
            server.getName(),
            settings.budgetBytes,
            settings.maxSegmentBytes,
            settings.cacheBytes,
            settings.checkpointRecordCount);
    this.log = new SegmentedLog(logConfig, server.getObservedDisk(), environment.random().split());
    this.assembler = new BatchAssembler(cluster.settings().compression);
    this.startMicros = environment.getNowMicros() - environment.drawBetween(0, EventQueue.SECOND);
  }

  /** Recovers the log. The server must already route its disk's events to this process. */
  void start() {
    Settings settings = cluster.settings();
    NodeConfig config =
        new NodeConfig(
            server.getName(),
            Stream.concat(cluster.roster().stream(), Stream.of(server.getInfo()))
                .distinct()
                .toList(),
            settings.bootstrap
                && cluster.roster().contains(server.getInfo())
                && !server.hasLostData(),
            settings.streamPerServer,
            settings.relayFanout,
            settings.pacedMerges,
            settings.disabledRules,
            settings.host,
            server.getRelease());
    node =
        new ProtocolNode(
            config,
            log,
            transport,
            this::encode,
            environment.random().split(),
            this,
            getMonotonicMicros());
    if (!server.getRelease().equals(Release.EMBEDDED)) {
      node.getService(FeatureLevels.class).announceRelease();
    }
    scheduleWake();
  }

  /** Ends the process. With {@code closeSockets} its host tells the peers. */
  void stop(boolean closeSockets) {
    alive = false;

    assembler.close();
    transport.getConnections().forEach(connection -> connection.close(transport, closeSockets));
  }

  /** Freezes the process while its host still accepts data. Running the result resumes it. */
  Runnable pause() {
    pauseCount++;
    return () -> {
      pauseCount--;
      scheduleWake();
    };
  }

  /** Multiplies the time that the current cycle still takes, if there is one, by {@code ratio}. */
  void scaleRemainingCycle(double ratio) {
    if (cycleEndMicros > 0) {
      long remainingMicros = cycleEndMicros - environment.getNowMicros();
      long scaledMicros = Math.round(ratio * remainingMicros);
      server.getCpu().addBusyMicros(scaledMicros - remainingMicros);
      scheduleCycleEnd(scaledMicros);
    }
  }

  /** Runs {@code task} on the node's thread, unless the process ends first. */
  void execute(Runnable task) {
    if (alive) {
      tasks.addDataTask(() -> runTask(task));
      scheduleWake();
    }
  }

  /** Does the same before the waiting tasks of {@link #execute}. */
  void executeControl(Runnable task) {
    if (alive) {
      tasks.addControlTask(() -> runTask(task));
      scheduleWake();
    }
  }

  /** Does the same after the waiting tasks of {@link #execute}. */
  void executeBacklog(Runnable task) {
    if (alive) {
      tasks.addBacklogTask(() -> runTask(task));
      scheduleWake();
    }
  }

  /** Adds a hook that runs after each cycle in which the node has reported a delivery. */
  void addDeliveryHook(Runnable hook) {
    deliveryHooks.add(hook);
  }

  void removeDeliveryHook(Runnable hook) {
    deliveryHooks.remove(hook);
  }

  /** Counts the records of the journal by type, which shows flushed and abandoned rounds. */
  void countJournalRecords() {
    for (long index = log.getJournalStart(); index < log.getJournalEnd(); index++) {
      byte[] record = log.readJournal(index);
      if (record != null) {
        environment
            .counters()
            .increment(
                "journal " + JournalRecord.CODEC.decode(record).event().getClass().getSimpleName());
      }
    }
  }

  Log getLog() {
    return log;
  }

  boolean isAlive() {
    return alive;
  }

  Node getNode() {
    return Objects.requireNonNull(node, "the node was used during its constructor");
  }

  long getIncarnation() {
    return getNode().getIncarnation();
  }

  SimulatedServer getServer() {
    return server;
  }

  Transport getTransport() {
    return transport;
  }

  BufferTracker getBuffers() {
    return buffers;
  }

  @Override
  public void onDelivered() {
    delivered = true;
  }

  @Override
  public void onStable() {
    stableAdvanced = true;
  }

  @Override
  public void onNotice(Severity severity, String message) {
    if (node == null && message.startsWith("abandoning the change to view")) {
      environment.counters().increment("restarts in an open round");
    }
    boolean adopted = message.contains("after the baseline of");
    environment.counters().add("baselines adopted", adopted ? 1 : 0);
    environment
        .counters()
        .add("retained downloads", message.contains("rebuild the retained state") ? 1 : 0);
    if (adopted) {
      server.markBaselineAdopted();
    }
    environment
        .trace()
        .record(Trace.Level.FAULTS, server.getName(), () -> severity + " " + message);
  }

  private void encode(
      BatchHeader header, List<SharedBuffer> blocks, List<String> users, Consumer<Batch> callback) {
    byte[] bytes = assembler.assemble(header, blocks, users, ByteBuffer::allocate).array();
    cluster.catalog().add(header, bytes);
    Runnable complete =
        () ->
            buffers.lend(
                bytes, "the encoder", buffer -> callback.accept(new Batch(header, buffer)));
    environment.schedule(
        environment.drawBetween(0, MAX_ENCODE_MICROS), () -> executeControl(complete));
  }

  private void runTask(Runnable task) {
    if (alive) {
      server.getCpu().chargeTask();
      task.run();
    }
  }

  private void scheduleCycleEnd(long remainingMicros) {
    long endMicros = environment.getNowMicros() + remainingMicros;
    cycleEndMicros = endMicros;
    environment.schedule(
        remainingMicros,
        () -> {
          if (cycleEndMicros == endMicros) {
            cycleEndMicros = 0;
            transport.flush();
            if (wakeAfterCycle) {
              scheduleWake();
            }
          }
        });
  }

  private void scheduleWake() {
    wakeAfterCycle = cycleEndMicros > 0;
    if (!wakeAfterCycle && !wakeScheduled && pauseCount == 0) {
      wakeScheduled = true;
      environment.schedule(
          Math.max(
              environment.drawBetween(1, MAX_WAKE_MICROS),
              nextCycleMicros - environment.getNowMicros()),
          () -> {
            wakeScheduled = false;
            runCycle();
          });
    }
  }

  private void runCycle() {
    try {
      runCycleIfDue();
    } catch (UnsupportedLevelException refusal) {
      server.kill();
      server.reportRefusal(refusal);
    }
  }

  private void runCycleIfDue() {
    if (!alive || pauseCount > 0) {
      return;
    }
    if (cycleEndMicros > 0 || environment.getNowMicros() < nextCycleMicros) {
      scheduleWake();
      return;
    }
    SimulatedCpu cpu = server.getCpu();
    cpu.startCycle();
    Node running = getNode();
    long queueDelayMicros = tasks.startCycle();
    running.setTime(getMonotonicMicros(), server.getWallMillis());
    running.recordDelays(
        queueDelayMicros,
        tasks.computeBacklogDelayMicros(),
        server.getObservedDisk().measureCommitMicros());
    cyclesWithoutWait = tasks.isEmpty() ? cyclesWithoutWait + 1 : 0;
    tasks.runTasks();
    long waitMicros = Math.clamp(running.runCycle() - getMonotonicMicros(), 0, EventQueue.SECOND);
    if (delivered) {
      delivered = false;
      List.copyOf(deliveryHooks).forEach(Runnable::run);
    }
    boolean backlogged = tasks.finishCycle() || running.hasDeferredBacklog();
    nextCycleMicros =
        environment.getNowMicros()
            + (backlogged ? 0 : cluster.settings().cpuModel.minCycleIntervalMicros());
    long cycleMicros = cpu.finishCycle();
    if (cycleMicros > 0) {
      scheduleCycleEnd(cycleMicros);
    }
    if (cluster.settings().changesRoster) {
      cluster.oracle().getRosterOracle().observe(server.getName(), log);
    }
    if (stableAdvanced) {
      stableAdvanced = false;
      cluster.oracle().checkStabilityReport(running);
    }
    if (waitMicros > 0) {
      cyclesWithoutWait = 0;
    }
    Environment.require(
        cyclesWithoutWait < MAX_CYCLES_WITHOUT_WAIT,
        () -> server.getName() + " spins: runCycle keeps returning a deadline in the past");
    if (delivered || !tasks.isEmpty()) {
      scheduleWake();
    }
    deadlineMicros = environment.getNowMicros() + Math.max(1, waitMicros);
    armTimer();
  }

  /** Keeps one timer event for the earliest deadline, so that a later one costs no event. */
  private void armTimer() {
    if (deadlineMicros >= timerMicros) {
      return;
    }
    long armedMicros = deadlineMicros;
    timerMicros = armedMicros;
    environment.schedule(
        armedMicros - environment.getNowMicros(),
        () -> {
          if (timerMicros == armedMicros) {
            timerMicros = Long.MAX_VALUE;
            if (deadlineMicros <= armedMicros) {
              runCycle();
            } else {
              armTimer();
            }
          }
        });
  }

  long getMonotonicMicros() {
    return environment.getNowMicros() - startMicros;
  }
}

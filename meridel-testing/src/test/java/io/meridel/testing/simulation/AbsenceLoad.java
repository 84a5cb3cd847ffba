package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;

import io.meridel.core.node.NodeAssembly;
import io.meridel.core.node.ProtocolNode;
import io.meridel.protocol.stream.StreamState;
import io.meridel.services.admin.AdminException;
import io.meridel.services.session.ReadPosition;
import io.meridel.services.session.SessionContent;
import io.meridel.services.session.SessionKey;
import io.meridel.services.session.SessionStatus;
import io.meridel.testing.simulation.ClientSessionScenarioTest.Connection;
import io.meridel.wire.Frontier;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * Reaches the metadata of a long absence quickly, with small messages and small segments. One
 * server of three sites is down. The first server, the observer, has no client and no fault.
 */
final class AbsenceLoad {
  private static final int RETAINED_SUBJECT_COUNT = 100;

  /**
   * The state of the observer.
   *
   * @param controlRecordCount all that it has delivered, with duplicates of messages
   * @param sessionReadCount how often it has decoded a stored session
   * @param maxCycleMicros since the previous sample, by {@link CpuModel#CALIBRATED}
   */
  record Sample(
      long seconds,
      long messageCount,
      long controlRecordCount,
      long sessionReadCount,
      long streamCount,
      long tokenEntryCount,
      long segmentCount,
      long manifestBytes,
      long checkpointBytes,
      long maxCycleMicros,
      Map<String, Long> heapBytesByField) {}

  final Simulation simulation;
  final SimulatedServer observer;
  private final Scenario scenario;
  private final SimulatedServer absent;
  private final List<SimulatedServer> loaded;
  private final List<Runnable> stopActions = new ArrayList<>();
  private long sessionReadCount;

  AbsenceLoad(int serversPerSite, long budgetBytes, int segmentBytes) {
    Settings settings = Settings.createWideArea(3, 3 * serversPerSite).limitBudget(budgetBytes);
    settings.maxSegmentBytes = segmentBytes;
    settings.cpuModel = CpuModel.CALIBRATED;
    settings.spaceCheckIntervalMicros = 60 * SECOND;
    scenario = new Scenario(settings, _ -> false);
    simulation = scenario.simulation;
    observer = simulation.getServers().getFirst();
    absent = simulation.getServers().getLast();
    loaded = simulation.getServersExcept(List.of(observer, absent));
    absent.kill();
    simulation.runFor(3 * SECOND);
  }

  /** Starts a client at each loaded server. Every fourth message is a hold or its release. */
  void startTraffic(int messagesPerSecond, int payloadBytes) {
    simulation.getSettings().messageDecorator =
        message -> {
          if (message.counter % 4 == 0) {
            message.retainedSubject = "track/" + message.counter / 8 % RETAINED_SUBJECT_COUNT;
            message.deletion = message.counter % 8 != 0;
          }
        };
    for (SimulatedServer server : loaded) {
      SimulatedClient client = simulation.addClient(server);
      stopActions.add(client.startTraffic(messagesPerSecond / loaded.size(), 1, payloadBytes));
      stopActions.add(simulation.repeat(() -> 10 * SECOND, client::compactContext));
    }
  }

  /** Creates filtered durable subscriptions, each of which acknowledges once in the interval. */
  void startDurables(int count, long intervalMicros) {
    for (int index = 0; index < count; index++) {
      SimulatedServer server = loaded.get(index % loaded.size());
      String name = "durable" + index;
      new DurableApp(simulation, server, name, "crew/" + index);
      stopActions.add(simulation.repeat(() -> intervalMicros, () -> acknowledgeAll(server, name)));
    }
  }

  /** Creates persistent sessions whose clients then stay away. Only the observer pins them. */
  void addOfflineSessions(int count) {
    ReadPosition position =
        new ReadPosition(
            1,
            List.of("crew/offline"),
            Map.of(),
            observer.getNode().getDelivered(),
            ReadPosition.RemovedFilters.NONE);
    observer
        .getNode()
        .getSessions()
        .setPositionDecoder(
            _ -> {
              sessionReadCount++;
              return position;
            });
    for (int index = 0; index < count; index++) {
      String serverName = loaded.get(index % loaded.size()).getName();
      Connection connection =
          new Connection(scenario, serverName, new SessionKey("crew", "session" + index));
      connection.execute(
          () ->
              Objects.requireNonNull(connection.lease)
                  .write(
                      SessionStatus.DETACHED,
                      new SessionContent(7 * 86_400, new byte[1], new byte[0]),
                      _ -> connection.execute(connection.lease::close)));
    }
  }

  /** Cuts off a random site for 1 to 5 s at a time. */
  void startFlapping() {
    stopActions.add(
        simulation.flap(
            SECOND,
            5 * SECOND,
            () -> scenario.isolate(simulation.getSite(simulation.getRandom().nextInt(1, 4)))));
  }

  void startRestarts(long intervalMicros) {
    stopActions.add(
        simulation.repeat(
            () -> intervalMicros,
            () -> {
              SimulatedServer server = simulation.getEnvironment().drawElement(loaded);
              server.kill();
              server.start();
            }));
  }

  Sample runAndSample(long durationMicros) {
    observer.getCpu().takeMaxCycleMicros();
    simulation.runFor(durationMicros);
    NodeAssembly parts = ((ProtocolNode) observer.getNode()).getParts();
    List<StreamState.Snapshot> streams = parts.streams.createSnapshot();
    long messageCount = parts.counts.getAppendedCount();
    return new Sample(
        simulation.getNowMicros() / SECOND,
        messageCount,
        streams.stream().mapToLong(StreamState.Snapshot::deliveryAppended).sum() - messageCount,
        sessionReadCount,
        streams.size(),
        observer.getNode().getDelivered().size(),
        streamFileSizes(".segment").count(),
        streamFileSizes("manifest").sum(),
        streamFileSizes(".checkpoint").max().orElse(0),
        observer.getCpu().takeMaxCycleMicros(),
        HeapEstimator.estimateBytes(observer.getNode()));
  }

  void stopLoad() {
    stopActions.forEach(Runnable::run);
    stopActions.clear();
  }

  /**
   * Ends the load and the absence, and checks every promise. Returns the milliseconds to catch up.
   */
  long finishAbsence() {
    stopLoad();
    Frontier delivered = observer.getNode().getDelivered();
    absent.start();
    long catchUpMicros =
        simulation.waitUntil(
            "the absent server has caught up",
            600 * SECOND,
            () -> absent.getNode().hasDelivered(delivered));
    scenario.finish();
    return catchUpMicros / MILLISECOND;
  }

  private LongStream streamFileSizes(String suffix) {
    return observer.getObservedDisk().listFiles().entrySet().stream()
        .filter(file -> file.getKey().endsWith(suffix))
        .mapToLong(Map.Entry::getValue);
  }

  private void acknowledgeAll(SimulatedServer server, String name) {
    Objects.requireNonNull(server.getProcess())
        .execute(
            () -> {
              try {
                DurableApp.getSubscriptions(server)
                    .acknowledge(
                        name,
                        SimulatedDurable.CALLER,
                        null,
                        server.getNode().getDelivered(),
                        () -> {});
              } catch (AdminException _) {
                simulation.getCounters().increment("durable requests refused");
              }
            });
  }
}

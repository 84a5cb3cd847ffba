package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.Environment.require;

import io.meridel.core.node.NodeAssembly;
import io.meridel.core.node.ProtocolNode;
import io.meridel.protocol.retention.KeepRule.Need;
import io.meridel.protocol.stream.StreamState;
import io.meridel.storage.BatchLocation;
import io.meridel.storage.Log;
import io.meridel.storage.SegmentInfo;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Recomputes one server's byte counters after another from its indexes and the keep rule, and
 * checks that they are equal and that the server refuses sends only when its log is mostly pinned.
 */
final class SpaceOracle {
  /** The share of the budget that must be pinned at a refusal, with 64 segments and with more. */
  private static final double MIN_PINNED_SHARE_OF_SMALLEST_LOG = 0.7;

  private static final double MIN_PINNED_SHARE = 0.8;

  private static final Pattern METADATA_FILE = Pattern.compile("(?!.*(segment|index|free)).*");

  private final Simulation simulation;
  private int checkCount;

  SpaceOracle(Simulation simulation) {
    this.simulation = simulation;
  }

  void start() {
    simulation.repeat(
        () -> simulation.getSettings().spaceCheckIntervalMicros, this::checkNextServer);
  }

  private void checkNextServer() {
    List<SimulatedServer> servers = simulation.getServers();
    SimulatedServer server = servers.get(checkCount++ % servers.size());
    if (server.isRunning()
        && server.getNode() instanceof ProtocolNode node
        && node.getParts().ledger.isExact()) {
      simulation.getCounters().increment("space counter checks");
      checkCounters(server, node.getParts());
      checkRefusal(server, node.getParts());
    }
  }

  private static void checkCounters(SimulatedServer server, NodeAssembly parts) {
    Log log = parts.context.getLog();
    Map<Need, Long> totalBytes = new EnumMap<>(Need.class);
    long readableBytes = 0;
    for (SegmentInfo segment : log.listSegments()) {
      Map<Need, Long> segmentBytes = new EnumMap<>(Need.class);
      for (BatchLocation location : log.listBatches(segment.id())) {
        segmentBytes.merge(
            parts.keepRule.findNeed(location), (long) location.getRecordBytes(), Long::sum);
        StreamState stream = parts.streams.get(location.stream());
        long sequence = location.lastSequence();
        if (sequence > stream.getTrimmed() && sequence <= stream.getDeliveryAppended()) {
          readableBytes += location.getRecordBytes();
        }
      }
      for (Need need : Need.values()) {
        totalBytes.merge(need, segmentBytes.getOrDefault(need, 0L), Long::sum);
        long countedBytes = parts.segments.getBytes(segment.id(), need);
        requireEqual(server, need, countedBytes, segmentBytes.getOrDefault(need, 0L));
      }
    }
    for (Need need : Need.values()) {
      requireEqual(server, need, parts.segments.getBytes(need), totalBytes.getOrDefault(need, 0L));
    }
    requireEqual(server, "readable", parts.segments.getReadableBytes(), readableBytes);
  }

  private static void checkRefusal(SimulatedServer server, NodeAssembly parts) {
    Log log = parts.context.getLog();
    double minShare =
        log.getBudgetBytes() <= 64 * log.getNominalSegmentBytes()
            ? MIN_PINNED_SHARE_OF_SMALLEST_LOG
            : MIN_PINNED_SHARE;
    if (!parts.budget.isFull() || log.isDiskFull()) {
      return;
    }
    long pinnedBytes =
        parts.budget.getPinnedBytes()
            - log.getMergeSpaceBytes()
            - computeReservedMetadataBytes(server, log);
    require(
        pinnedBytes >= minShare * log.getBudgetBytes(),
        () -> server + " refuses sends with only " + pinnedBytes + " pinned bytes");
  }

  /** Returns the metadata bytes that {@code log} counts beyond its files and a second manifest. */
  private static long computeReservedMetadataBytes(SimulatedServer server, Log log) {
    Map<String, Long> fileSizes = server.getObservedDisk().listFiles();
    long fileBytes =
        fileSizes.entrySet().stream()
            .filter(file -> METADATA_FILE.matcher(file.getKey()).matches())
            .mapToLong(Map.Entry::getValue)
            .sum();
    return Math.max(0, log.getMetadataBytes() - fileBytes - fileSizes.getOrDefault("manifest", 0L));
  }

  private static void requireEqual(
      SimulatedServer server, Object counter, long countedBytes, long expectedBytes) {
    require(
        countedBytes == expectedBytes,
        () ->
            "%s counts %d %s bytes, and its indexes have %d"
                .formatted(server, countedBytes, counter, expectedBytes));
  }
}

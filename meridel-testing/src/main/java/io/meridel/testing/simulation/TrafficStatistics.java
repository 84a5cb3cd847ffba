package io.meridel.testing.simulation;

import io.meridel.wire.Frontier;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.peer.Lane;
import io.meridel.wire.peer.MembershipFrame;
import io.meridel.wire.peer.PeerFrame;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Counts the frames that servers send, by type and by sender. */
public final class TrafficStatistics {
  private final Map<Class<?>, Totals> totalsByType = new LinkedHashMap<>();
  private final Map<SimulatedServer, long[]> laneBytesByServer = new HashMap<>();
  private final Map<Class<?>, RecordComponent[]> componentsByType = new HashMap<>();
  private long digest;
  private boolean countsFrontierEntries;

  /** The frames of one type. */
  public static final class Totals {
    public long frameCount;
    public long byteCount;
    public long frontierEntryCount;
  }

  /** Zeroes all counts, and from then on also counts frontier entries, which needs reflection. */
  public void startMeasurement() {
    totalsByType.clear();
    laneBytesByServer.clear();
    countsFrontierEntries = true;
  }

  /** Returns a hash of the time and bytes of every frame, which is equal for equal runs. */
  public long getDigest() {
    return digest;
  }

  public Map<String, Totals> getTotalsByType() {
    Map<String, Totals> result = new TreeMap<>();
    totalsByType.forEach((type, totals) -> result.put(type.getSimpleName(), totals));
    return result;
  }

  @SuppressWarnings("EnumOrdinal")
  public long getSentBytes(SimulatedServer server, Lane lane) {
    return getLaneBytes(server)[lane.ordinal()];
  }

  @SuppressWarnings("EnumOrdinal")
  void record(SimulatedServer sender, Lane lane, PeerFrame frame, byte[] bytes, long nowMicros) {
    int length = bytes.length;
    digest = 31 * (31 * digest + nowMicros) + Arrays.hashCode(bytes);
    Class<?> frameType =
        frame instanceof MembershipFrame.Flood flood
            ? flood.announcement().getClass()
            : frame.getClass();
    Totals totals = totalsByType.computeIfAbsent(frameType, type -> new Totals());
    totals.frameCount++;
    totals.byteCount += length;
    getLaneBytes(sender)[lane.ordinal()] += length;
    if (countsFrontierEntries) {
      totals.frontierEntryCount += countFrontierEntries(frame);
    }
  }

  private long[] getLaneBytes(SimulatedServer server) {
    return laneBytesByServer.computeIfAbsent(server, key -> new long[Lane.values().length]);
  }

  private long countFrontierEntries(Object value) {
    return switch (value) {
      case Frontier frontier -> frontier.size();
      case List<?> list -> list.stream().mapToLong(this::countFrontierEntries).sum();
      case SharedBuffer _ -> 0;
      case Record record ->
          Arrays.stream(
                  componentsByType.computeIfAbsent(record.getClass(), Class::getRecordComponents))
              .mapToLong(component -> countFrontierEntries(readComponent(record, component)))
              .sum();
      default -> 0;
    };
  }

  private static Object readComponent(Record record, RecordComponent component) {
    try {
      return component.getAccessor().invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot read frame component " + component, e);
    }
  }
}

package io.meridel.loadgen.workload;

import java.util.List;
import java.util.SplittableRandom;

/**
 * Train movement reports in the shape of public rail feeds: many long keys, numbers as strings, and
 * values that follow from a few thousand trains and locations.
 */
final class MovementEvents {
  private static final int TRAIN_COUNT = 4000;
  private static final int LOCATION_COUNT = 3000;
  private static final long MINUTE_MILLIS = 60_000;
  private static final List<String> SOURCES = List.of("SIGNALLING", "SIGNALLING", "GPS", "MANUAL");
  private static final List<String> LINES = List.of("", "", "", "M", "F", "S");

  private final SplittableRandom random;
  private final int[] trainCodes;
  private final int[] locationCodes;

  MovementEvents(long seed) {
    random = new SplittableRandom(seed);
    trainCodes = random.ints(TRAIN_COUNT, 100_000_000, Integer.MAX_VALUE).toArray();
    locationCodes = random.ints(LOCATION_COUNT + 1, 10_000, 90_000).toArray();
  }

  String formatEvent(int index) {
    int trainCode = trainCodes[random.nextInt(TRAIN_COUNT)];
    int locationIndex = random.nextInt(LOCATION_COUNT);
    long queueMillis = 1_800_000_000_000L + index * 400L + random.nextInt(400);
    long actualMillis = (queueMillis / MINUTE_MILLIS - random.nextInt(3)) * MINUTE_MILLIS;
    int delayMinutes = (int) (4 * random.nextExponential()) - 1;
    long plannedMillis = actualMillis - delayMinutes * MINUTE_MILLIS;
    String eventType = random.nextBoolean() ? "ARRIVAL" : "DEPARTURE";

    StringBuilder json = new StringBuilder("{\"header\":{\"type\":\"movement\"");
    appendMember(json, "id", Long.toHexString(random.nextLong()));
    appendMember(json, "source", SOURCES.get(random.nextInt(SOURCES.size())));
    appendMember(json, "queue_time", queueMillis);
    json.append("},\"body\":{\"event\":\"").append(eventType).append('"');
    appendMember(json, "train_id", Integer.toString(trainCode, 36) + "M" + trainCode % 31);
    appendMember(json, "service_code", 21_000_000 + trainCode % 5_000_000);
    appendMember(json, "operator_id", 20 + trainCode % 70);
    appendMember(json, "location", locationCodes[locationIndex]);
    appendMember(json, "latitude", random.nextInt(50_000_000, 58_000_000) / 1e6);
    appendMember(json, "longitude", random.nextInt(5_000_000, 12_000_000) / 1e6);
    appendMember(json, "speed", random.nextInt(160));
    appendMember(json, "platform", random.nextBoolean() ? "" : random.nextInt(1, 13));
    appendMember(json, "line", LINES.get(random.nextInt(LINES.size())));
    appendMember(json, "direction", trainCode % 2 == 0 ? "UP" : "DOWN");
    appendMember(json, "planned_event", eventType);
    appendMember(json, "planned_time", plannedMillis);
    appendMember(json, "actual_time", actualMillis);
    appendMember(json, "variation", Math.abs(delayMinutes));
    appendMember(
        json, "status", delayMinutes > 0 ? "LATE" : delayMinutes < 0 ? "EARLY" : "ON TIME");
    appendMember(json, "next_location", locationCodes[locationIndex + 1]);
    appendMember(json, "next_run_time", 1 + locationIndex % 9);
    appendMember(json, "terminated", random.nextInt(16) == 0);
    appendMember(json, "correction", random.nextInt(64) == 0);
    return json.append("}}").toString();
  }

  private static void appendMember(StringBuilder json, String key, Object value) {
    json.append(",\"").append(key).append("\":\"").append(value).append('"');
  }
}

package io.meridel.loadgen.workload;

import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/** Dispatch events with four random UUIDs each, which limit the compression ratio to about 4. */
final class DispatchEvents {
  private static final List<String> EVENT_TYPES =
      List.of("hold_requested", "hold_granted", "hold_released", "crew_change", "position_report");
  private static final List<String> REASONS =
      List.of(
          "through movement", "track inspection", "meet at siding", "switching", "signal fault");

  private final SplittableRandom random;

  DispatchEvents(long seed) {
    random = new SplittableRandom(seed);
  }

  String formatEvent(int index) {
    return "{\"eventId\":\""
        + new UUID(random.nextLong(), random.nextLong())
        + "\",\"type\":\""
        + EVENT_TYPES.get(random.nextInt(EVENT_TYPES.size()))
        + "\",\"timeMillis\":"
        + (1_800_000_000_000L + index * 40L + random.nextInt(40))
        + ",\"authorityId\":\""
        + new UUID(random.nextLong(), random.nextLong())
        + "\",\"crewId\":\""
        + new UUID(random.nextLong(), random.nextLong())
        + "\",\"correlationId\":\""
        + new UUID(random.nextLong(), random.nextLong())
        + "\",\"train\":\"F"
        + random.nextInt(1000, 4000)
        + "\",\"track\":{\"subdivision\":"
        + random.nextInt(140)
        + ",\"fromMeters\":"
        + random.nextInt(400_000)
        + ",\"lengthMeters\":"
        + 50 * random.nextInt(10, 200)
        + "},\"speedLimitKph\":"
        + 10 * random.nextInt(2, 12)
        + ",\"dispatcher\":\"D"
        + random.nextInt(100, 700)
        + "\",\"reason\":\""
        + REASONS.get(random.nextInt(REASONS.size()))
        + "\"}";
  }
}

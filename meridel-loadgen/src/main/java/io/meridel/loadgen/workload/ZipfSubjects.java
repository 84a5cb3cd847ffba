package io.meridel.loadgen.workload;

import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The subjects {@code bench/<kind>/<key>}: 40% holds, 40% releases and 20% crew changes. Key {@code
 * k} is drawn in proportion to 1/(k + 1). Subjects are precomputed, so drawing allocates nothing.
 */
public final class ZipfSubjects {
  private static final String HOLD_PREFIX = "bench/hold/";
  private static final String RELEASE_PREFIX = "bench/release/";

  private final String[] holds;
  private final String[] releases;
  private final String[] crewChanges;
  private final int[] keyByQuantile;

  public ZipfSubjects(int keyCount) {
    holds = formatSubjects(HOLD_PREFIX, keyCount);
    releases = formatSubjects(RELEASE_PREFIX, keyCount);
    crewChanges = formatSubjects("bench/crew/", keyCount);
    keyByQuantile =
        IntStream.range(0, keyCount)
            .flatMap(key -> IntStream.generate(() -> key).limit(Math.round(keyCount / (key + 1.0))))
            .toArray();
  }

  /** Returns the subject of the release that cancels {@code subject}, or null if it is no hold. */
  public static @Nullable String toReleaseSubject(String subject) {
    return subject.startsWith(HOLD_PREFIX)
        ? RELEASE_PREFIX + subject.substring(HOLD_PREFIX.length())
        : null;
  }

  public static boolean drawIsRelease(RandomGenerator random) {
    return random.nextInt(5) < 2;
  }

  public String drawRelease(RandomGenerator random) {
    return releases[drawKey(random)];
  }

  public String drawHoldOrCrewChange(RandomGenerator random) {
    return (random.nextInt(3) < 2 ? holds : crewChanges)[drawKey(random)];
  }

  private int drawKey(RandomGenerator random) {
    return keyByQuantile[random.nextInt(keyByQuantile.length)];
  }

  private static String[] formatSubjects(String prefix, int keyCount) {
    return IntStream.range(0, keyCount).mapToObj(key -> prefix + key).toArray(String[]::new);
  }
}

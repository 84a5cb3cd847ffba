package io.meridel.loadgen.breakdown;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The cumulative times of all cores of this host. */
public record HostTimes(long busyMillis, long idleMillis, long iowaitMillis, long stolenMillis) {
  public static HostTimes read() throws IOException {
    return parse(Files.readAllLines(Path.of("/proc/stat")).getFirst());
  }

  /** The line has user, nice, system, idle, iowait, irq, softirq and steal: see proc(5). */
  public static HostTimes parse(String cpuLine) {
    long[] millis =
        Stream.of(cpuLine.split(" +"))
            .skip(1)
            .mapToLong(ticks -> Long.parseLong(ticks) * TaskTimes.MILLIS_PER_TICK)
            .toArray();
    return new HostTimes(
        millis[0] + millis[1] + millis[2] + millis[5] + millis[6], millis[3], millis[4], millis[7]);
  }

  public long computeTotalMillis() {
    return busyMillis + idleMillis + iowaitMillis + stolenMillis;
  }
}

package io.meridel.loadgen.hosts;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.stream.Stream;

/** Finds the highest share of this host's CPU time that its hypervisor took, over a few samples. */
final class StealMeter {
  private static final Path STAT_FILE = Path.of("/proc/stat");

  /** The first line has user, nice, system, idle, iowait, irq, softirq and steal: see proc(5). */
  private static final int FIELD_COUNT = 8;

  private final int windowLength;
  private final Deque<Sample> window = new ArrayDeque<>();
  private double peakShare;

  /** A share spans {@code windowLength} periods between samples. */
  StealMeter(int windowLength, double earlierPeakShare) {
    this.windowLength = windowLength;
    peakShare = earlierPeakShare;
  }

  /** Takes a sample, and returns the highest share so far. */
  double samplePeakShare() throws IOException {
    return addSample(Files.readAllLines(STAT_FILE).getFirst());
  }

  double addSample(String cpuLine) {
    long[] ticks =
        Stream.of(cpuLine.split(" +"))
            .skip(1)
            .limit(FIELD_COUNT)
            .mapToLong(Long::parseLong)
            .toArray();
    Sample last = new Sample(Arrays.stream(ticks).sum(), ticks[FIELD_COUNT - 1]);
    window.addLast(last);
    if (window.size() > windowLength) {
      Sample first = window.removeFirst();
      double stolenTicks = last.stolenTicks - first.stolenTicks;
      peakShare =
          Math.max(peakShare, stolenTicks / Math.max(1, last.totalTicks - first.totalTicks));
    }
    return peakShare;
  }

  private record Sample(long totalTicks, long stolenTicks) {}
}

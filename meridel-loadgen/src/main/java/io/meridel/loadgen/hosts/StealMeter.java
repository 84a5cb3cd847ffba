package io.meridel.loadgen.hosts;

import io.meridel.loadgen.breakdown.HostTimes;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;

/** Finds the highest share of this host's CPU time that its hypervisor took, over a few samples. */
final class StealMeter {
  private final int windowLength;
  private final Deque<HostTimes> window = new ArrayDeque<>();
  private double peakShare;

  /** A share spans {@code windowLength} periods between samples. */
  StealMeter(int windowLength, double earlierPeakShare) {
    this.windowLength = windowLength;
    peakShare = earlierPeakShare;
  }

  /** Takes a sample, and returns the highest share so far. */
  double samplePeakShare() throws IOException {
    return addSample(HostTimes.read());
  }

  double addSample(HostTimes last) {
    window.addLast(last);
    if (window.size() > windowLength) {
      HostTimes first = window.removeFirst();
      double stolenMillis = last.stolenMillis() - first.stolenMillis();
      long totalMillis = last.computeTotalMillis() - first.computeTotalMillis();
      peakShare = Math.max(peakShare, stolenMillis / Math.max(1, totalMillis));
    }
    return peakShare;
  }
}

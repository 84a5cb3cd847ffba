package io.meridel.loadgen.report;

import io.meridel.loadgen.load.AgentRecord;
import io.meridel.loadgen.load.Histograms;
import io.meridel.loadgen.load.SecondCounts;
import java.util.List;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** One server's received messages, set against the messages that were scheduled for it. */
final class ServerSeries {
  final String id;
  final AgentRecord record;
  private final SecondCounts expectedCounts;
  private final SecondCounts heldCounts = new SecondCounts();

  /** Live and held messages by scheduled second. */
  private final SecondCounts receivedCounts = new SecondCounts();

  /** {@code expectedCounts} may be shared with other servers, which can raise it. */
  ServerSeries(String id, AgentRecord record, SecondCounts expectedCounts) {
    this.id = id;
    this.record = record;
    this.expectedCounts = expectedCounts;
    heldCounts.addAll(record.received().heldCounts());
    receivedCounts.addAll(record.received().heldCounts());
    for (int second = 0; second < record.received().liveHistograms().size(); second++) {
      receivedCounts.addCount(second, mergeLatencies(second, second + 1).getTotalCount());
    }
    // A publisher that lost power has sent more than its last checkpoint says.
    int secondCount = receivedCounts.toList().size();
    for (int second = 0; second < secondCount; second++) {
      expectedCounts.addCount(
          second, Math.max(0, receivedCounts.getCount(second) - expectedCounts.getCount(second)));
    }
  }

  /** Computes a percentile of the live messages that were scheduled in the given seconds. */
  double computePercentileMs(int startSecond, int endSecond, int percent) {
    long liveCount = countExpected(startSecond, endSecond) - countHeld(startSecond, endSecond);
    return Histograms.computePercentileMs(
        mergeLatencies(startSecond, endSecond), liveCount, percent);
  }

  /** Computes the p99 from acceptance of the live messages that arrived in the given seconds. */
  double computeAcceptedP99Ms(int startSecond, int endSecond) {
    return Histograms.computePercentileMs(
        mergeHistograms(record.received().acceptedHistograms(), startSecond, endSecond), 0, 99);
  }

  long countExpected(int startSecond, int endSecond) {
    return sumCounts(expectedCounts, startSecond, endSecond);
  }

  long countHeld(int startSecond, int endSecond) {
    return sumCounts(heldCounts, startSecond, endSecond);
  }

  /** Returns the first second from {@code healSecond} on of whose messages at most 1% were held. */
  int findMergeEnd(int healSecond) {
    int second = healSecond;
    while (heldCounts.getCount(second) * 100 > receivedCounts.getCount(second)) {
      second++;
    }
    return second;
  }

  long countReceived(int startSecond, int endSecond) {
    return sumCounts(receivedCounts, startSecond, endSecond);
  }

  long countArrivals(int startSecond, int endSecond) {
    return record.received().arrivalCounts().stream()
        .skip(startSecond)
        .limit(endSecond - startSecond)
        .mapToLong(Long::longValue)
        .sum();
  }

  private Histogram mergeLatencies(int startSecond, int endSecond) {
    return mergeHistograms(record.received().liveHistograms(), startSecond, endSecond);
  }

  private static Histogram mergeHistograms(
      List<String> histograms, int startSecond, int endSecond) {
    Histogram merged = Histograms.createHistogram();
    for (int second = startSecond; second < Math.min(endSecond, histograms.size()); second++) {
      merged.add(Histograms.decodeHistogram(histograms.get(second)));
    }
    return merged;
  }

  private static long sumCounts(SecondCounts counts, int startSecond, int endSecond) {
    return IntStream.range(startSecond, endSecond).mapToLong(counts::getCount).sum();
  }
}

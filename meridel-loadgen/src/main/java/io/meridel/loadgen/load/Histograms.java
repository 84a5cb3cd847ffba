package io.meridel.loadgen.load;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Histograms of microseconds with 1% precision, and their text form in records. */
public final class Histograms {
  private Histograms() {}

  public static Histogram createHistogram() {
    return new Histogram(2);
  }

  /** An empty histogram is the empty string. */
  public static String encodeHistogram(Histogram histogram) {
    if (histogram.getTotalCount() == 0) {
      return "";
    }
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoCompressedByteBuffer(buffer);
    return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
  }

  public static Histogram decodeHistogram(String text) {
    Histogram histogram = createHistogram();
    if (!text.isEmpty()) {
      try {
        histogram.add(
            Histogram.decodeFromCompressedByteBuffer(
                ByteBuffer.wrap(Base64.getDecoder().decode(text)), 0));
      } catch (DataFormatException e) {
        throw new IllegalArgumentException(
            "a record has a damaged histogram: " + e.getMessage(), e);
      }
    }
    return histogram;
  }

  /**
   * Computes a percentile in milliseconds. The messages that {@code histogram} lacks to reach
   * {@code expectedCount} are infinitely late.
   */
  public static double computePercentileMs(Histogram histogram, long expectedCount, int percent) {
    long count = histogram.getTotalCount();
    long rank = Math.ceilDiv(Math.max(expectedCount, count) * percent, 100);
    if (rank > count) {
      return Double.POSITIVE_INFINITY;
    }
    // Half a rank less keeps the library's rounding up from passing the rank.
    return rank == 0 ? 0 : histogram.getValueAtPercentile(100 * (rank - 0.5) / count) / 1000.0;
  }
}

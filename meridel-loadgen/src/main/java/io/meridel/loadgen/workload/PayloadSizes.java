package io.meridel.loadgen.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** A Pareto distribution of payload sizes, bounded by 100 B and 256 KiB, with a mean of 2 KiB. */
final class PayloadSizes {
  static final int MIN_BYTES = 100;
  static final int MAX_BYTES = 256 << 10;
  static final int MEAN_BYTES = 2048;

  private static final int QUANTILE_COUNT = 1 << 14;
  private static final int[] QUANTILES = computeQuantilesWithMean();

  private PayloadSizes() {}

  static int drawSize(RandomGenerator random) {
    return QUANTILES[random.nextInt(QUANTILE_COUNT)];
  }

  /** The mean falls as the shape parameter rises, so bisection finds the shape. */
  private static int[] computeQuantilesWithMean() {
    double lowShape = 0.1;
    double highShape = 2;
    while (highShape - lowShape > 1e-4) {
      double shape = (lowShape + highShape) / 2;
      if (Arrays.stream(computeQuantiles(shape)).average().orElseThrow() > MEAN_BYTES) {
        lowShape = shape;
      } else {
        highShape = shape;
      }
    }
    return computeQuantiles(lowShape);
  }

  private static int[] computeQuantiles(double shape) {
    double range = 1 - Math.pow((double) MIN_BYTES / MAX_BYTES, shape);
    int[] sizes = new int[QUANTILE_COUNT];
    Arrays.setAll(
        sizes,
        index ->
            (int)
                Math.round(
                    MIN_BYTES / Math.pow(1 - range * index / (QUANTILE_COUNT - 1), 1 / shape)));
    return sizes;
  }
}

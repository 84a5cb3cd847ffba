package io.meridel.wire.peer;

import java.util.List;

/**
 * The load of a server, or the aggregate of several.
 *
 * @param lagMillis the delivery lag of live traffic; aggregated by the lower median
 * @param producerRate kibibytes a second of the busiest producer; aggregated by the maximum
 */
public record LoadReport(int lagMillis, int producerRate) {
  public static final LoadReport IDLE = new LoadReport(0, 0);

  public static LoadReport aggregate(List<LoadReport> reports) {
    int[] lags = reports.stream().mapToInt(LoadReport::lagMillis).sorted().toArray();
    return lags.length == 0
        ? IDLE
        : new LoadReport(
            lags[(lags.length - 1) / 2],
            reports.stream().mapToInt(LoadReport::producerRate).max().orElseThrow());
  }
}

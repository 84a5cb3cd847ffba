package io.meridel.loadgen.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/** A run second by second, at the worst server. */
public record Timeline(List<Point> points) {
  public void writeCsv(Path file) throws IOException {
    StringBuilder text =
        new StringBuilder(
            "second,scheduledCount,deliveredCount,liveP99Ms,backlogCount,liveMaxMs,acceptedP99Ms\n");
    for (Point point : points) {
      text.append(
          String.format(
              Locale.ROOT,
              "%d,%d,%d,%.3f,%d,%.3f,%.3f\n",
              point.second,
              point.scheduledCount,
              point.deliveredCount,
              point.liveP99Ms,
              point.backlogCount,
              point.liveMaxMs,
              point.acceptedP99Ms));
    }
    Files.writeString(file, text);
  }

  /**
   * One second.
   *
   * @param liveP99Ms of the messages that were scheduled in this second and not held
   * @param backlogCount the messages that were due by the end of this second and had not arrived
   * @param acceptedP99Ms from acceptance, of the live messages that arrived in this second
   */
  public record Point(
      int second,
      long scheduledCount,
      long deliveredCount,
      double liveP99Ms,
      long backlogCount,
      double liveMaxMs,
      double acceptedP99Ms) {}
}

package io.meridel.benchmarks.merge;

import io.meridel.loadgen.report.Timeline;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** Draws backlog and live p99 over time as two panels of one SVG image. */
final class TimelinePlot {
  private static final int WIDTH = 760;
  private static final int LEFT = 100;
  private static final int PANEL_WIDTH = 630;
  private static final int PANEL_HEIGHT = 150;
  private static final int PANEL_PITCH = 210;
  private static final int TOP = 35;
  private static final int MAX_TICK_COUNT = 6;

  private final StringBuilder svg = new StringBuilder();
  private final List<Timeline.Point> points;
  private final int healSecond;

  private TimelinePlot(Timeline timeline, int healSecond) {
    // The seconds after the last send have no latency.
    this.points = timeline.points().stream().filter(point -> point.scheduledCount() > 0).toList();
    this.healSecond = healSecond;
  }

  static String drawPlot(Timeline timeline, int healSecond) {
    TimelinePlot plot = new TimelinePlot(timeline, healSecond);
    plot.appendElement(
        "<svg xmlns='http://www.w3.org/2000/svg' width='%d' height='%d' font-family='sans-serif' font-size='12'>",
        WIDTH, 2 * PANEL_PITCH + 15);
    plot.appendElement("<rect width='100%%' height='100%%' fill='white'/>");
    plot.drawPanel(
        TOP, "Backlog at the worst server (messages)", "#1f5fa8", Timeline.Point::backlogCount);
    plot.drawPanel(
        TOP + PANEL_PITCH,
        "Live p99 between servers that stayed connected (ms)",
        "#b8481f",
        Timeline.Point::liveP99Ms);
    plot.appendElement(
        "<text x='%d' y='%d' text-anchor='middle'>seconds after the heal</text></svg>",
        LEFT + PANEL_WIDTH / 2, 2 * PANEL_PITCH + 10);
    return plot.svg.toString();
  }

  /** An infinite value is drawn at the panel's upper edge. */
  private void drawPanel(
      int top, String title, String color, ToDoubleFunction<Timeline.Point> value) {
    double maxValue = points.stream().mapToDouble(value).filter(Double::isFinite).max().orElse(0);
    long step = computeTickStep(maxValue);
    long axisMaximum = step * ((long) (maxValue / step) + 1);
    int bottom = top + PANEL_HEIGHT;
    appendElement("<text x='%d' y='%d' font-weight='bold'>%s</text>", LEFT, top - 12, title);
    for (long tick = 0; tick <= axisMaximum; tick += step) {
      double y = bottom - (double) PANEL_HEIGHT * tick / axisMaximum;
      appendElement(
          "<path d='M%d %.1f h%d' stroke='#ddd'/><text x='%d' y='%.1f' text-anchor='end'>%,d</text>",
          LEFT, y, PANEL_WIDTH, LEFT - 6, y + 4, tick);
    }
    for (long tick = 0;
        tick <= points.size() - healSecond;
        tick += computeTickStep(points.size())) {
      appendElement(
          "<text x='%.1f' y='%d' text-anchor='middle'>%d</text>",
          computeX(healSecond + tick), bottom + 16, tick);
    }
    appendElement(
        "<path d='M%.1f %d v%d' stroke='#666' stroke-dasharray='4 3'/>",
        computeX(healSecond), top, PANEL_HEIGHT);
    appendElement("<polyline fill='none' stroke='%s' stroke-width='2' points='", color);
    for (Timeline.Point point : points) {
      appendElement(
          "%.1f,%.1f",
          computeX(point.second() + 1L),
          bottom - PANEL_HEIGHT * Math.clamp(value.applyAsDouble(point) / axisMaximum, 0, 1));
    }
    appendElement("'/>");
  }

  private double computeX(long second) {
    return LEFT + (double) PANEL_WIDTH * second / points.size();
  }

  /** Returns 1, 2 or 5 times a power of ten. */
  private static long computeTickStep(double range) {
    for (long magnitude = 1; ; magnitude *= 10) {
      for (long factor : List.of(1L, 2L, 5L)) {
        if (range / (factor * magnitude) < MAX_TICK_COUNT) {
          return factor * magnitude;
        }
      }
    }
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void appendElement(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}

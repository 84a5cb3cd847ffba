package io.meridel.benchmarks.merge;

import java.util.Locale;
import java.util.Map;

/**
 * The mean cores that a process used.
 *
 * @param kernel the part of {@code used} in the kernel
 * @param queued the mean number of threads that waited for a core
 * @param groups by the name of a group of threads
 */
record CpuUsage(double used, double kernel, double queued, Map<String, Cores> groups) {
  private static final double MIN_SHOWN_FRACTION = 0.015;

  /** The same figures for a group of threads, and the use of its busiest thread. */
  record Cores(double used, double kernel, double queued, double busiest) {
    Cores add(Cores other) {
      return new Cores(
          used + other.used,
          kernel + other.kernel,
          queued + other.queued,
          Math.max(busiest, other.busiest));
    }
  }

  /** Formats the cores, with the busiest thread of each pool in parentheses. */
  String formatCores() {
    Cores node = groups.get("node");
    return formatGroups(1, true)
        + String.format(Locale.ROOT, "; kernel %.2f, queued %.2f", kernel, queued)
        + (node == null ? "" : String.format(Locale.ROOT, " (node %.2f)", node.queued));
  }

  String formatCoresPerMillion(double ratePerSecond) {
    return formatGroups(1e6 / ratePerSecond, false);
  }

  private String formatGroups(double factor, boolean showsBusiest) {
    StringBuilder text = new StringBuilder(String.format(Locale.ROOT, "%.2f", used * factor));
    groups.forEach(
        (name, cores) -> {
          if (cores.used >= used * MIN_SHOWN_FRACTION) {
            text.append(String.format(Locale.ROOT, ", %s %.2f", name, cores.used * factor));
            if (showsBusiest && cores.busiest < cores.used) {
              text.append(String.format(Locale.ROOT, " (%.2f)", cores.busiest));
            }
          }
        });
    return text.toString();
  }
}

package io.meridel.audit.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The counts and the first violations of each check. */
final class Report {
  private static final class Tally {
    long caseCount;
    long violationCount;
    final List<String> examples = new ArrayList<>();
  }

  private final Map<Check, Tally> tallies = new EnumMap<>(Check.class);
  private final List<String> notes = new ArrayList<>();
  private final int maxExampleCount;

  Report(int maxExampleCount) {
    this.maxExampleCount = maxExampleCount;
  }

  /** Counts one case, which is a violation unless {@code passed}. */
  void addCase(Check check, boolean passed, Supplier<String> violation) {
    Tally tally = getTally(check);
    tally.caseCount++;
    if (!passed && tally.violationCount++ < maxExampleCount) {
      tally.examples.add(violation.get());
    }
  }

  void addNote(String note) {
    notes.add(note);
  }

  List<Check> getFailedChecks() {
    return Stream.of(Check.values()).filter(check -> getTally(check).violationCount > 0).toList();
  }

  private Tally getTally(Check check) {
    return tallies.computeIfAbsent(check, _ -> new Tally());
  }

  String formatText() {
    StringBuilder text = new StringBuilder(String.join("\n", notes)).append("\n\n");
    for (Check check : Check.values()) {
      Tally tally = getTally(check);
      String result = tally.caseCount == 0 ? "no cases" : "passed";
      text.append(
          String.format(
              Locale.ROOT,
              "%-12s  %-52s  %-8s  %,d %s%n",
              check,
              check.description,
              tally.violationCount > 0 ? "FAILED " + tally.violationCount + " of" : result,
              tally.caseCount,
              check.unit));
      tally.examples.forEach(example -> text.append("    ").append(example).append('\n'));
    }
    List<Check> idleChecks =
        Stream.of(Check.values()).filter(check -> getTally(check).caseCount == 0).toList();
    if (!idleChecks.isEmpty()) {
      text.append("\nNot verified, for lack of cases: ").append(idleChecks);
    }
    return text.append(getFailedChecks().isEmpty() ? "\nPASSED" : "\nFAILED: " + getFailedChecks())
        .toString();
  }
}

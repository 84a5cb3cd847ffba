package io.meridel.loadgen.breakdown;

import io.meridel.loadgen.load.LoadPlan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** A period of a run. Phases may overlap, as a failure during a merge does. */
record Phase(Kind kind, double startSecond, double endSecond) {
  /** Flapping links give a series of splits that are no longer, and no further apart. */
  private static final int MAX_FLAP_SECONDS = 5;

  private static final int MAX_FLAP_GAP_SECONDS = 15;

  enum Kind {
    STEADY,
    RATE,
    SPLIT,
    /** Each side but the last is one server. */
    DOWN,
    FLAP,
    /** From the end of a fault until 90% of the servers have converged. */
    MERGE
  }

  static List<Phase> listFaults(LoadPlan plan) {
    List<Phase> faults = new ArrayList<>();
    List<String> ids = plan.servers().stream().map(LoadPlan.Server::id).toList();
    for (LoadPlan.Split split :
        plan.splits().stream()
            .sorted(Comparator.comparingInt(LoadPlan.Split::startSecond))
            .toList()) {
      boolean isDown =
          split.sides().stream()
              .allMatch(side -> side.size() == 1 && ids.contains(side.getFirst()));
      Phase fault =
          new Phase(isDown ? Kind.DOWN : Kind.SPLIT, split.startSecond(), split.endSecond());
      if (!faults.isEmpty()
          && fault.isFlapping()
          && faults.getLast().isFlapping()
          && fault.startSecond - faults.getLast().endSecond <= MAX_FLAP_GAP_SECONDS) {
        fault = new Phase(Kind.FLAP, faults.removeLast().startSecond, fault.endSecond);
      }
      faults.add(fault);
    }
    return faults;
  }

  /** Returns {@code phases}, the plan's rate steps and the steady times between, in order. */
  static List<Phase> completeSchedule(LoadPlan plan, List<Phase> phases) {
    List<Phase> events = new ArrayList<>(phases);
    plan.rateSteps()
        .forEach(step -> events.add(new Phase(Kind.RATE, step.startSecond(), step.endSecond())));
    events.add(new Phase(Kind.STEADY, plan.computeEndSecond(), Double.POSITIVE_INFINITY));
    events.sort(Comparator.comparingDouble(Phase::startSecond));
    List<Phase> schedule = new ArrayList<>();
    double coveredSecond = plan.warmupSeconds();
    for (Phase event : events) {
      if (event.startSecond - coveredSecond >= MAX_FLAP_SECONDS) {
        schedule.add(new Phase(Kind.STEADY, coveredSecond, event.startSecond));
      }
      if (Double.isFinite(event.endSecond)) {
        schedule.add(event);
      }
      coveredSecond = Math.max(coveredSecond, event.endSecond);
    }
    return schedule;
  }

  double computeSeconds() {
    return endSecond - startSecond;
  }

  String formatName() {
    return String.format(
        Locale.ROOT,
        "%s %.0f-%.0f s",
        kind.name().toLowerCase(Locale.ROOT),
        startSecond,
        endSecond);
  }

  private boolean isFlapping() {
    return kind == Kind.FLAP || (kind == Kind.SPLIT && computeSeconds() <= MAX_FLAP_SECONDS);
  }
}

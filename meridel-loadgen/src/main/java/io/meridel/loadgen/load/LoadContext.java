package io.meridel.loadgen.load;

import io.meridel.loadgen.workload.PayloadBodies;
import io.meridel.loadgen.workload.ZipfSubjects;

/** What all threads of a run share in one process. */
final class LoadContext {
  final LoadPlan plan;
  final Driver driver;
  final RunClock clock = new RunClock();
  final PayloadBodies bodies;
  final ZipfSubjects subjects;

  /** The end of publishing, which may be moved earlier while the run is in progress. */
  volatile int endSecond;

  /** {@code firstServerIndex} gives each process of a run its own payload bodies. */
  LoadContext(LoadPlan plan, Driver driver, int firstServerIndex) {
    this.plan = plan;
    this.driver = driver;
    bodies = PayloadBodies.create(plan.workload().payload(), plan.seed() + 1 + firstServerIndex);
    subjects = new ZipfSubjects(plan.workload().keyCount());
    endSecond = plan.computeEndSecond();
  }
}

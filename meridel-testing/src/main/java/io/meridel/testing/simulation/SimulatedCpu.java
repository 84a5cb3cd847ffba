package io.meridel.testing.simulation;

import io.meridel.wire.WorkCounter;

/** Converts the work of a server's cycles to simulated time, and keeps totals across restarts. */
public final class SimulatedCpu {
  private final CpuModel model;
  private long slowdownFactor = 1;
  private boolean inCycle;
  private long cycleWorkNanos;
  private long cycleReadCount;
  private long visitCountAtCycleStart;
  private long busyMicros;
  private long cycleCount;
  private long visitCount;
  private long readCount;
  private long maxCycleMicros;

  SimulatedCpu(CpuModel model) {
    this.model = model;
    if (model.visitNanos() > 0) {
      WorkCounter.enable();
    }
  }

  /** Returns the total duration of all cycles. */
  public long getBusyMicros() {
    return busyMicros;
  }

  public long getCycleCount() {
    return cycleCount;
  }

  /** Returns the number of frontier entries and streams that cycles have visited. */
  public long getVisitCount() {
    return visitCount;
  }

  /** Returns the number of reads that have blocked a cycle. */
  public long getSynchronousReadCount() {
    return readCount;
  }

  /** Returns the duration of the longest cycle since the previous call. */
  public long takeMaxCycleMicros() {
    long micros = maxCycleMicros;
    maxCycleMicros = 0;
    return micros;
  }

  /** Adds {@code change} times the normal cost to all work. Returns the new cost over the old. */
  double changeSlowdown(int change) {
    slowdownFactor += change;
    return (double) slowdownFactor / (slowdownFactor - change);
  }

  /** Corrects the duration of a cycle during which the speed has changed. */
  void addBusyMicros(long micros) {
    busyMicros += micros;
  }

  void startCycle() {
    inCycle = true;
    cycleWorkNanos = model.cycleNanos();
    cycleReadCount = 0;
    visitCountAtCycleStart = WorkCounter.getVisitCount();
  }

  void chargeTask() {
    cycleWorkNanos += model.taskNanos();
  }

  void chargeWork(long nanos) {
    cycleWorkNanos += nanos;
  }

  void chargeFrame(int byteCount) {
    cycleWorkNanos += model.frameNanos() + model.kibibyteNanos() * byteCount / 1024;
  }

  void chargeSynchronousRead() {
    cycleReadCount++;
  }

  /** Returns the time that the current cycle has taken so far, or 0 between cycles. */
  long getElapsedMicros() {
    if (!inCycle) {
      return 0;
    }
    long workNanos = cycleWorkNanos + model.visitNanos() * countCycleVisits();
    return (slowdownFactor * workNanos + cycleReadCount * model.readNanos()) / 1000;
  }

  /** Returns the duration of the cycle. */
  long finishCycle() {
    long micros = getElapsedMicros();
    inCycle = false;
    busyMicros += micros;
    cycleCount++;
    visitCount += countCycleVisits();
    readCount += cycleReadCount;
    maxCycleMicros = Math.max(maxCycleMicros, micros);
    return micros;
  }

  private long countCycleVisits() {
    return WorkCounter.getVisitCount() - visitCountAtCycleStart;
  }
}

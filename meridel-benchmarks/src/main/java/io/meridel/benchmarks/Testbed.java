package io.meridel.benchmarks;

import io.meridel.loadgen.load.AgentRecord;
import io.meridel.loadgen.load.LoadPlan;
import java.util.List;

/** A running system under test: its servers, as processes on loopback, and the way to load them. */
public interface Testbed extends AutoCloseable {
  /** Runs {@code plan}, whose servers are placeholders, and returns the record of each server. */
  List<AgentRecord> runPlan(LoadPlan plan) throws Exception;

  /** Ends the processes. */
  @Override
  void close();
}

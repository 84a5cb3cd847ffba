package io.meridel.protocol.sequencing;

import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import java.util.List;

/**
 * Consecutive runs of one producer that wait for the same predecessors.
 *
 * @param dependencies the predecessors that the accepting server has delivered or acknowledged
 * @param missing the other entries of the producer's token
 * @param producerGap whether neither frontier is known to cover the producer's previous message
 */
record HeldRuns(
    List<Submission> submissions, Frontier dependencies, Frontier missing, boolean producerGap) {
  ProducerRun getFirstRun() {
    return submissions.getFirst().run();
  }

  ProducerId getProducer() {
    return getFirstRun().producer();
  }

  long getFirstSequence() {
    return getFirstRun().firstSequence();
  }

  long getLastSequence() {
    return submissions.getLast().run().getLastSequence();
  }
}

package io.meridel.protocol.sequencing;

import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.Frontier;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Runs that are on two disks, and whose batches this server has not received, oldest first. */
final class AwaitedArrivals {
  private record Run(
      Submission.Receipt receipt, long storedAtMicros, Consumer<Submission.Receipt> onStored) {}

  private final StreamTable streams;
  private final ArrayDeque<Run> runs = new ArrayDeque<>();

  AwaitedArrivals(StreamTable streams) {
    this.streams = streams;
  }

  void add(Submission.Receipt receipt, long nowMicros, Consumer<Submission.Receipt> onStored) {
    runs.add(new Run(receipt, nowMicros, onStored));
  }

  /** Completes the runs whose batch and its past are received. Returns whether there were any. */
  boolean completeReceived() {
    int countBefore = runs.size();
    Frontier receivedDependencies = Frontier.EMPTY;
    while (!runs.isEmpty()) {
      Submission.Receipt receipt = runs.element().receipt();
      if (streams.get(receipt.stream()).getReceived() < receipt.streamSequence()
          || !(receipt.dependencies().equals(receivedDependencies)
              || streams.covers(
                  StreamState::getReceived, streams.expandUndelivered(receipt.dependencies())))) {
        break;
      }
      receivedDependencies = receipt.dependencies();
      runs.remove().onStored().accept(receipt);
    }
    return runs.size() < countBefore;
  }

  boolean hasStoredBefore(long micros) {
    return !runs.isEmpty() && runs.element().storedAtMicros() < micros;
  }

  boolean isEmpty() {
    return runs.isEmpty();
  }

  void clear() {
    runs.clear();
  }
}

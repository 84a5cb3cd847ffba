package io.meridel.benchmarks.merge;

import io.meridel.loadgen.load.Driver;
import io.meridel.loadgen.load.ServerCounters;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes backlog to a server's checker and all other messages to the load's receiver, so that live
 * messages queue behind backlog in one subscription.
 *
 * @param checkers by server index
 */
record BacklogCheckingDriver(Driver driver, Map<Integer, BacklogChecker> checkers)
    implements Driver {
  @Override
  public Publisher openPublisher(int serverIndex, int clientIndex, OutcomeListener listener) {
    return driver.openPublisher(serverIndex, clientIndex, listener);
  }

  @Override
  public Resource subscribe(
      int serverIndex, @Nullable String cursor, Supplier<Receiver> receivers) {
    BacklogChecker checker = checkers.get(serverIndex);
    return driver.subscribe(
        serverIndex,
        cursor,
        checker == null ? receivers : () -> createReceiver(checker, receivers.get()));
  }

  @Override
  public @Nullable ServerCounters readCounters(int serverIndex) {
    return driver.readCounters(serverIndex);
  }

  private static Receiver createReceiver(BacklogChecker checker, Receiver liveReceiver) {
    return (payload, delivery) -> {
      if (!checker.checkMessage(Objects.requireNonNull(delivery.getMessageId()), payload)) {
        liveReceiver.onMessage(payload, delivery);
      }
    };
  }
}

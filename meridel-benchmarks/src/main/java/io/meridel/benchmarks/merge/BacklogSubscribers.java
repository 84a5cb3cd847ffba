package io.meridel.benchmarks.merge;

import io.meridel.client.SubscriptionOptions;
import io.meridel.command.CommandException;
import io.meridel.loadgen.MeridelDriver;
import io.meridel.loadgen.load.Driver;
import io.meridel.loadgen.load.LoadPlan;
import io.meridel.loadgen.load.ServerCounters;
import io.meridel.loadgen.workload.PayloadReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The driver of a merge's load, with the subscribers that check the backlog. The load's subscriber
 * at a receiving server also gets all of the backlog, or only the end of each stream. In both cases
 * live messages queue behind backlog in one subscription.
 */
final class BacklogSubscribers implements Driver, AutoCloseable {
  private final MeridelDriver driver;
  private final LoadPlan plan;
  private final MergeScenario.Subscribers shape;
  private final Map<Integer, ServerCheckers> checkersByServer = new HashMap<>();
  private final List<Resource> filteredSubscriptions = new ArrayList<>();

  private record ServerCheckers(boolean isFull, BacklogChecker load, List<BacklogChecker> all) {}

  BacklogSubscribers(MeridelDriver driver, LoadPlan plan, MergeScenario.Subscribers shape) {
    this.driver = driver;
    this.plan = plan;
    this.shape = shape;
  }

  /** Opens the filtered subscriptions at the servers that lack {@code backlog}. */
  void expectBacklog(Backlog backlog, Supplier<PayloadReader> readers) {
    SplittableRandom random = new SplittableRandom(plan.seed());
    int receiverCount = 0;
    for (int serverIndex = 0; serverIndex < plan.servers().size(); serverIndex++) {
      if (backlog.getServers().contains(plan.servers().get(serverIndex))) {
        continue;
      }
      boolean isFull = receiverCount++ < shape.fullCount();
      BacklogChecker load =
          isFull
              ? BacklogChecker.createForAll(backlog, readers.get())
              : BacklogChecker.createForEnds(backlog, readers.get());
      List<BacklogChecker> checkers = new ArrayList<>(List.of(load));
      for (int key :
          random.ints(0, BatchBodies.KEY_COUNT).distinct().limit(shape.filteredCount()).toArray()) {
        BacklogChecker checker = BacklogChecker.createForKey(backlog, readers.get(), key);
        checkers.add(checker);
        Receiver rejecter =
            (_, delivery) -> checker.reportViolation(delivery.getSubject() + " for key " + key);
        filteredSubscriptions.add(
            driver.subscribeWith(
                serverIndex,
                new SubscriptionOptions().startAtLatest().addFilter(BatchBodies.formatFilter(key)),
                createReceiver(checker, rejecter)));
      }
      checkersByServer.put(serverIndex, new ServerCheckers(isFull, load, checkers));
    }
  }

  List<Integer> listReceiverIndexes() {
    return checkersByServer.keySet().stream().sorted().toList();
  }

  /**
   * Returns the fraction of the backlog that the slowest subscriber at a server lacks. It is 0 only
   * when the server has delivered the end of each stream, and all subscribers have all matches.
   */
  double computeRemainingFraction(int serverIndex) {
    ServerCheckers checkers = Objects.requireNonNull(checkersByServer.get(serverIndex));
    double fraction = 0;
    for (BacklogChecker checker : checkers.all) {
      // The ends of the streams show no progress before they arrive.
      boolean showsProgress =
          checkers.isFull || checkers.all.size() == 1 || !checker.equals(checkers.load);
      double limit = showsProgress ? 1 : Double.MIN_NORMAL;
      fraction = Math.max(fraction, Math.min(limit, checker.getRemainingFraction()));
    }
    return fraction;
  }

  /** Throws if a subscriber has received a wrong message. */
  void requireNoViolation() {
    checkersByServer.forEach(
        (serverIndex, checkers) -> {
          for (BacklogChecker checker : checkers.all) {
            if (checker.getFirstViolation() != null) {
              throw new CommandException(
                  plan.servers().get(serverIndex).id()
                      + " delivered "
                      + checker.getFirstViolation());
            }
          }
        });
  }

  @Override
  public Publisher openPublisher(int serverIndex, int clientIndex, OutcomeListener listener) {
    return driver.openPublisher(serverIndex, clientIndex, listener);
  }

  @Override
  public Resource subscribe(
      int serverIndex, @Nullable String cursor, Supplier<Receiver> receivers) {
    ServerCheckers checkers = checkersByServer.get(serverIndex);
    if (checkers == null) {
      return driver.subscribe(serverIndex, cursor, receivers);
    }
    SubscriptionOptions options = new SubscriptionOptions().startAtLatest();
    return driver.subscribeWith(
        serverIndex,
        checkers.isFull ? options : options.addFilter(BatchBodies.LIVE_FILTER),
        createReceiver(checkers.load, receivers.get()));
  }

  @Override
  public @Nullable ServerCounters readCounters(int serverIndex) {
    return driver.readCounters(serverIndex);
  }

  @Override
  public void close() {
    filteredSubscriptions.forEach(Resource::close);
  }

  private static Receiver createReceiver(BacklogChecker checker, Receiver otherReceiver) {
    return (payload, delivery) -> {
      if (!checker.checkMessage(Objects.requireNonNull(delivery.getMessageId()), payload)) {
        otherReceiver.onMessage(payload, delivery);
      }
    };
  }
}

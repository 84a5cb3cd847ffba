package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.Environment.require;
import static io.meridel.testing.simulation.EventQueue.SECOND;

import io.meridel.core.node.Node;
import io.meridel.protocol.Subscription;
import io.meridel.services.admin.AdminException;
import io.meridel.services.admin.DurableSubscriptions;
import io.meridel.wire.CausalOrder;
import io.meridel.wire.Frontier;
import io.meridel.wire.Partitioning;
import io.meridel.wire.client.ErrorCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One consumer group of all messages, with its checker and the faults of its members. */
final class ConsumerWorkload {
  static final String NAME = "dispatch";

  private static final int KEY_COUNT = 40;

  final Simulation simulation;
  final Partitioning partitioning;
  final ConsumerChecker checker;
  private final String filter;
  private final boolean usesDatabase;
  private final List<SimulatedConsumer> members = new ArrayList<>();
  private final Map<Integer, Frontier> storedCursorsByPartition = new HashMap<>();
  private Subscription.Start start = new Subscription.Start.Earliest();
  private Runnable stopFaults = () -> {};

  /**
   * Gives each later message a key, of which a few are much busier than the others.
   *
   * @param filter matches every subject of the form {@code track/KEY/hold}
   * @param usesDatabase whether the members commit with a compare-and-set of a cursor, in one
   *     database that no split separates. Each message must then take effect exactly once.
   */
  ConsumerWorkload(Simulation simulation, int partitionCount, String filter, boolean usesDatabase) {
    this.simulation = simulation;
    this.filter = filter;
    this.usesDatabase = usesDatabase;
    partitioning = new Partitioning(partitionCount, 2);
    checker = new ConsumerChecker(simulation, partitionCount);
    RandomGenerator random = simulation.getRandom();
    Consumer<SentMessage> decorator =
        message ->
            message.subject = "track/" + random.nextInt(1 + random.nextInt(KEY_COUNT)) + "/hold";
    simulation.getSettings().messageDecorator =
        simulation.getSettings().messageDecorator.andThen(decorator);
  }

  /** Starts members at random servers, which are killed, hang and move until {@link #finish}. */
  static ConsumerWorkload startRandom(Simulation simulation, RandomFaults faults) {
    Environment environment = simulation.getEnvironment();
    RandomGenerator random = environment.random();
    ConsumerWorkload workload =
        new ConsumerWorkload(
            simulation,
            Settings.choose(random, 1, 3, 8, 32),
            Settings.choose(random, "#", "track/#"),
            random.nextBoolean());
    for (int count = random.nextInt(2, 7); count > 0; count--) {
      workload.addMember(environment.drawElement(simulation.getServers()));
    }
    long meanIntervalMicros = Settings.choose(random, SECOND / 2, 2 * SECOND);
    workload.stopFaults =
        simulation.repeat(
            () -> 1 + (long) (meanIntervalMicros * random.nextExponential()),
            () -> workload.injectFault(faults));
    return workload;
  }

  SimulatedConsumer addMember(SimulatedServer server) {
    members.add(new SimulatedConsumer(this, "consumer" + members.size(), server));
    return members.getLast();
  }

  /** Sets where a later join creates the group, if its server does not know it. */
  void setStart(Subscription.Start start) {
    this.start = start;
  }

  void stopFaults() {
    stopFaults.run();
  }

  /** The group publishes its cursor while it reads, so no cluster converges before this returns. */
  void waitForBacklog() {
    simulation.waitUntil("the group has read its backlog", 90 * SECOND, checker::hasProcessedAll);
  }

  /** The cluster has converged. Each message is processed, and the assignment is then stable. */
  void finish() {
    for (SimulatedConsumer member : members) {
      AdminException error = member.getLastError();
      require(
          error == null || error.getCode() == ErrorCode.UNAVAILABLE,
          () -> member + " has failed: " + error);
    }
    simulation.waitUntil("each message is processed", 20 * SECOND, checker::hasProcessedAll);
    SentMessage last = simulation.getClients().getFirst().publish();
    simulation.waitUntil(
        "the subscription's own cursor passes " + last,
        10 * SECOND,
        () -> last.isRefused() || (last.isStored() && isAcknowledged(last)));
    simulation.runFor(2 * SECOND);
    waitForBalance(members, 10 * SECOND);
    List<Map<Integer, Long>> epochs = members.stream().map(SimulatedConsumer::getEpochs).toList();
    String viewId = getViewId();
    simulation.runFor(2 * SECOND);
    require(
        !viewId.equals(getViewId())
            || epochs.equals(members.stream().map(SimulatedConsumer::getEpochs).toList()),
        () -> "the assignment " + epochs + " changes in a settled view");
  }

  /** Returns how long that took. */
  long waitForBalance(List<SimulatedConsumer> expected, long timeoutMicros) {
    return simulation.waitUntil(
        expected + " share the partitions", timeoutMicros, () -> checker.isBalanced(expected));
  }

  DurableSubscriptions.Request createRequest() {
    return new DurableSubscriptions.Request(
        start, List.of(filter, partitioning.formatTerm()), false);
  }

  Frontier readStoredCursor(int partition) {
    return storedCursorsByPartition.getOrDefault(partition, Frontier.EMPTY);
  }

  /** Processes {@code message}, unless the stored cursor is no longer {@code expected}. */
  boolean commit(int partition, Frontier expected, Frontier cursor, SentMessage message) {
    if (usesDatabase) {
      if (!readStoredCursor(partition).equals(expected)) {
        simulation.getCounters().increment("commits refused");
        return false;
      }
      require(!checker.isProcessed(message), () -> message + " is committed twice");
      storedCursorsByPartition.put(partition, cursor);
    }
    checker.recordProcessed(message);
    return true;
  }

  private String getViewId() {
    return simulation.getServers().getFirst().getStatus().view().id();
  }

  /** Returns whether no server's copy of the subscription keeps {@code message} or its past. */
  private boolean isAcknowledged(SentMessage message) {
    for (SimulatedServer server : simulation.getServers()) {
      Node node = server.getNode();
      // A copy that follows the others' cursors does not publish its own again.
      if (!node.getAdministration().durableSubscriptions.listCopies().stream()
          .filter(listing -> listing.server().equals(server.getName()))
          .map(listing -> node.compareTokens(message.getToken(), listing.copy().cursor()))
          .allMatch(order -> order == CausalOrder.BEFORE || order == CausalOrder.EQUAL)) {
        return false;
      }
    }
    return true;
  }

  private enum Fault {
    KILL_CONSUMER,
    HANG_CONSUMER,
    MOVE_CONSUMER
  }

  private void injectFault(RandomFaults faults) {
    Environment environment = simulation.getEnvironment();
    SimulatedConsumer member = environment.drawElement(members);
    Fault fault = environment.drawElement(List.of(Fault.values()));
    faults.inject(
        fault,
        () ->
            switch (fault) {
              case KILL_CONSUMER -> member.kill();
              case HANG_CONSUMER -> member.hang();
              case MOVE_CONSUMER -> {
                member.moveTo(environment.drawElement(simulation.getServers()));
                yield () -> {};
              }
            });
  }
}

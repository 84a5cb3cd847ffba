package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.Environment.require;

import io.meridel.checker.Stamp;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.zip.CRC32;

/**
 * Checks a consumer group from what its members do. It takes causality from the stamps in the
 * payloads, and uses no cursor.
 */
final class ConsumerChecker {
  /** One assignment of one partition. {@code viewId} is its server's at the time. */
  static final class Tenure {
    final SimulatedConsumer owner;
    final int partition;
    final long epoch;
    final String viewId;

    /** For each client, the highest counter in the past of a message of this assignment. */
    private final Map<Integer, Long> past = new HashMap<>();

    private final Set<SentMessage> messages = new HashSet<>();

    private Tenure(SimulatedConsumer owner, int partition, long epoch, String viewId) {
      this.owner = owner;
      this.partition = partition;
      this.epoch = epoch;
      this.viewId = viewId;
    }

    /** The app has asked for its unacknowledged messages again. */
    void restart() {
      past.clear();
      messages.clear();
    }
  }

  private final Simulation simulation;
  private final int partitionCount;
  private final List<Tenure> tenures = new ArrayList<>();
  private final Map<Integer, Tenure> lastTenuresByPartition = new HashMap<>();
  private final Map<SentMessage, Map<Integer, Long>> pastsByMessage = new HashMap<>();
  private final Map<SentMessage, Integer> processCounts = new HashMap<>();

  /** For each partition and client, the counter up to which all messages are processed. */
  private final Map<List<Integer>, Long> checkedCounters = new HashMap<>();

  ConsumerChecker(Simulation simulation, int partitionCount) {
    this.simulation = simulation;
    this.partitionCount = partitionCount;
  }

  /** The key is the second level of the subject. */
  int computePartition(SentMessage message) {
    CRC32 checksum = new CRC32();
    checksum.update(
        String.valueOf(message.subject).split("/", -1)[1].getBytes(StandardCharsets.UTF_8));
    return (int) (checksum.getValue() % partitionCount);
  }

  /** Two assignments that are made in one view do not overlap, and their epochs rise. */
  Tenure recordAssigned(SimulatedConsumer owner, int partition, long epoch, String viewId) {
    for (Tenure other : listTenures(partition)) {
      require(
          !other.viewId.equals(viewId),
          () -> owner + " and " + other.owner + " got partition " + partition + " in one view");
    }
    Tenure tenure = new Tenure(owner, partition, epoch, viewId);
    Tenure last = lastTenuresByPartition.put(partition, tenure);
    require(
        last == null || !last.viewId.equals(viewId) || last.epoch < epoch,
        () -> "the epoch of partition " + partition + " does not rise at " + owner);
    tenures.add(tenure);
    simulation.getCounters().increment("partitions assigned");
    return tenure;
  }

  void recordEnded(Tenure tenure) {
    tenures.remove(tenure);
  }

  /** An assignment has each message once, and none after a successor. */
  void recordReceived(Tenure tenure, SentMessage message) {
    require(
        tenure.messages.add(message)
            && tenure.past.getOrDefault(message.client, 0L) < message.counter,
        () -> tenure.owner + " got " + message + " twice, or after a successor");
    computePast(message)
        .forEach((client, counter) -> tenure.past.merge(client, counter, Math::max));
  }

  /** Some member has processed each earlier message of the partition before. */
  void recordProcessed(SentMessage message) {
    if (processCounts.merge(message, 1, Integer::sum) > 1) {
      simulation.getCounters().increment("messages processed again");
    }
    simulation.getCounters().increment("messages processed");
    int partition = computePartition(message);
    computePast(message)
        .forEach(
            (client, lastCounter) -> {
              List<Integer> key = List.of(partition, client);
              for (long counter = checkedCounters.getOrDefault(key, 0L) + 1;
                  counter <= lastCounter;
                  counter++) {
                SentMessage earlier = simulation.getClients().get(client).getMessage(counter);
                require(
                    earlier.refused
                        || computePartition(earlier) != partition
                        || isProcessed(earlier),
                    () -> message + " is processed before its predecessor " + earlier);
              }
              checkedCounters.merge(key, lastCounter, Math::max);
            });
  }

  boolean isProcessed(SentMessage message) {
    return processCounts.containsKey(message);
  }

  int countRepeated() {
    return (int) processCounts.values().stream().filter(count -> count > 1).count();
  }

  boolean hasProcessedAll() {
    return simulation.getClients().stream()
        .flatMap(client -> client.getMessages().stream())
        .allMatch(message -> !message.isStored() || isProcessed(message));
  }

  /** Returns whether each partition has one owner among {@code members}, in equal shares. */
  boolean isBalanced(List<SimulatedConsumer> members) {
    List<Tenure> own = tenures.stream().filter(tenure -> members.contains(tenure.owner)).toList();
    return own.size() == partitionCount
        && own.stream().map(tenure -> tenure.partition).distinct().count() == partitionCount
        && members.stream()
            .map(member -> own.stream().filter(tenure -> tenure.owner.equals(member)).count())
            .allMatch(
                count ->
                    count >= partitionCount / members.size()
                        && count <= Math.ceilDiv(partitionCount, members.size()));
  }

  private List<Tenure> listTenures(int partition) {
    return tenures.stream()
        .filter(tenure -> tenure.partition == partition && tenure.owner.isJoined())
        .toList();
  }

  /** Returns the highest counter of each client among {@code message} and its predecessors. */
  private Map<Integer, Long> computePast(SentMessage message) {
    List<SentMessage> pending = new ArrayList<>(List.of(message));
    while (!pending.isEmpty()) {
      SentMessage next = pending.getLast();
      List<SentMessage> causes = pastsByMessage.containsKey(next) ? List.of() : listCauses(next);
      if (!pending.addAll(
          causes.stream().filter(cause -> !pastsByMessage.containsKey(cause)).toList())) {
        Map<Integer, Long> past = new HashMap<>(Map.of(next.client, next.counter));
        causes.forEach(
            cause ->
                pastsByMessage
                    .getOrDefault(cause, Map.of())
                    .forEach((client, counter) -> past.merge(client, counter, Math::max)));
        pastsByMessage.putIfAbsent(pending.removeLast(), past);
      }
    }
    return pastsByMessage.getOrDefault(message, Map.of());
  }

  private List<SentMessage> listCauses(SentMessage message) {
    Stamp stamp = new Stamp();
    require(stamp.parse(ByteBuffer.wrap(message.payload), 0), () -> message + " has no stamp");
    List<SimulatedClient> clients = simulation.getClients();
    List<SentMessage> causes = new ArrayList<>();
    if (stamp.getPreviousCounter() > 0) {
      causes.add(clients.get(message.client).getMessage(stamp.getPreviousCounter()));
    }
    IntStream.range(0, stamp.getObservationCount())
        .mapToObj(
            index ->
                clients
                    .get(stamp.getObservedClient(index))
                    .getMessage(stamp.getObservedCounter(index)))
        .forEach(causes::add);
    return causes;
  }
}

package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;

import io.meridel.checker.Stamp;
import io.meridel.protocol.Subscription;
import io.meridel.services.admin.AdminException;
import io.meridel.services.admin.ConsumerGroups;
import io.meridel.services.admin.DurableSubscriptions;
import io.meridel.testing.simulation.ConsumerChecker.Tenure;
import io.meridel.wire.Batch;
import io.meridel.wire.Frontier;
import io.meridel.wire.PartitionCursor;
import io.meridel.wire.PartitionCursor.Overlap;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.MessageReader;
import io.meridel.wire.message.SubjectLevels;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A member of a consumer group. Like the Java client it reads the partitions at one cursor
 * together, acknowledges periodically, and loses its partitions with its connection.
 */
final class SimulatedConsumer {
  private static final long STEP_INTERVAL_MICROS = 50 * MILLISECOND;

  private final ConsumerWorkload group;
  private final Simulation simulation;
  private final String name;
  private SimulatedServer server;
  private @Nullable Session session;
  private boolean stopped;
  private boolean hanging;
  private boolean hangsAtAssignment;
  private int contestedCount;
  private @Nullable AdminException lastError;

  SimulatedConsumer(ConsumerWorkload group, String name, SimulatedServer server) {
    this.group = group;
    this.simulation = group.simulation;
    this.name = name;
    this.server = server;
    simulation.repeat(() -> STEP_INTERVAL_MICROS, this::runStep);
  }

  /** Closes the connection with no last acknowledgement, until the result is run. */
  Runnable kill() {
    stopped = true;
    closeSession();
    return () -> stopped = false;
  }

  /** Does nothing, with the connection open, until the result is run. */
  Runnable hang() {
    hanging = true;
    return () -> hanging = false;
  }

  void hangAtNextAssignment() {
    hangsAtAssignment = true;
  }

  void moveTo(SimulatedServer target) {
    closeSession();
    server = target;
  }

  boolean isJoined() {
    return session != null && session.process.isAlive();
  }

  /** Returns the epoch of each partition that it reads. */
  Map<Integer, Long> getEpochs() {
    Map<Integer, Long> epochs = new TreeMap<>();
    if (session != null && isJoined()) {
      session.partitions.forEach((number, partition) -> epochs.put(number, partition.tenure.epoch));
    }
    return epochs;
  }

  int getContestedCount() {
    return contestedCount;
  }

  @Nullable AdminException getLastError() {
    return lastError;
  }

  @Override
  public String toString() {
    return name + " at " + server;
  }

  private void runStep() {
    if (!isJoined()) {
      closeSession();
    }
    ServerProcess process = server.getProcess();
    if (stopped || hanging || process == null) {
      return;
    }
    Session current = session == null ? new Session(process) : session;
    session = current;
    process.execute(current::runStep);
  }

  private void closeSession() {
    Session closed = session;
    session = null;
    if (closed != null) {
      closed.partitions.values().forEach(partition -> group.checker.recordEnded(partition.tenure));
      closed.partitions.clear();
      closed.process.execute(closed::leave);
    }
  }

  private void trace(String event) {
    simulation.getEnvironment().trace().record(Trace.Level.CLIENTS, name, () -> event);
  }

  private static final class Partition {
    final Tenure tenure;
    Frontier cursor;
    Frontier reportedCursor;

    /** The database's cursor as the member last read or wrote it. */
    Frontier storedCursor = Frontier.EMPTY;

    @Nullable Reader reader;
    boolean revoked;

    Partition(Tenure tenure, Frontier cursor) {
      this.tenure = tenure;
      this.cursor = cursor;
      reportedCursor = cursor;
    }
  }

  private static final class Reader {
    final Subscription subscription;
    boolean awaitsBatch;

    Reader(Subscription subscription) {
      this.subscription = subscription;
    }
  }

  /** One membership at one process. */
  private final class Session implements ConsumerGroups.Listener {
    final ServerProcess process;
    final Map<Integer, Partition> partitions = new TreeMap<>();
    private final List<Reader> readers = new ArrayList<>();
    private ConsumerGroups.@Nullable Membership membership;

    Session(ServerProcess process) {
      this.process = process;
    }

    @Override
    public void onAttached(Frontier cursor, boolean afterGap) {
      trace("joins at " + server);
    }

    @Override
    public void onAssigned(PartitionCursor assignment) {
      trace("gets " + assignment);
      if (!equals(session)) {
        return;
      }
      hanging |= hangsAtAssignment;
      contestedCount += assignment.isContested() ? assignment.partitions().size() : 0;
      String viewId = process.getNode().getStatus().view().id();
      for (int number : assignment.partitions()) {
        Tenure tenure =
            group.checker.recordAssigned(
                SimulatedConsumer.this, number, assignment.epoch(), viewId);
        partitions.put(number, new Partition(tenure, assignment.cursor()));
      }
    }

    @Override
    public void onRevoked(List<Integer> numbers) {
      trace("must release " + numbers);
      numbers.stream()
          .map(partitions::get)
          .filter(Objects::nonNull)
          .forEach(partition -> partition.revoked = true);
    }

    @Override
    public void onEnded(AdminException cause) {
      trace("is refused: " + cause.getMessage());
      lastError = cause;
      if (cause.getCode() != ErrorCode.UNAVAILABLE) {
        stopped = true;
      }
      if (equals(session)) {
        closeSession();
      }
    }

    void leave() {
      readers.forEach(reader -> reader.subscription.close());
      readers.clear();
      if (membership != null) {
        membership.leave();
      }
    }

    void runStep() {
      if (!equals(session)) {
        return;
      }
      if (membership == null) {
        try {
          membership =
              getSubscriptions()
                  .groups
                  .join(
                      ConsumerWorkload.NAME, SimulatedDurable.CALLER, group.createRequest(), this);
        } catch (AdminException refusal) {
          onEnded(refusal);
        }
      } else if (membership.renew()) {
        sendReport(membership);
        openReaders(membership);
        List.copyOf(readers).forEach(this::pollReader);
      }
    }

    private void sendReport(ConsumerGroups.Membership member) {
      List<PartitionCursor> entries = new ArrayList<>();
      List<Integer> released = new ArrayList<>();
      partitions.forEach(
          (number, partition) -> {
            if (!partition.cursor.equals(partition.reportedCursor)) {
              partition.reportedCursor = partition.cursor;
              entries.add(
                  new PartitionCursor(
                      List.of(number), partition.tenure.epoch, Overlap.NONE, partition.cursor));
            }
            if (partition.revoked) {
              released.add(number);
              group.checker.recordEnded(partition.tenure);
            }
          });
      released.forEach(partitions::remove);
      if (!entries.isEmpty() || !released.isEmpty()) {
        member.acknowledge(
            entries,
            released,
            () -> simulation.getCounters().increment("partition reports stored"));
      }
    }

    private void openReaders(ConsumerGroups.Membership member) {
      Map<Frontier, Reader> readersByStart = new LinkedHashMap<>();
      for (Partition partition : partitions.values()) {
        if (partition.reader == null) {
          partition.storedCursor = group.readStoredCursor(partition.tenure.partition);
          if (!partition.storedCursor.isEmpty()) {
            member.markOwnCursor();
          }
          partition.reader =
              readersByStart.computeIfAbsent(
                  partition.cursor.join(partition.storedCursor),
                  start ->
                      new Reader(
                          process
                              .getNode()
                              .openPinnedSubscription(
                                  new Subscription.Start.After(start),
                                  false,
                                  ConsumerWorkload.NAME)));
        }
      }
      readers.addAll(readersByStart.values());
      for (Reader reader : List.copyOf(readers)) {
        if (partitions.values().stream().noneMatch(partition -> reader.equals(partition.reader))) {
          reader.subscription.close();
          readers.remove(reader);
        }
      }
    }

    private void pollReader(Reader reader) {
      while (equals(session) && !hanging && !reader.awaitsBatch && readers.contains(reader)) {
        Subscription.Event event = reader.subscription.poll();
        if (!(event instanceof Subscription.Messages messages)) {
          Environment.require(event == null, () -> SimulatedConsumer.this + " got " + event);
          return;
        }
        reader.awaitsBatch = true;
        reader.subscription.readBatch(
            messages,
            batch -> {
              if (batch == null && equals(session)) {
                closeSession();
              } else if (batch != null) {
                consumeMessages(reader, messages, batch);
                reader.awaitsBatch = false;
              }
            });
        if (reader.awaitsBatch) {
          simulation.schedule(MILLISECOND, () -> process.execute(() -> pollReader(reader)));
        }
      }
    }

    private void consumeMessages(Reader reader, Subscription.Messages messages, Batch batch) {
      MessageReader block = MessageBlock.parseBody(batch.getBody()).createReader();
      SubjectLevels levels = new SubjectLevels();
      Stamp stamp = new Stamp();
      for (int offset = 0; offset < messages.count(); offset++) {
        long sequence = messages.firstSequence() + offset;
        block.advanceTo(Math.toIntExact(sequence - batch.header().firstSequence()));
        Frontier cursor = messages.cursorBefore().advance(messages.stream(), sequence);
        Partition owned =
            partitions.get(block.readLevels(levels).computePartition(group.partitioning));
        if (owned != null
            && reader.equals(owned.reader)
            && stamp.parse(SentMessage.readContent(block), 0)) {
          processMessage(
              owned,
              simulation.getClients().get(stamp.getClient()).getMessage(stamp.getCounter()),
              cursor);
        }
        partitions.values().stream()
            .filter(partition -> reader.equals(partition.reader))
            .forEach(partition -> partition.cursor = cursor);
      }
    }

    private void processMessage(Partition partition, SentMessage message, Frontier cursor) {
      group.checker.recordReceived(partition.tenure, message);
      if (group.commit(partition.tenure.partition, partition.storedCursor, cursor, message)) {
        partition.storedCursor = group.readStoredCursor(partition.tenure.partition);
      } else {
        partition.reader = null;
        partition.tenure.restart();
      }
    }

    private DurableSubscriptions getSubscriptions() {
      return process.getNode().getAdministration().durableSubscriptions;
    }
  }
}

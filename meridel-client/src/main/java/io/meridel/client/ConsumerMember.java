package io.meridel.client;

import io.meridel.client.Assignment.State;
import io.meridel.client.protocol.CausalContext;
import io.meridel.wire.Frontier;
import io.meridel.wire.PartitionCursor;
import io.meridel.wire.Partitioning;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.client.Token;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A member of a consumer group. It loses its partitions with its connection, and joins again by
 * itself at any server. It is thread-safe: the monitor of the {@link ExchangeTable} guards it.
 */
public final class ConsumerMember implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(ConsumerMember.class.getName());
  private static final long RENEWAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** It counts from a renewal's transmission, so it ends before the server's timeout does. */
  private static final long LEASE_NANOS =
      TimeUnit.MILLISECONDS.toNanos(ClientProtocol.MEMBER_TIMEOUT_MILLIS) - RENEWAL_INTERVAL_NANOS;

  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(5);

  final ExchangeTable table;
  final long clusterId;
  final Partitioning partitioning;
  final boolean borrowMessages;
  final ConsumerListener listener;
  final ConsumerCallbacks callbacks;
  private final boolean manualAcknowledgement;
  private final Duration processingTimeout;
  private final Receiver receiver;
  private final PartitionReaders readers;
  private final PartitionReports reports;

  /** Runs the callbacks about assignments, in order. */
  private final SerialExecutor executor;

  private final CompletableFuture<Boolean> started = new CompletableFuture<>();
  private final LongConsumer tickListener = this::runTimers;
  private final long createdAtNanos = System.nanoTime();
  private final Map<Integer, Assignment> assignments = new TreeMap<>();
  private long id;
  private long renewedAtNanos;
  private long leaseEndNanos = createdAtNanos;
  private long trimRetryNanos = createdAtNanos;

  /** Whether the present server has accepted the membership. */
  private boolean joined;

  private boolean closed;

  ConsumerMember(
      ExchangeTable table,
      Executor threads,
      CausalContext context,
      long clusterId,
      ConsumerOptions options,
      ConsumerListener listener) {
    this.table = table;
    this.clusterId = clusterId;
    this.listener = listener;
    partitioning = options.partitioning;
    manualAcknowledgement = options.manualAcknowledgement;
    processingTimeout = options.processingTimeout;
    borrowMessages = options.subscription.borrowMessages;
    receiver = new Receiver(options.subscription);
    readers = new PartitionReaders(this, threads, context, options.subscription);
    reports = new PartitionReports(table, threads);
    executor = new SerialExecutor(threads);
    callbacks = new ConsumerCallbacks(listener, this::failMembership);
  }

  /** Returns the assignments whose messages the listener gets now, in the order of partitions. */
  public List<Assignment> listAssignments() {
    synchronized (table) {
      return assignments.values().stream().filter(each -> each.state == State.READING).toList();
    }
  }

  /**
   * Leaves the group. It waits for a running callback, calls {@link ConsumerListener#onRevoked},
   * and waits up to 5 s until the acknowledgements are stored.
   */
  @Override
  public void close() {
    synchronized (table) {
      if (closed) {
        return;
      }
      closed = true;
      stopReading();
    }
    callbacks.finish(processingTimeout);
    leaveGroup();
  }

  void start(Duration timeout) {
    Ticker.register(tickListener);
    synchronized (table) {
      id = table.open(receiver);
    }
    try {
      MeridelException.awaitResult(
          started,
          timeout,
          () ->
              "no server accepted the member within "
                  + timeout.toMillis()
                  + " ms"
                  + receiver.reason);
    } catch (MeridelException e) {
      close();
      throw e;
    }
  }

  void regroupReaders() {
    table.notifyAll();
    if (readers.regroup(id, listAssignments())) {
      executor.execute(callbacks::reportDrained);
    }
  }

  /**
   * Waits while the server may have given the partitions away, as after a pause of this process.
   * Returns false once {@code isNeeded} does.
   */
  boolean awaitValidLease(BooleanSupplier isNeeded) {
    while (isNeeded.getAsBoolean()) {
      if (System.nanoTime() - leaseEndNanos < 0) {
        return true;
      }
      try {
        table.wait();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IllegalStateException("interrupted while the membership is renewed", e);
      }
    }
    return false;
  }

  void acknowledgeIfAutomatic(Message message, Assignment assignment) {
    if (!manualAcknowledgement) {
      synchronized (table) {
        assignment.markAcknowledged(message);
        CompletableFuture<?> unused = reports.markAcknowledged();
      }
    }
  }

  CompletableFuture<@Nullable Void> awaitNextReport(Assignment acknowledged) {
    CompletableFuture<@Nullable Void> result = reports.markAcknowledged().copy();
    if (acknowledged.state == State.RELEASING) {
      releasePartitions();
    }
    return result;
  }

  /**
   * The acknowledgements of another owner, as across a split, let the server trim what a slow
   * reader has not read. A new assignment starts after those, so only a repeated error is final.
   */
  void onReaderFailed(MeridelException error) {
    synchronized (table) {
      long nowNanos = System.nanoTime();
      if (error.getCode() == ErrorCode.CURSOR_TRIMMED && !joined) {
        return;
      }
      if (error.getCode() == ErrorCode.CURSOR_TRIMMED && nowNanos - trimRetryNanos >= 0) {
        trimRetryNanos = nowNanos + processingTimeout.toNanos();
        restartMembership("the member joins its group again: " + error.getMessage());
        return;
      }
    }
    failMembership(error);
  }

  void failMembership(MeridelException error) {
    synchronized (table) {
      if (closed) {
        return;
      }
      closed = true;
      stopReading();
    }
    if (!started.completeExceptionally(error)) {
      executor.execute(
          () -> {
            callbacks.finish(processingTimeout);
            leaveGroup();
            listener.onError(error);
          });
    } else {
      Ticker.unregister(tickListener);
    }
  }

  private void stopReading() {
    for (Assignment assignment : assignments.values()) {
      assignment.detachReader();
      assignment.state = State.REVOKING;
    }
    regroupReaders();
  }

  private void leaveGroup() {
    CompletableFuture<?> stored;
    synchronized (table) {
      stored =
          joined
              ? reports.sendReport(id, assignments.values(), List.of())
              : CompletableFuture.completedFuture(null);
      assignments.values().forEach(assignment -> assignment.state = State.RELEASED);
      assignments.clear();
    }
    try {
      MeridelException.awaitResult(stored, CONFIRMATION_TIMEOUT, () -> "no answer");
    } catch (MeridelException e) {
      LOGGER.log(System.Logger.Level.WARNING, "the last acknowledgements may not be stored", e);
    }
    Ticker.unregister(tickListener);
    synchronized (table) {
      table.cancel(id);
      losePartitions();
    }
  }

  private void runTimers(long unusedElapsedMillis) {
    long nowNanos = System.nanoTime();
    synchronized (table) {
      if (!joined) {
        return;
      }
      if (!closed
          && nowNanos - callbacks.getBusySinceNanos(nowNanos) > processingTimeout.toNanos()) {
        restartMembership(
            "a callback has run for over the processing timeout of "
                + processingTimeout.toMillis()
                + " ms, so the member has left its group until that returns");
        return;
      }
      if (nowNanos - renewedAtNanos >= RENEWAL_INTERVAL_NANOS) {
        renewMembership();
        if (readers.hasSeveral()) {
          regroupReaders();
        }
      }
      releasePartitions();
      if (reports.isDue(nowNanos)) {
        CompletableFuture<?> unused = reports.sendReport(id, assignments.values(), List.of());
      }
    }
  }

  private void renewMembership() {
    renewedAtNanos = System.nanoTime();
    table.send(new ClientFrame.RenewMembership(id, renewedAtNanos - createdAtNanos));
  }

  private void restartMembership(String reason) {
    CompletableFuture<?> unused = reports.sendReport(id, assignments.values(), List.of());
    table.cancel(id);
    losePartitions();
    executor.execute(
        () -> {
          LOGGER.log(System.Logger.Level.WARNING, reason);
          callbacks.run(this::rejoinGroup);
        });
  }

  private void rejoinGroup() {
    synchronized (table) {
      if (!closed) {
        id = table.open(receiver);
      }
    }
  }

  private void addAssignments(PartitionCursor start) {
    List<Assignment> added =
        start.partitions().stream().map(each -> new Assignment(this, each, start)).toList();
    added.forEach(assignment -> assignments.put(assignment.getPartition(), assignment));
    executor.execute(
        () -> {
          added.forEach(callbacks::reportAssigned);
          synchronized (table) {
            added.forEach(
                each -> each.confirmsContest = each.state == State.STARTING && each.isContested());
            changeStates(added, State.STARTING, State.READING);
            regroupReaders();
          }
        });
  }

  private void revokePartitions(List<Integer> partitions) {
    List<Assignment> revoked =
        partitions.stream().map(assignments::get).filter(Objects::nonNull).toList();
    for (Assignment assignment : revoked) {
      assignment.detachReader();
      assignment.state = State.REVOKING;
    }
    regroupReaders();
    executor.execute(
        () -> {
          callbacks.reportRevoked(revoked);
          synchronized (table) {
            long deadlineNanos = System.nanoTime() + processingTimeout.toNanos();
            revoked.forEach(assignment -> assignment.releaseDeadlineNanos = deadlineNanos);
            changeStates(revoked, State.REVOKING, State.RELEASING);
            releasePartitions();
          }
        });
  }

  private void releasePartitions() {
    long nowNanos = System.nanoTime();
    List<Assignment> released =
        assignments.values().stream()
            .filter(each -> each.state == State.RELEASING)
            .filter(each -> each.isIdle() || nowNanos - each.releaseDeadlineNanos >= 0)
            .toList();
    if (!released.isEmpty()) {
      List<Integer> partitions = released.stream().map(Assignment::getPartition).toList();
      CompletableFuture<?> unused = reports.sendReport(id, assignments.values(), partitions);
      changeStates(released, State.RELEASING, State.RELEASED);
      partitions.forEach(assignments::remove);
    }
  }

  private void losePartitions() {
    List<Assignment> lost = List.copyOf(assignments.values());
    for (Assignment assignment : lost) {
      assignment.detachReader();
      assignment.state = State.LOST;
    }
    assignments.clear();
    joined = false;
    leaseEndNanos = createdAtNanos;
    regroupReaders();
    reports.failReports();
    executor.execute(() -> callbacks.reportRevoked(lost));
  }

  private static void changeStates(List<Assignment> changed, State expected, State next) {
    changed.stream().filter(each -> each.state == expected).forEach(each -> each.state = next);
  }

  /** The membership in the present connection. */
  private final class Receiver implements Exchange {
    private final String name;
    private final List<String> filters;
    private final ClientFrame.StartPosition start;
    private Frontier startCursor;
    private List<ClientFrame.PreviousJoin> previous = List.of();
    private volatile String reason = "";

    Receiver(SubscriptionOptions options) {
      name = options.durableName;
      filters = List.copyOf(options.filters);
      start = options.start;
      startCursor =
          options.cursor == null ? Frontier.EMPTY : options.cursor.requireCluster(clusterId);
    }

    @Override
    public ClientFrame createOpeningFrame(long exchangeId) {
      return new ClientFrame.JoinConsumers(
          new ClientFrame.Subscribe(
              exchangeId, filters, start, Frontier.EMPTY, false, name, startCursor, 0),
          partitioning,
          started.isDone() ? previous : List.of());
    }

    @Override
    public boolean onReply(ServerFrame.Reply reply, ByteBuffer frameBuffer) {
      if (reply instanceof ServerFrame.DurableAttached attached) {
        previous = List.of(new ClientFrame.PreviousJoin(attached.identity(), attached.skipped()));
      } else if (reply instanceof ServerFrame.Subscribed subscribed) {
        acceptJoin(subscribed.cursor());
      } else if (reply instanceof ServerFrame.SubscribedAfterGap subscribed) {
        if (!started.isDone()) {
          Token cursor = new Token(clusterId, subscribed.cursor());
          executor.execute(() -> callbacks.run(() -> listener.onGap(cursor)));
        }
        acceptJoin(subscribed.cursor());
      } else if (reply instanceof ServerFrame.MembershipRenewed renewed) {
        leaseEndNanos = createdAtNanos + renewed.clientTime() + LEASE_NANOS;
        table.notifyAll();
      } else if (reply instanceof ServerFrame.PartitionsAcknowledged) {
        reports.onConfirmed();
      } else if (closed) {
        return false;
      } else if (reply instanceof ServerFrame.PartitionsAssigned assigned) {
        addAssignments(assigned.assignment());
      } else {
        revokePartitions(
            Exchange.requireType(reply, ServerFrame.PartitionsRevoked.class).partitions());
      }
      return false;
    }

    @Override
    public void onUnavailable(String cause) {
      reason = ": " + cause;
      losePartitions();
    }

    @Override
    public boolean onDisconnected() {
      losePartitions();
      return closed;
    }

    @Override
    public void onFailure(MeridelException error) {
      losePartitions();
      failMembership(error);
    }

    @Override
    public void onClientClosed() {
      closed = true;
      callbacks.stop();
      losePartitions();
      started.completeExceptionally(MeridelException.createClosed());
      Ticker.unregister(tickListener);
    }

    private void acceptJoin(Frontier cursor) {
      startCursor = cursor;
      joined = true;
      renewMembership();
      started.complete(true);
    }
  }
}

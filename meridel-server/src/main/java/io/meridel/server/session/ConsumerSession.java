package io.meridel.server.session;

import io.meridel.protocol.Subscription;
import io.meridel.server.loop.NodeLoop;
import io.meridel.services.admin.AdminException;
import io.meridel.services.admin.ConsumerGroups;
import io.meridel.services.admin.DurableSubscriptions;
import io.meridel.wire.Frontier;
import io.meridel.wire.PartitionCursor;
import io.meridel.wire.Partitioning;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.message.SubjectFilter;
import io.meridel.wire.message.SubjectLevels;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One connection's membership of a consumer group. It passes the frames to the node's thread. */
final class ConsumerSession implements ConsumerGroups.Listener {
  /**
   * A reader of at least this part of all messages gets whole batches as they are stored, and skips
   * the other partitions itself. See journal/consumer-groups.md.
   */
  private static final int MAX_WHOLE_BATCH_READERS = 8;

  /** A report takes one frame for each partition at most. */
  private static final int MAX_UNANSWERED_FRAMES = 4 * Partitioning.MAX_PARTITION_COUNT;

  final List<SubjectFilter> filters;

  /** The subscriptions that end with the membership. Only the connection's thread uses it. */
  final Set<Long> readerIds = new HashSet<>();

  private final NodeLoop loop;
  private final long id;
  private final String name;
  private final Partitioning partitioning;
  private final DurableSubscriptions.Request request;
  private final Consumer<ServerFrame> replySender;
  private final Consumer<AdminException> failureHandler;
  private final AtomicInteger unansweredCount = new AtomicInteger();

  /** Only the node's thread uses it. */
  private ConsumerGroups.@Nullable Membership membership;

  private volatile boolean joined;

  /** {@code replySender} and {@code failureHandler} are thread-safe. */
  ConsumerSession(
      NodeLoop loop,
      ClientFrame.JoinConsumers join,
      List<SubjectFilter> filters,
      Consumer<ServerFrame> replySender,
      Consumer<AdminException> failureHandler) {
    this.loop = loop;
    this.filters = filters;
    this.replySender = replySender;
    this.failureHandler = failureHandler;
    id = join.request().id();
    name = join.request().durableName();
    partitioning = join.partitioning();
    request = createRequest(join, filters);
  }

  void join(DurableSubscriptions.Caller caller) {
    loop.execute(
        () -> {
          try {
            membership = getSubscriptions().groups.join(name, caller, request, this);
          } catch (AdminException refusal) {
            failureHandler.accept(refusal);
          }
        });
  }

  void leave() {
    runOnNode(ConsumerGroups.Membership::leave);
  }

  /** Returns the request of the subscription that serves {@code read}. */
  ClientFrame.Subscribe prepareRead(ClientFrame.ReadPartitions read) {
    if (!joined) {
      throw new IllegalArgumentException("membership " + id + " has not been accepted");
    }
    if (read.ownCursor()) {
      runOnNode(ConsumerGroups.Membership::markOwnCursor);
    }
    return new ClientFrame.Subscribe(
        read.id(),
        List.of(),
        ClientFrame.StartPosition.AFTER_CURSOR,
        read.cursor(),
        false,
        name,
        Frontier.EMPTY,
        read.creditBytes());
  }

  /** Returns null if the reader of {@code partitions} gets all that the filters match. */
  @Nullable Predicate<SubjectLevels> createSelector(List<Integer> partitions) {
    BitSet selected = partitioning.createSet(partitions);
    int maxReaderCount =
        filters.stream().anyMatch(SubjectFilter::matchesEverything) ? MAX_WHOLE_BATCH_READERS : 1;
    return selected.cardinality() * maxReaderCount >= partitioning.partitionCount()
        ? null
        : subject -> selected.get(subject.computePartition(partitioning));
  }

  void acknowledge(ClientFrame.AcknowledgePartitions frame) {
    SessionException.checkLimit(
        "cursors in an acknowledgement", frame.cursors().size(), partitioning.partitionCount());
    for (PartitionCursor entry : frame.cursors()) {
      SessionException.checkLimit(
          "cursor entries", entry.cursor().size(), SessionConfig.MAX_TOKEN_ENTRIES);
    }
    Runnable reply = expectReply(new ServerFrame.PartitionsAcknowledged(id));
    runOnNode(member -> member.acknowledge(frame.cursors(), frame.releasedPartitions(), reply));
  }

  void renew(long clientTime) {
    Runnable reply = expectReply(new ServerFrame.MembershipRenewed(id, clientTime));
    runOnNode(
        member -> {
          if (member.renew()) {
            reply.run();
          }
        });
  }

  @Override
  public void onAttached(Frontier cursor, boolean afterGap) {
    joined = true;
    DurableSubscriptions.Resumption attached = getSubscriptions().getResumption(name);
    replySender.accept(
        new ServerFrame.DurableAttached(
            id,
            attached.identity(),
            attached.attachmentNumber(),
            DurableSubscriptions.hashFilters(request.filters()),
            attached.skipped()));
    replySender.accept(
        afterGap && request.acceptsGap()
            ? new ServerFrame.SubscribedAfterGap(id, cursor)
            : new ServerFrame.Subscribed(id, cursor));
  }

  @Override
  public void onAssigned(PartitionCursor assignment) {
    replySender.accept(new ServerFrame.PartitionsAssigned(id, assignment));
  }

  @Override
  public void onRevoked(List<Integer> partitions) {
    replySender.accept(new ServerFrame.PartitionsRevoked(id, partitions));
  }

  @Override
  public void onEnded(AdminException cause) {
    failureHandler.accept(cause);
  }

  /** A server that has not heard of the group creates it at the cursor of the last join. */
  private static DurableSubscriptions.Request createRequest(
      ClientFrame.JoinConsumers join, List<SubjectFilter> filters) {
    ClientFrame.Subscribe subscribe = join.request();
    Subscription.Start start =
        switch (join.previous().isEmpty()
            ? subscribe.start()
            : ClientFrame.StartPosition.AFTER_CURSOR) {
          case BEGINNING, EARLIEST -> new Subscription.Start.Earliest();
          case LATEST -> new Subscription.Start.Latest();
          case AFTER_CURSOR -> new Subscription.Start.After(subscribe.acknowledgedCursor());
        };
    return new DurableSubscriptions.Request(
        start,
        Stream.concat(
                filters.stream().map(SubjectFilter::toString),
                Stream.of(join.partitioning().formatTerm()))
            .toList(),
        NativeSubscription.acceptsGap(subscribe),
        Frontier.EMPTY,
        join.previous().stream()
            .findFirst()
            .map(
                last ->
                    new DurableSubscriptions.Resumption(last.identity(), 0, last.skipped(), true))
            .orElse(null),
        false);
  }

  private Runnable expectReply(ServerFrame reply) {
    SessionException.checkLimit(
        "unanswered frames of a member", unansweredCount.incrementAndGet(), MAX_UNANSWERED_FRAMES);
    return () -> {
      unansweredCount.decrementAndGet();
      replySender.accept(reply);
    };
  }

  private void runOnNode(Consumer<ConsumerGroups.Membership> action) {
    loop.execute(
        () -> {
          if (membership != null) {
            action.accept(membership);
          }
        });
  }

  private DurableSubscriptions getSubscriptions() {
    return loop.getNode().getAdministration().durableSubscriptions;
  }
}

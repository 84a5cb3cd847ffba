package io.meridel.server.session;

import io.meridel.core.node.Node;
import io.meridel.protocol.NodeListener;
import io.meridel.protocol.Publisher;
import io.meridel.protocol.Subscription;
import io.meridel.server.loop.NodeLoop;
import io.meridel.server.net.NettyBuffer;
import io.meridel.services.admin.AdminException;
import io.meridel.services.group.Groups;
import io.meridel.services.retained.FakeRetainedSource;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.CausalOrder;
import io.meridel.wire.FirstCopy;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.LostRange;
import io.meridel.wire.message.BatchAssembler;
import io.meridel.wire.message.Compression;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node with one stream, which stores and delivers each run as one batch. It is confined to the
 * loop's thread. Batch reads complete later and in random order, as reads from a disk do.
 */
@SuppressWarnings("NonAtomicVolatileUpdate") // Only the thread of the node writes lastSequence.
public final class FakeNode {
  public static final long STREAM = 7;

  /** Every stored run, in order. */
  public final List<StoredRun> runs = new ArrayList<>();

  /** If set, every run is refused. */
  public @Nullable RefusalReason refusal;

  /** Replaces the outcome of a stored run, which leaves its session as a crash would. */
  public @Nullable RefusalReason refusalAfterStoring;

  public int refusedCount;

  public @Nullable String moveReason;

  /** Whether runs are acknowledged as held. */
  public boolean held;

  public List<FirstCopy> firstCopies = List.of();

  public final List<Frontier> previousOutcomeTokens = new ArrayList<>();

  long trimmedSequence;
  long stableSequence;
  int subscriptionCount;
  int readCount;
  boolean readsFromDisk;
  boolean batchesUnobtainable;
  final List<ByteBuf> buffers = new ArrayList<>();

  private final FakeRetainedSource retained = new FakeRetainedSource();
  private final NodeLoop loop;
  private final NodeListener listener;
  private final BatchAssembler assembler = new BatchAssembler(Compression.ZSTD);
  private final TreeMap<Long, Batch> batches = new TreeMap<>();

  /** The last sequence number of each journal record, which is one batch or one loss. */
  private final TreeSet<Long> recordEnds = new TreeSet<>();

  private final List<Long> lostSequences = new ArrayList<>();
  private final List<Runnable> pendingReads = new ArrayList<>();
  private final List<Runnable> pausedWrites = new ArrayList<>();
  private final FakeSessionEnvironment sessionEnvironment = new FakeSessionEnvironment();
  private final Random random = new Random(1);
  private boolean writesPaused;
  private volatile long lastSequence;

  /** A run, the token that it was published with, and a copy of its block. */
  public record StoredRun(ProducerRun run, Frontier token, SharedBuffer block) {}

  FakeNode(NodeLoop loop, NodeListener listener) {
    this.loop = loop;
    this.listener = listener;
  }

  /** While paused, accepted runs get no outcome. */
  public void setWritesPaused(boolean paused) {
    writesPaused = paused;
    if (!paused) {
      pausedWrites.forEach(Runnable::run);
      pausedWrites.clear();
    }
  }

  public int getSessionRecordCount() {
    return sessionEnvironment.recordCount;
  }

  /** While paused, no write of a session and no token is confirmed. */
  public void setConfirmationsPaused(boolean paused) {
    sessionEnvironment.confirmationsPaused = paused;
  }

  public int countPausedWrites() {
    return pausedWrites.size();
  }

  /** Adds the last run's message to the retained state. */
  public void retainLastRun() {
    retained.retainFirstMessage(batches.lastEntry().getValue());
  }

  public void trimAll() {
    trimmedSequence = lastSequence;
  }

  /** Passes over one sequence number as lost. */
  public void declareLost() {
    lostSequences.add(++lastSequence);
    recordEnds.add(lastSequence);
    listener.onDelivered();
  }

  void stabilizeAll() {
    stableSequence = lastSequence;
    listener.onStable();
  }

  /** Returns the part of {@link Node} that sessions use. */
  @SuppressWarnings("unchecked")
  Node createProxy() {
    return (Node)
        Proxy.newProxyInstance(
            Node.class.getClassLoader(),
            new Class<?>[] {Node.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "setTime", "recordDelays" -> null;
                  case "runCycle" -> {
                    sessionEnvironment.runCycle(loop.getMonotonicMicros());
                    yield Long.MAX_VALUE;
                  }
                  case "captureFrontier", "findServingFrontier", "getDelivered" ->
                      Frontier.of(STREAM, lastSequence);
                  case "hasDeliveredRun", "hasDeferredBacklog" -> false;
                  case "isServing" -> true;
                  case "getBatchingFactor" -> 1.0;

                  case "getSessions" -> sessionEnvironment.sessions;
                  case "openPublisher" ->
                      new FakePublisher(
                          (ProducerId) arguments[0], (Publisher.Listener) arguments[1]);
                  case "openSubscription", "openPinnedSubscription", "resumeSubscription" ->
                      new FakeSubscription((Subscription.Start) arguments[0]);

                  case "isStable" -> ((Frontier) arguments[0]).get(STREAM) <= stableSequence;
                  case "renewCursorLease", "releaseCursorLease" -> null;
                  case "findMoveReason" -> moveReason;
                  case "coversLostMessage", "attachSubscriber" -> false;
                  case "compareTokens" ->
                      arguments[0].equals(arguments[1]) ? CausalOrder.EQUAL : null;
                  case "compactToken" -> arguments[0];
                  case "getLogBudgetBytes" -> 1L << 30;
                  case "joinGroup" -> {
                    ((Consumer<List<Groups.Member>>) arguments[3])
                        .accept(List.of(new Groups.Member((String) arguments[1], "a")));
                    yield (Runnable) () -> {};
                  }
                  case "awaitComponent" -> {
                    ((Consumer<Boolean>) arguments[0]).accept(true);
                    yield null;
                  }
                  case "hasDelivered" -> true;
                  case "getRetained" -> retained;
                  case "getAdministration" ->
                      throw new AdminException(
                          ErrorCode.CONFLICT, "this node has no durable subscriptions");
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }

  /** Delivers one batch and returns its first sequence number. */
  public long append(ProducerRun run, Frontier token, SharedBuffer block) {
    long first = lastSequence + 1;
    putBatch(first, run, block);
    ByteBuffer copy = ByteBuffer.allocate(block.size()).put(block.getView()).flip();
    runs.add(new StoredRun(run, token, SharedBuffer.wrap(copy)));
    lastSequence += run.count();
    recordEnds.add(lastSequence);
    listener.onDelivered();
    return first;
  }

  /** Reverses the order of the first two runs, which have one message each. */
  public void swapFirstRuns() {
    Collections.swap(runs, 0, 1);
    for (int index = 0; index < 2; index++) {
      putBatch(index + 1, runs.get(index).run(), runs.get(index).block());
    }
  }

  private void putBatch(long first, ProducerRun run, SharedBuffer block) {
    BatchHeader header =
        new BatchHeader(
            STREAM,
            first,
            1,
            "site",
            false,
            1,
            List.of(),
            0,
            Frontier.EMPTY,
            List.of(),
            0,
            List.of(run),
            List.of());
    buffers.add(
        Unpooled.directBuffer()
            .writeBytes(assembler.assemble(header, List.of(block)).bytes().getView()));
    batches.put(first, new Batch(header, NettyBuffer.wrap(buffers.getLast())));
  }

  private final class FakePublisher implements Publisher {
    private final ProducerId producer;
    private final Listener outcomes;
    private boolean refused;

    FakePublisher(ProducerId producer, Listener outcomes) {
      this.producer = producer;
      this.outcomes = outcomes;

      previousOutcomeTokens.add(outcomes.getPreviousOutcomeToken());
    }

    @Override
    public void publish(long firstSequence, int count, Frontier token, SharedBuffer block) {

      if (refused) {
        return;
      }
      if (refusal != null) {
        refused = true;
        refusedCount++;
        outcomes.onRefused(firstSequence, refusal);
        return;
      }
      block.retain();
      pausedWrites.add(
          () -> {
            long first = append(new ProducerRun(producer, firstSequence, count), token, block);
            block.release();
            if (refusalAfterStoring != null) {
              outcomes.onRefused(firstSequence, refusalAfterStoring);
              return;
            }
            outcomes.onStored(
                new Stored(
                    new ProducerRun(producer, firstSequence, count),
                    STREAM,
                    first,
                    token,
                    List.of("a", "b"),
                    held,
                    firstCopies));
          });
      setWritesPaused(writesPaused);
    }

    @Override
    public void close() {}
  }

  private final class FakeSubscription implements Subscription {
    private long sequence;

    FakeSubscription(Start start) {
      subscriptionCount++;
      sequence =
          switch (start) {
            case Start.Earliest _ -> trimmedSequence;
            case Start.Latest _ -> lastSequence;
            case Start.After after -> after.cursor().get(STREAM);
          };
    }

    @Override
    public @Nullable Event poll() {
      if (sequence < trimmedSequence) {
        return new Trimmed(Frontier.of(STREAM, trimmedSequence));
      }
      if (sequence >= lastSequence) {
        return null;
      }
      if (lostSequences.contains(sequence + 1)) {
        sequence++;
        return new Lost(
            new LostRange(LostRange.Kind.STREAM, "7", sequence, sequence),
            getCursor(),
            getCursor());
      }
      long last = batches.floorEntry(sequence + 1).getValue().header().computeLastSequence();
      Event event =
          new Messages(STREAM, sequence + 1, (int) (last - sequence), getCursor(), 1, 1, 0);
      sequence = last;
      return event;
    }

    @Override
    public void readBatch(Messages messages, Consumer<Batch> callback) {
      readCount++;
      Batch batch =
          batchesUnobtainable ? null : batches.floorEntry(messages.firstSequence()).getValue();
      if (!readsFromDisk && random.nextBoolean()) {
        callback.accept(batch);
      } else {
        pendingReads.add(() -> callback.accept(batch));
        loop.execute(() -> pendingReads.remove(random.nextInt(pendingReads.size())).run());
      }
    }

    @Override
    public boolean isUnobtainable(Messages messages) {
      return batchesUnobtainable;
    }

    @Override
    public long getJournalIndex() {
      return recordEnds.headSet(sequence, true).size();
    }

    @Override
    public @Nullable Position findPosition() {
      if (sequence < trimmedSequence || sequence > lastSequence) {
        return null;
      }
      long prefixSequence = Objects.requireNonNullElse(recordEnds.floor(sequence), 0L);
      long index = getJournalIndex();
      return new Position(
          index,
          Frontier.of(STREAM, prefixSequence),
          getCursor(),
          getCursor(),
          Map.of(),
          prefixSequence == sequence ? index : index + 1);
    }

    @Override
    public void reportLag(long lagMicros) {}

    @Override
    public boolean isAtHead() {
      return sequence == lastSequence;
    }

    @Override
    public Frontier getCursor() {
      return Frontier.of(STREAM, sequence);
    }

    @Override
    public void close() {
      subscriptionCount--;
    }
  }
}

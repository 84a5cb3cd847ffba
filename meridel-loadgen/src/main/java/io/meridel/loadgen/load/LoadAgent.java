package io.meridel.loadgen.load;

import io.meridel.checker.Violations;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The publishers and the subscriber at one server. */
final class LoadAgent implements Driver.Resource {
  /** Many slow clients share this many threads. */
  private static final int SHARED_THREAD_COUNT = 2;

  private static final int MAX_DEDICATED_THREAD_COUNT = 32;
  private static final int MAX_HOLDS_PER_STAMP = 2;

  private final LoadContext context;
  private final AgentRecord earlier;
  private final int serverIndex;
  private final int startIndex;
  private final Violations violations = new Violations();
  private final DeliveryRecorder recorder;
  private final List<Driver.Resource> connections = new CopyOnWriteArrayList<>();
  private final List<PublisherLoop> loops = new ArrayList<>();
  private ServerCounters counters;
  private @Nullable ServerCounters lastSample;

  /** Continues from {@code earlier}, the last checkpoint of the previous process. */
  LoadAgent(LoadContext context, AgentRecord earlier) {
    this.context = context;
    this.earlier = earlier;
    serverIndex = earlier.serverIndex();
    startIndex = earlier.startIndex() + 1;
    if (startIndex >= context.plan.maxStartCount()) {
      throw new IllegalStateException(
          "the load at "
              + context.plan.servers().get(serverIndex).id()
              + " was already started "
              + startIndex
              + " times, the plan's maxStartCount");
    }
    counters = earlier.counters();
    recorder = new DeliveryRecorder(context.plan, serverIndex, context.clock, earlier.received());
  }

  void openConnections() {
    LoadPlan plan = context.plan;
    if (!plan.isFiltered()) {
      connections.add(
          context.driver.subscribe(
              serverIndex,
              earlier.received().cursor(),
              () -> recorder.createReceiver(DeliveryRecorder.ANY_CLIENT)));
    }
    int clientCount = plan.publishersPerServer();
    List<LoadClient<?>> clients =
        IntStream.range(0, clientCount).<LoadClient<?>>mapToObj(this::openClient).toList();
    int threadCount =
        plan.isFiltered() || clientCount > MAX_DEDICATED_THREAD_COUNT
            ? Math.min(SHARED_THREAD_COUNT, clientCount)
            : clientCount;
    for (int thread = 0; thread < threadCount; thread++) {
      List<LoadClient<?>> share =
          clients.subList(
              thread * clientCount / threadCount, (thread + 1) * clientCount / threadCount);
      double rate = plan.computeServerRate(serverIndex) * share.size() / clientCount;
      loops.add(new PublisherLoop(context, List.copyOf(share), rate, recorder));
    }
  }

  int getServerIndex() {
    return serverIndex;
  }

  boolean isRestarted() {
    return startIndex > 0;
  }

  List<PublisherLoop> getLoops() {
    return loops;
  }

  long getReceivedCount() {
    return recorder.getMessageCount();
  }

  /** Adds the server's resource use since the previous call. */
  void sampleCounters() {
    ServerCounters sample = context.driver.readCounters(serverIndex);
    synchronized (this) {
      if (sample != null) {
        counters = counters.addGrowth(Objects.requireNonNullElse(lastSample, sample), sample);
        lastSample = sample;
      }
    }
  }

  /** Returns a state from which another process can continue. */
  AgentRecord takeCheckpoint() {
    return createRecord(recorder.takeCheckpoint());
  }

  AgentRecord toRecord() {
    return createRecord(recorder.toRecord(null));
  }

  @Override
  public void close() {
    connections.forEach(Driver.Resource::close);
  }

  private LoadClient<?> openClient(int publisherIndex) {
    LoadPlan plan = context.plan;
    int clientIndex = plan.computeClientIndex(serverIndex, publisherIndex, startIndex);
    LoadClient<?> client =
        new LoadClient<>(
            clientIndex,
            MAX_HOLDS_PER_STAMP,
            violations,
            listener -> context.driver.openPublisher(serverIndex, clientIndex, listener));
    connections.add(client);
    if (plan.isFiltered()) {
      int source = plan.computeClientIndex(plan.computeSourceIndex(serverIndex), publisherIndex, 0);
      client
          .getPublisher()
          .subscribe(LoadClient.formatFilteredSubject(source), recorder.createReceiver(source));
    }
    return client;
  }

  private synchronized AgentRecord createRecord(AgentRecord.Received received) {
    List<AgentRecord.Sent> parts =
        Stream.concat(
                Stream.of(earlier.sent().removeUpperBounds()),
                loops.stream().map(PublisherLoop::toRecord))
            .toList();
    return new AgentRecord(
        context.plan.seed(),
        serverIndex,
        startIndex,
        AgentRecord.Sent.merge(parts),
        received,
        counters,
        earlier.violations().merge(AgentRecord.Findings.copyOf(violations)));
  }
}

package io.meridel.loadgen.load;

import io.meridel.checker.Promise;
import io.meridel.checker.Stamp;
import io.meridel.checker.SubscriberHistory;
import io.meridel.checker.Violation;
import io.meridel.checker.Violations;
import io.meridel.loadgen.workload.PayloadReader;
import io.meridel.loadgen.workload.ZipfSubjects;
import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Checks and times every message that arrives at one server, without allocating for each. */
final class DeliveryRecorder {
  /** A stamp's send time is the scheduled time plus 1, or this value for a backlog message. */
  static final long UNSCHEDULED = 0;

  static final int ANY_CLIENT = -1;

  /** Reading a token allocates, so holds are sampled. */
  private static final long HOLD_SAMPLE_PERIOD_MICROS = 1000;

  private final LoadPlan plan;
  private final LoadPlan.Server server;
  private final boolean isSingleSite;
  private final RunClock clock;
  private final Violations violations = new Violations();
  private final AgentRecord.Findings earlierViolations;
  private final SubscriberHistory history;
  private final HeldClassifier heldClassifier;
  private final List<SecondLatency> liveLatencies = new ArrayList<>();
  private final List<SecondLatency> acceptedLatencies = new ArrayList<>();
  private final SecondCounts heldCounts = new SecondCounts();
  private final SecondCounts arrivalCounts = new SecondCounts();
  private final TimelyCounts timelyCounts;
  private final Histogram heldLatency;
  private long lastArrivalMicros;
  private long lastBacklogMicros;
  private long lastHeldMicros;
  private long nextHoldSampleMicros;
  private AgentRecord.Received checkpoint;
  private boolean isCheckpointDue;
  private volatile @Nullable RemoteHold latestRemoteHold;

  DeliveryRecorder(LoadPlan plan, int serverIndex, RunClock clock, AgentRecord.Received earlier) {
    this.plan = plan;
    this.clock = clock;
    server = plan.servers().get(serverIndex);
    isSingleSite = plan.servers().stream().map(LoadPlan.Server::site).distinct().count() == 1;
    history =
        earlier.history().deliveredSets().isEmpty()
            ? SubscriberHistory.createComplete(server.id(), plan.countClients(), violations)
            : SubscriberHistory.restore(earlier.history().deliveredSets().getFirst(), violations);
    heldClassifier = new HeldClassifier(plan, serverIndex);
    earlier.liveHistograms().forEach(text -> liveLatencies.add(new SecondLatency(text)));
    earlier.acceptedHistograms().forEach(text -> acceptedLatencies.add(new SecondLatency(text)));
    timelyCounts = new TimelyCounts(plan, earlier.timelyCounts());
    heldCounts.addAll(earlier.heldCounts());
    arrivalCounts.addAll(earlier.arrivalCounts());
    heldLatency = Histograms.decodeHistogram(earlier.heldHistogram());
    lastArrivalMicros = earlier.lastArrivalMicros();
    lastBacklogMicros = earlier.lastBacklogMicros();
    lastHeldMicros = earlier.lastHeldMicros();
    earlierViolations = earlier.violations();
    checkpoint = earlier;
  }

  /**
   * Creates the receiver of one thread, which may get the messages of {@code expectedClient} only.
   */
  Driver.Receiver createReceiver(int expectedClient) {
    PayloadReader reader = new PayloadReader(plan.workload(), plan.seed());
    Stamp stamp = new Stamp();
    return (payload, delivery) -> {
      long nowMicros = clock.getMicros();
      PayloadReader.Result result = reader.readPayload(payload, stamp);
      if (result == PayloadReader.Result.CORRUPT) {
        reportViolation("a payload with a wrong checksum");
      } else if (result == PayloadReader.Result.VALID) {
        if (expectedClient != ANY_CLIENT && stamp.getClient() != expectedClient) {
          reportViolation(
              "a message of client "
                  + stamp.getClient()
                  + " through the filter for client "
                  + expectedClient);
        } else {
          recordMessage(stamp, reader.getChecksum(), nowMicros, delivery);
        }
      }
    };
  }

  @Nullable RemoteHold getLatestRemoteHold() {
    return latestRemoteHold;
  }

  synchronized long getMessageCount() {
    return history.getMessageCount();
  }

  /**
   * Returns the last state that matches a cursor, and has the next message produce a newer one: a
   * cursor is available only during a callback.
   */
  synchronized AgentRecord.Received takeCheckpoint() {
    isCheckpointDue = true;
    return checkpoint;
  }

  synchronized AgentRecord.Received toRecord(@Nullable String cursor) {
    return new AgentRecord.Received(
        cursor,
        history.toRecord(),
        liveLatencies.stream().map(SecondLatency::encodeLatencies).toList(),
        acceptedLatencies.stream().map(SecondLatency::encodeLatencies).toList(),
        timelyCounts.toList(),
        heldCounts.toList(),
        Histograms.encodeHistogram(heldLatency),
        arrivalCounts.toList(),
        lastArrivalMicros,
        lastBacklogMicros,
        lastHeldMicros,
        earlierViolations.merge(AgentRecord.Findings.copyOf(violations)));
  }

  private synchronized void recordMessage(
      Stamp stamp, long checksum, long nowMicros, Driver.Delivery delivery) {
    long earlierCount = history.getMessageCount();
    history.recordDelivery(stamp, checksum);
    if (history.getMessageCount() == earlierCount) {
      return;
    }
    lastArrivalMicros = Math.max(lastArrivalMicros, nowMicros);
    arrivalCounts.addCount((int) (lastArrivalMicros / 1_000_000), 1);
    if (stamp.getSendMicros() == UNSCHEDULED) {
      lastBacklogMicros = lastArrivalMicros;
    } else {
      recordLatency(
          stamp.getClient(), stamp.getSendMicros() - 1, nowMicros, delivery.getAcceptedAtMillis());
    }
    if (nowMicros >= nextHoldSampleMicros && !plan.isFiltered()) {
      sampleRemoteHold(stamp, nowMicros, delivery);
    }
    if (isCheckpointDue) {
      isCheckpointDue = false;
      checkpoint = toRecord(delivery.getCursor());
    }
  }

  private void recordLatency(
      int clientIndex, long scheduledMicros, long nowMicros, long acceptedAtMillis) {
    // The difference is negative only if the clocks of two hosts disagree.
    long latencyMicros = Math.max(0, nowMicros - scheduledMicros);
    int second = (int) (scheduledMicros / 1_000_000);
    boolean isHeld = heldClassifier.isHeld(clientIndex, scheduledMicros, latencyMicros);
    timelyCounts.addMessage(clientIndex, second, latencyMicros, isHeld);
    if (isHeld) {
      heldCounts.addCount(second, 1);
      heldLatency.recordValue(latencyMicros);
      // A planned split that does not take place delays nothing.
      if (latencyMicros >= HeldClassifier.TIMELY_MICROS) {
        lastHeldMicros = lastArrivalMicros;
      }
      return;
    }
    addLatency(liveLatencies, second, latencyMicros);
    // Without a time of acceptance, the scheduled time stands for it.
    addLatency(
        acceptedLatencies,
        (int) (lastArrivalMicros / 1_000_000),
        Math.clamp(nowMicros - clock.convertWallMillis(acceptedAtMillis), 0, latencyMicros));
  }

  private static void addLatency(List<SecondLatency> latencies, int second, long micros) {
    while (latencies.size() <= second) {
      latencies.add(new SecondLatency(""));
    }
    latencies.get(second).recordLatency(micros);
  }

  /** Prefers holds of other sites; a run on one site reacts to those of other servers. */
  private void sampleRemoteHold(Stamp stamp, long nowMicros, Driver.Delivery delivery) {
    LoadPlan.Server source = plan.servers().get(plan.computeServerIndex(stamp.getClient()));
    if (isSingleSite ? source.equals(server) : source.site().equals(server.site())) {
      return;
    }
    nextHoldSampleMicros = nowMicros + HOLD_SAMPLE_PERIOD_MICROS;
    String releaseSubject = ZipfSubjects.toReleaseSubject(delivery.getSubject());
    if (releaseSubject != null) {
      latestRemoteHold =
          new RemoteHold(
              stamp.getClient(), stamp.getCounter(), releaseSubject, delivery.getToken());
    }
  }

  private void reportViolation(String problem) {
    violations.accept(new Violation(Promise.P4, server.id() + " got " + problem));
  }

  /** A received hold, and what a release needs in order to follow it. */
  record RemoteHold(int clientIndex, long counter, String releaseSubject, @Nullable Object token) {}

  /** The latencies of one second. They are decoded only while they change, which bounds memory. */
  private static final class SecondLatency {
    private String encoded;
    private @Nullable Histogram histogram;

    SecondLatency(String encoded) {
      this.encoded = encoded;
    }

    void recordLatency(long micros) {
      if (histogram == null) {
        histogram = Histograms.decodeHistogram(encoded);
      }
      histogram.recordValue(micros);
    }

    String encodeLatencies() {
      if (histogram != null) {
        encoded = Histograms.encodeHistogram(histogram);
        histogram = null;
      }
      return encoded;
    }
  }
}

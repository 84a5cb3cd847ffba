package io.meridel.loadgen.load;

import io.meridel.checker.Stamp;
import io.meridel.loadgen.workload.PayloadWriter;
import io.meridel.loadgen.workload.Schedule;
import io.meridel.loadgen.workload.ZipfSubjects;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** One thread of open-loop load. It follows one schedule and uses its clients in rotation. */
final class PublisherLoop implements OpenLoop.Sender {
  /**
   * A message that cannot be sent this long after the end of the run is counted as missing. With
   * rate steps one that is this late is dropped from the schedule, or an overload would outlast its
   * step.
   */
  private static final long SEND_GRACE_MICROS = 1_000_000;

  /** Above this rate a thread would spend more time sleeping and waking than publishing. */
  private static final double MAX_PRECISE_RATE = 15_000;

  /** A longer warm-up begins with a ramp, so that cold JVMs leave no queue behind. */
  private static final int FULL_RATE_WARMUP_SECONDS = 10;

  private final OpenLoop loop;
  private final LoadContext context;
  private final List<LoadClient<?>> clients;
  private final DeliveryRecorder recorder;
  private final SplittableRandom random;
  private final Schedule schedule;
  private final PayloadWriter writer;
  private final Stamp stamp = new Stamp();
  private final SecondCounts scheduledCounts = new SecondCounts();
  private final Histogram slip = Histograms.createHistogram();
  private DeliveryRecorder.@Nullable RemoteHold releasedHold;
  private int nextClientIndex;
  private long firstUnsentIndex;
  private long backlogCount;
  private long messageCount;
  private long payloadBytes;

  PublisherLoop(
      LoadContext context,
      List<LoadClient<?>> clients,
      double ratePerSecond,
      DeliveryRecorder recorder) {
    this.context = context;
    this.clients = clients;
    this.recorder = recorder;
    LoadPlan plan = context.plan;
    random =
        new SplittableRandom(
            plan.seed()
                ^ new SplittableRandom(clients.getFirst().getHistory().getClient()).nextLong());
    schedule =
        new Schedule(
            ratePerSecond,
            random.nextDouble(),
            plan.workload().bursts(),
            plan.seed(),
            Math.max(0, plan.warmupSeconds() - FULL_RATE_WARMUP_SECONDS),
            plan.rateSteps());
    loop =
        new OpenLoop(
            context.clock,
            schedule::computeMicros,
            ratePerSecond > MAX_PRECISE_RATE ? OpenLoop.COARSE_SLEEP_MICROS : 0);
    writer = new PayloadWriter(plan.workload(), plan.seed(), context.bodies, random.split());
  }

  /** Publishes {@code count} unscheduled messages as fast as the system accepts them. */
  void publishBacklog(long count) throws InterruptedException {
    for (long index = 0; index < count; index++) {
      publishMessage(DeliveryRecorder.UNSCHEDULED, 0);
    }
    flush();
    waitForOutcomes();
  }

  /** Publishes from {@code firstSecond} to the end of the run, and waits for the outcomes. */
  void runSchedule(int firstSecond) throws InterruptedException {
    firstUnsentIndex = schedule.countBefore(firstSecond);
    try {
      loop.sendMessages(
          firstUnsentIndex, index -> index < schedule.countBefore(context.endSecond), this);
    } finally {
      countUnsent(firstUnsentIndex);
    }
    flush();
    waitForOutcomes();
  }

  @Override
  public void sendMessage(long index, long scheduledMicros, long slipMicros)
      throws InterruptedException {
    if (scheduledMicros + slipMicros > context.endSecond * 1_000_000L + SEND_GRACE_MICROS) {
      loop.stop();
      return;
    }
    if (context.plan.rateSteps().isEmpty() || slipMicros <= SEND_GRACE_MICROS) {
      publishMessage(scheduledMicros + 1, slipMicros);
    }
    firstUnsentIndex = index + 1;
  }

  /** Only a driver without a sender thread needs this, and it has one client for each loop. */
  @Override
  public void flush() throws InterruptedException {
    clients.getFirst().getPublisher().flush();
  }

  synchronized long countAccepted() {
    return messageCount - countRefused();
  }

  synchronized AgentRecord.Sent toRecord() {
    return new AgentRecord.Sent(
        clients.stream().map(LoadClient::toRecord).toList(),
        scheduledCounts.toList(),
        backlogCount,
        messageCount,
        payloadBytes,
        countRefused(),
        Histograms.encodeHistogram(slip));
  }

  @SuppressWarnings("ReferenceEquality")
  private void publishMessage(long sendMicros, long slipMicros) throws InterruptedException {
    LoadClient<?> client = clients.get(nextClientIndex);
    nextClientIndex = nextClientIndex + 1 == clients.size() ? 0 : nextClientIndex + 1;
    DeliveryRecorder.RemoteHold hold = null;
    String subject;
    if (context.plan.isFiltered()) {
      subject = client.getFilteredSubject();
    } else if (!ZipfSubjects.drawIsRelease(random)) {
      subject = context.subjects.drawHoldOrCrewChange(random);
    } else if (recorder.getLatestRemoteHold() == releasedHold) {
      subject = context.subjects.drawRelease(random);
    } else {
      hold = Objects.requireNonNull(recorder.getLatestRemoteHold());
      releasedHold = hold;
      subject = hold.releaseSubject();
    }
    countMessage(
        sendMicros, slipMicros, client.publishMessage(subject, sendMicros, hold, stamp, writer));
  }

  private synchronized void countMessage(long sendMicros, long slipMicros, int length) {
    messageCount++;
    payloadBytes += length;
    if (sendMicros == DeliveryRecorder.UNSCHEDULED) {
      backlogCount++;
      return;
    }
    int second = (int) ((sendMicros - 1) / 1_000_000);
    scheduledCounts.addCount(second, 1);
    if (second >= context.plan.warmupSeconds()) {
      slip.recordValue(slipMicros);
    }
  }

  private synchronized void countUnsent(long firstIndex) {
    for (int second = 0; second < context.endSecond; second++) {
      long start = Math.max(firstIndex, schedule.countBefore(second));
      scheduledCounts.addCount(second, Math.max(0, schedule.countBefore(second + 1L) - start));
    }
  }

  private long countRefused() {
    return clients.stream().mapToLong(LoadClient::getRefusedCount).sum();
  }

  private void waitForOutcomes() throws InterruptedException {
    for (LoadClient<?> client : clients) {
      for (client.handleRefusal(); !client.hasAllOutcomes(); client.handleRefusal()) {
        Thread.sleep(LoadRun.POLL_PERIOD);
      }
    }
  }
}

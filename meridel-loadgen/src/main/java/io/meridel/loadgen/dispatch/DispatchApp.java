package io.meridel.loadgen.dispatch;

import io.meridel.checker.HistoryRecord;
import io.meridel.checker.SenderHistory;
import io.meridel.checker.Stamp;
import io.meridel.client.MeridelClient;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One client that publishes holds, and releases the holds that it receives from another app. */
public final class DispatchApp {
  /** The workload ignores other subjects, so that a test can publish its own messages too. */
  public static final String SUBJECT_PREFIX = "track/";

  private static final String HOLD_SUFFIX = "/hold";
  private static final int MAX_OBSERVATIONS = 16;
  private static final int MAX_PENDING_RELEASES = 10_000;
  private static final int TRACK_COUNT = 1_000;

  /** A published message, named as the history checker names it. */
  public record Sent(int appIndex, long counter, CompletableFuture<PublishOutcome> outcome) {}

  private final Workload workload;
  private final int index;
  private final String server;
  private final MeridelClient client;
  private final SenderHistory history;
  private final Stamp stamp = new Stamp();
  private final byte[] payload;
  private final BlockingQueue<Long> holdsToRelease =
      new LinkedBlockingQueue<>(MAX_PENDING_RELEASES);
  private final AtomicLong firstRefusedCounter = new AtomicLong(Long.MAX_VALUE);
  private volatile int partnerIndex = -1;

  DispatchApp(Workload workload, int index, String server, MeridelClient client, int payloadBytes) {
    this.workload = workload;
    this.index = index;
    this.server = server;
    this.client = client;
    history = new SenderHistory(index, MAX_OBSERVATIONS, workload.violations);
    payload = new byte[Math.max(payloadBytes, Stamp.computeMaxLength(MAX_OBSERVATIONS))];
  }

  /** Returns the server that the app connects to first. */
  public String getServer() {
    return server;
  }

  public int getIndex() {
    return index;
  }

  public MeridelClient getClient() {
    return client;
  }

  /** Returns the number of the latest acknowledged message. */
  public long getStoredCounter() {
    return history.getStoredCounter();
  }

  public Sent publishHold() {
    return publishMessage(workload.getElapsedMicros(), null);
  }

  /** Publishes the release of {@code hold}, whose token reached this app outside the system. */
  public Sent publishRelease(Sent hold) {
    client.includeToken(Workload.requireStored(hold).getToken());
    history.recordObservation(hold.appIndex(), hold.counter());
    return publishMessage(workload.getElapsedMicros(), hold.counter());
  }

  void setPartnerIndex(int appIndex) {
    partnerIndex = appIndex;
  }

  void handleDelivery(Stamp delivered, String subject) {
    history.recordObservation(delivered.getClient(), delivered.getCounter());
    if (delivered.getClient() == partnerIndex && subject.endsWith(HOLD_SUFFIX)) {
      // After a long split there are more holds than sends, and the excess stays unreleased.
      var _ = holdsToRelease.offer(delivered.getCounter());
    }
  }

  /** Publishes in an open loop: a late message keeps its scheduled time, so no delay is hidden. */
  void publishAtRate(double messagesPerSecond, BooleanSupplier isRunning) {
    double intervalMicros = 1e6 / messagesPerSecond;
    double sendMicros =
        workload.getElapsedMicros() + ThreadLocalRandom.current().nextDouble(intervalMicros);
    while (isRunning.getAsBoolean()) {
      long waitMicros = (long) sendMicros - workload.getElapsedMicros();
      if (waitMicros > 0) {
        LockSupport.parkNanos(Math.max(waitMicros, 1_000) * 1_000);
      } else {
        publishMessage((long) sendMicros, holdsToRelease.poll());
        sendMicros += intervalMicros;
      }
    }
  }

  /** Returns false if some message has no final outcome after {@code timeout}. */
  synchronized boolean awaitOutcomes(Duration timeout) {
    try {
      if (!client.awaitOutcomes(timeout)) {
        return false;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
    return true;
  }

  synchronized HistoryRecord toRecord() {
    recordRefusal();
    return history.toRecord();
  }

  /** Publishes a hold if {@code releasedCounter} is null, and otherwise a release. */
  private synchronized Sent publishMessage(long sendMicros, @Nullable Long releasedCounter) {
    // Every message behind a refused one is refused too, so no outcome is outstanding for long.
    if (firstRefusedCounter.get() != Long.MAX_VALUE && awaitOutcomes(Workload.TIMEOUT)) {
      recordRefusal();
      client.resumePublishing();
    }
    long counter = history.recordSend(sendMicros, stamp);
    ThreadLocalRandom.current().nextBytes(payload);
    stamp.write(payload, 0);
    String subject =
        SUBJECT_PREFIX
            + Objects.requireNonNullElse(releasedCounter, counter) % TRACK_COUNT
            + (releasedCounter == null ? HOLD_SUFFIX : "/release");
    Sent sent = new Sent(index, counter, new CompletableFuture<>());
    client.publish(
        OutgoingMessage.of(subject, payload), outcome -> handleOutcome(sent, sendMicros, outcome));
    return sent;
  }

  private void recordRefusal() {
    long counter = firstRefusedCounter.getAndSet(Long.MAX_VALUE);
    if (counter != Long.MAX_VALUE) {
      history.recordRefused(counter);
    }
  }

  private void handleOutcome(Sent sent, long sendMicros, PublishOutcome outcome) {
    switch (outcome) {
      case PublishOutcome.Stored stored ->
          history.recordStored(sent.counter(), stored.getStoredOn(), stored.isHeld());
      case PublishOutcome.Refused refused -> {
        firstRefusedCounter.accumulateAndGet(sent.counter(), Math::min);
        workload.recordRefusal(this, sendMicros, refused.reason());
      }
      case PublishOutcome.Unknown unknown -> {
        var _ = unknown.finalOutcome().thenAccept(last -> handleOutcome(sent, sendMicros, last));
        return;
      }
    }
    sent.outcome().complete(outcome);
  }
}

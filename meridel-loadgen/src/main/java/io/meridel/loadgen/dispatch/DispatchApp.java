package io.meridel.loadgen.dispatch;

import io.meridel.checker.HistoryRecord;
import io.meridel.checker.SenderHistory;
import io.meridel.checker.Stamp;
import io.meridel.client.MeridelClient;
import io.meridel.client.PublishOutcome;
import io.meridel.command.CommandException;
import io.meridel.loadgen.ClientPublisher;
import io.meridel.loadgen.load.LoadClient;
import io.meridel.loadgen.workload.PayloadWriter;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/** One client that publishes holds, and releases the holds that it receives from another app. */
public final class DispatchApp {
  /** The workload ignores other subjects, so that a test can publish its own messages too. */
  public static final String SUBJECT_PREFIX = "track/";

  private static final String HOLD_SUFFIX = "/hold";
  private static final int MAX_PENDING_RELEASES = 10_000;
  private static final int TRACK_COUNT = 1_000;

  /** A published message, named as the history checker names it. */
  public record Sent(int appIndex, long counter, CompletableFuture<PublishOutcome> outcome) {}

  private final DispatchLoad workload;
  private final int index;
  private final String server;
  private final MeridelClient client;
  private final LoadClient<ClientPublisher> sender;
  private final SenderHistory history;
  private final Stamp stamp = new Stamp();
  private final PayloadWriter writer;
  private final BlockingQueue<Long> holdsToRelease =
      new LinkedBlockingQueue<>(MAX_PENDING_RELEASES);
  private volatile int partnerIndex = -1;
  private long lastCounter;

  DispatchApp(DispatchLoad workload, int index, String server, MeridelClient client) {
    this.workload = workload;
    this.index = index;
    this.server = server;
    this.client = client;
    sender =
        new LoadClient<>(
            index,
            PayloadWriter.MAX_OBSERVATIONS,
            workload.violations,
            listener -> new ClientPublisher(client, listener));
    history = sender.getHistory();
    writer = workload.getPayloadFormat().createWriter();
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
    client.includeToken(DispatchLoad.requireStored(hold).getToken());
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

  /** Publishes the release of a received hold, or a new hold if there is none. */
  void publishScheduled(long scheduledMicros) {
    publishMessage(scheduledMicros, holdsToRelease.poll());
  }

  /** Returns false if some message has no final outcome after {@code timeout}. */
  synchronized boolean awaitOutcomes(Duration timeout) {
    try {
      boolean hasAllOutcomes = client.awaitOutcomes(timeout);
      sender.handleRefusal();
      return hasAllOutcomes;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  HistoryRecord toRecord() {
    return history.toRecord();
  }

  /** Publishes a hold if {@code releasedCounter} is null, and otherwise a release. */
  private synchronized Sent publishMessage(long sendMicros, @Nullable Long releasedCounter) {
    // Every message behind a refused one is refused too, so no outcome is outstanding for long.
    if (sender.getPublisher().hasRefusal()) {
      awaitOutcomes(DispatchLoad.TIMEOUT);
    }
    String subject =
        SUBJECT_PREFIX
            + Objects.requireNonNullElse(releasedCounter, lastCounter + 1) % TRACK_COUNT
            + (releasedCounter == null ? HOLD_SUFFIX : "/release");
    CompletableFuture<PublishOutcome> finalOutcome = new CompletableFuture<>();
    sender.getPublisher().setObserver(outcome -> handleOutcome(outcome, sendMicros, finalOutcome));
    try {
      lastCounter = sender.publishMessage(subject, sendMicros, stamp, writer);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CommandException("interrupted while publishing at " + server, e);
    }
    return new Sent(index, lastCounter, finalOutcome);
  }

  private void handleOutcome(
      PublishOutcome outcome, long sendMicros, CompletableFuture<PublishOutcome> finalOutcome) {
    if (outcome instanceof PublishOutcome.Refused refused) {
      workload.recordRefusal(this, sendMicros, refused.reason());
    }
    if (!(outcome instanceof PublishOutcome.Unknown)) {
      finalOutcome.complete(outcome);
    }
  }
}

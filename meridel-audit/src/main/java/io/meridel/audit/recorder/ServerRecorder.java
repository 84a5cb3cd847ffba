package io.meridel.audit.recorder;

import io.meridel.audit.record.Event.Finished;
import io.meridel.audit.record.PublisherKind;
import io.meridel.audit.record.SubscriberKind;
import io.meridel.client.ClientOptions;
import io.meridel.client.MeridelClient;
import io.meridel.client.PublishOutcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs all clients of one server through the phases of a run: load, convergence and replay. */
final class ServerRecorder {
  private static final int IDLE_MILLIS = 10_000;

  /** Ends a wait for end markers, which a subscriber misses if they are trimmed. */
  private static final int END_MARKER_TIMEOUT_MILLIS = 120_000;

  /** Each publisher sends at most this fraction of {@code --rate}. */
  private static final int RATE_DIVISOR = 5;

  private interface Task {
    void run() throws InterruptedException;
  }

  private final Recording recording;
  private final ExecutorService executor;
  private final List<DeliveryLog> logs = new ArrayList<>();
  private final List<Future<?>> subscriberTasks = new ArrayList<>();

  ServerRecorder(Recording recording, ExecutorService executor) {
    this.recording = recording;
    this.executor = executor;
  }

  /** Records the run. {@code deadline} is the time at which the wait for convergence ends. */
  void recordRun(LoadOptions load, int deadline) throws InterruptedException, ExecutionException {
    Duration connectTimeout = Duration.ofSeconds(30);
    ClientOptions options =
        recording.cluster.createPinnedOptions(recording.server).setConnectTimeout(connectTimeout);
    // The publishing client has no subscription, so only the server can order its messages after
    // that server's deliveries.
    try (MeridelClient publishingClient = MeridelClient.connect(options);
        MeridelClient subscribingClient = MeridelClient.connect(options);
        MeridelClient viewClient = MeridelClient.connect(options);
        MeridelClient failoverClient =
            MeridelClient.connect(
                recording
                    .cluster
                    .createFailoverOptions(recording.server)
                    .setConnectTimeout(connectTimeout))) {
      NativeSubscriber pinned = startSubscriber(SubscriberKind.PINNED, subscribingClient);
      NativeSubscriber failover = startSubscriber(SubscriberKind.FAILOVER, failoverClient);
      startSubscriber(SubscriberKind.VIEWS, viewClient);
      startReconnectingSubscribers();
      QuietSubscriber quiet = new QuietSubscriber(recording);
      quiet.createIdleSubscription(subscribingClient);
      subscriberTasks.add(startTask(quiet::runReconnectLoop));
      StatusSampler sampler = new StatusSampler(recording);
      subscriberTasks.add(startTask(() -> sampler.runSampling(subscribingClient, pinned)));

      List<Publisher> publishers =
          List.of(
              new NativePublisher(
                  recording, PublisherKind.PINNED, publishingClient, pinned.log, pinned),
              new NativePublisher(
                  recording, PublisherKind.FAILOVER, failoverClient, failover.log, pinned),
              new Mqtt3Publisher(recording, pinned.log),
              new RoamingPublisher(recording, pinned),
              new Mqtt5Publisher(recording, pinned),
              new MovingSessionPublisher(recording),
              new HttpPublisher(recording, pinned),
              new CrowdPublisher(recording, sampler, load.heldProducerCount),
              new FloodPublisher(recording, load));
      StateReader stateReader = new StateReader(recording);
      List<Future<?>> stateTasks =
          List.of(
              startTask(() -> new StateWriter(recording, true).runSchedule(deadline)),
              startTask(() -> new StateWriter(recording, false).runSchedule(deadline)),
              startTask(stateReader::runReadLoop));
      awaitTasks(
          publishers.stream()
              .map(
                  publisher ->
                      startTask(
                          () -> publisher.runSchedule((double) load.rate / RATE_DIVISOR, deadline)))
              .toList());

      awaitTasks(stateTasks);
      publishEndMarker(publishingClient, deadline);
      recording.waitUntil(
          deadline,
          () ->
              sampler.isConverged()
                  && hasEnded(pinned.log)
                  && logs.stream().allMatch(log -> log.getIdleMillis() > IDLE_MILLIS));
      stateReader.readFinalState();
      DeliveryLog replayLog = createLog(SubscriberKind.REPLAY);
      new NativeSubscriber(recording, replayLog)
          .followClient(publishingClient, () -> hasEnded(replayLog));

      quiet.resumeIdleSubscription(subscribingClient);

      recording.stopClients();
      awaitTasks(subscriberTasks);
      logs.forEach(DeliveryLog::flushRuns);
      recording.writeEvent(new Finished(recording.server));
      Future<?> deletion =
          CompletableFuture.allOf(
              Stream.of(
                      SubscriberKind.DURABLE,
                      SubscriberKind.DETACHED,
                      SubscriberKind.CONSUMER_GROUP,
                      QuietSubscriber.IDLE_NAME)
                  .map(recording::createName)
                  .map(publishingClient::deleteDurableSubscription)
                  .toArray(CompletableFuture<?>[]::new));
      recording.waitUntil(recording.getTime() + IDLE_MILLIS, deletion::isDone);
    }
  }

  private static boolean hasEnded(DeliveryLog log) {
    return log.getIdleMillis() > (log.hasAllEndMarkers() ? IDLE_MILLIS : END_MARKER_TIMEOUT_MILLIS);
  }

  private void publishEndMarker(MeridelClient client, int deadline) throws InterruptedException {
    while (recording.getTime() < deadline) {
      client.resumePublishing();
      Future<PublishOutcome> outcome = client.publish(recording.getEndSubject(), new byte[0]);
      recording.waitUntil(deadline, outcome::isDone);
      if (!outcome.isDone() || !(outcome.resultNow() instanceof PublishOutcome.Refused)) {
        return;
      }
      Thread.sleep(Recording.RETRY_MILLIS);
    }
  }

  private NativeSubscriber startSubscriber(SubscriberKind kind, MeridelClient client) {
    NativeSubscriber subscriber = new NativeSubscriber(recording, createLog(kind));
    subscriberTasks.add(startTask(() -> subscriber.followClient(client, recording::isStopped)));
    return subscriber;
  }

  private void startReconnectingSubscribers() {
    for (SubscriberKind kind : List.of(SubscriberKind.ROAMING, SubscriberKind.DURABLE)) {
      subscriberTasks.add(
          startTask(new NativeSubscriber(recording, createLog(kind))::runReconnectLoop));
    }
    subscriberTasks.add(
        startTask(
            new Mqtt5Subscriber(recording, createLog(SubscriberKind.MQTT5))::runReconnectLoop));
    subscriberTasks.add(
        startTask(new HttpSubscriber(recording, createLog(SubscriberKind.HTTP))::runReconnectLoop));
    ConsumerGroupSubscriber group =
        new ConsumerGroupSubscriber(recording, createLog(SubscriberKind.CONSUMER_GROUP));
    IntStream.range(0, ConsumerGroupSubscriber.MEMBER_COUNT)
        .forEach(index -> subscriberTasks.add(startTask(() -> group.runMember(index))));
    DeliveryLog sessionLog = createLog(SubscriberKind.MQTT3);
    subscriberTasks.add(startTask(() -> Mqtt3Subscriber.runSessions(recording, sessionLog)));
    subscriberTasks.add(
        startTask(
            new MovingSessionSubscriber(recording, createLog(SubscriberKind.MOVING_SESSION))
                ::runSession));
    subscriberTasks.add(
        startTask(
            new DetachedSubscriber(recording, createLog(SubscriberKind.DETACHED))::runAttachLoop));
  }

  private DeliveryLog createLog(SubscriberKind kind) {
    logs.add(new DeliveryLog(recording, kind));
    return logs.getLast();
  }

  private Future<?> startTask(Task task) {
    return executor.submit(
        () -> {
          try {
            task.run();
          } catch (RuntimeException error) {
            // The future reports it only after the load.
            System.err.println("a client of " + recording.getServerId() + " has stopped: " + error);
            throw error;
          }
          return true;
        });
  }

  private static void awaitTasks(List<? extends Future<?>> tasks)
      throws InterruptedException, ExecutionException {
    for (Future<?> task : tasks) {
      task.get();
    }
  }
}

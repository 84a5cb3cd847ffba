package io.meridel.audit.recorder;

import io.meridel.audit.record.Event;
import io.meridel.audit.record.Event.Started;
import io.meridel.audit.record.RecordFile;
import io.meridel.audit.record.SubscriberKind;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What all clients of one server's record share: parameters, subjects, the clock and the file. */
final class Recording {
  static final int POLL_MILLIS = 50;
  static final int RETRY_MILLIS = 500;

  final Cluster cluster;
  final Started parameters;
  final int server;
  private final RecordFile file;
  private final String subjectPrefix;
  private final long startNanos;
  private volatile boolean stopped;

  /** Reads the wall clock once, so that a later jump does not affect the record. */
  Recording(Cluster cluster, Started parameters, RecordFile file) {
    this.cluster = cluster;
    this.parameters = parameters;
    this.file = file;
    server = parameters.server();
    subjectPrefix = "audit/" + parameters.startSeconds() + "/";
    startNanos =
        System.nanoTime()
            + TimeUnit.MILLISECONDS.toNanos(
                parameters.startSeconds() * 1000 - System.currentTimeMillis());
    file.writeEvent(parameters);
  }

  int getTime() {
    return (int) TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  void writeEvent(Event event) {
    file.writeEvent(event);
  }

  String getServerId() {
    return parameters.servers().get(server).id();
  }

  /** Returns a name that no other run or server uses. */
  String createName(Object suffix) {
    return "audit-" + parameters.startSeconds() + "-" + server + "-" + suffix;
  }

  SplittableRandom createRandom(String purpose) {
    return new SplittableRandom(parameters.seed() * 31 + (purpose + server).hashCode());
  }

  String getSubjectPrefix() {
    return subjectPrefix;
  }

  /** Returns the subject on which each recorder announces that its publishers have finished. */
  String getEndSubject() {
    return subjectPrefix + "end";
  }

  /** Returns the subject of MQTT wills, whose payload is the name of their connection. */
  String getWillSubject() {
    return subjectPrefix + "will";
  }

  /** Returns the prefix of retained subjects, which the other subscribers ignore. */
  String getStatePrefix() {
    return "audit-state/" + parameters.startSeconds() + "/";
  }

  /** Returns the time at which a request that is made now is abandoned. */
  int getRequestDeadline() {
    return getTime() + Cluster.TIMEOUT_SECONDS * 1000;
  }

  List<String> getFilters(SubscriberKind kind) {
    return IntStream.range(0, SubscriberKind.CHANNEL_COUNT)
        .filter(channel -> kind.isFiltered() && kind.matchesChannel(channel))
        .mapToObj(channel -> subjectPrefix + channel + (channel % 2 == 0 ? "/+" : "/#"))
        .toList();
  }

  /** Returns the time at which a roaming client that connects now changes servers. */
  int drawReconnectTime(SplittableRandom random) {
    return getTime() + random.nextInt(2000, 15_000);
  }

  boolean isStopped() {
    return stopped;
  }

  void stopClients() {
    stopped = true;
  }

  /** Returns when {@code condition} holds, or at the time {@code deadline}. */
  void waitUntil(int deadline, BooleanSupplier condition) throws InterruptedException {
    while (getTime() < deadline && !condition.getAsBoolean()) {
      Thread.sleep(POLL_MILLIS);
    }
  }

  /** Logs an error that faults are expected to cause, and delays the retry. */
  void delayRetry(Object client, Exception error) throws InterruptedException {
    logError(client, error);
    Thread.sleep(RETRY_MILLIS);
  }

  void logError(Object client, Exception error) {
    System.err.printf("%.1f s %s %s: %s%n", getTime() / 1000.0, getServerId(), client, error);
  }

  /** Records the answer to a request. A request that fails promises nothing. */
  <T extends @Nullable Object> void recordAnswer(
      CompletableFuture<T> request, Function<T, Event> toEvent) {
    var _ = request.thenAccept(answer -> writeEvent(toEvent.apply(answer)));
  }
}

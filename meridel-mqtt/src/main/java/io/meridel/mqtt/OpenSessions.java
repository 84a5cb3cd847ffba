package io.meridel.mqtt;

import io.meridel.server.loop.NodeLoop;
import io.meridel.server.session.Quota;
import io.meridel.server.session.Tasks;
import io.meridel.services.session.CursorReport;
import io.meridel.wire.Frontier;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** The sessions that this server serves: their periodic maintenance and their shutdown. */
final class OpenSessions {
  /** After a crash, a session repeats the QoS 0 and 1 messages of up to about this time. */
  private static final long MAINTENANCE_INTERVAL_MILLIS = 1_000;

  private static final long SHUTDOWN_TIMEOUT_MILLIS = 2_000;

  private final NodeLoop loop;
  private final Quota unsentBytes;
  private final Map<EventLoop, Set<MqttSession>> sessionsByExecutor = new ConcurrentHashMap<>();
  private final AtomicBoolean started = new AtomicBoolean();
  private final CompletableFuture<Boolean> allClosed = new CompletableFuture<>();
  private Map<Long, Frontier> reportedCursors = Map.of();
  private volatile boolean stopping;

  OpenSessions(NodeLoop loop, Quota unsentBytes) {
    this.loop = loop;
    this.unsentBytes = unsentBytes;
  }

  void add(EventLoop executor, MqttSession session) {
    getSessions(executor).add(session);
    if (!started.getAndSet(true)) {
      scheduleMaintenance(executor);
    }
    if (stopping) {
      Tasks.post(executor, session::shutDown);
    }
  }

  void remove(EventLoop executor, MqttSession session) {
    getSessions(executor).remove(session);
    completeIfStopped();
  }

  /** Ends all connections, and waits for their last writes, so that no session repeats anything. */
  void shutDown() {
    stopping = true;
    var _ = runInEach(MqttSession::shutDown);
    completeIfStopped();
    allClosed.completeOnTimeout(false, SHUTDOWN_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS).join();
  }

  private Set<MqttSession> getSessions(EventLoop executor) {
    return sessionsByExecutor.computeIfAbsent(executor, _ -> ConcurrentHashMap.newKeySet());
  }

  private void completeIfStopped() {
    if (stopping && sessionsByExecutor.values().stream().allMatch(Set::isEmpty)) {
      allClosed.complete(true);
    }
  }

  /** All servers run at the same wall time, so that the reports of a site share one batch. */
  private void scheduleMaintenance(EventLoop executor) {
    long delayMillis =
        MAINTENANCE_INTERVAL_MILLIS - System.currentTimeMillis() % MAINTENANCE_INTERVAL_MILLIS;
    var _ = executor.schedule(() -> runMaintenance(executor), delayMillis, TimeUnit.MILLISECONDS);
  }

  private void runMaintenance(EventLoop executor) {
    Map<Long, Frontier> cursors = new ConcurrentHashMap<>();
    boolean memoryExhausted = unsentBytes.isExhausted();
    var _ =
        runInEach(session -> session.runMaintenance(cursors, memoryExhausted))
            .whenCompleteAsync(
                (_, _) -> {
                  scheduleMaintenance(executor);
                  reportCursors(new HashMap<>(cursors));
                },
                executor);
  }

  private void reportCursors(Map<Long, Frontier> cursors) {
    if (!reportedCursors.entrySet().containsAll(cursors.entrySet())) {
      reportedCursors = cursors;
      byte[] report = CursorReport.encode(cursors);
      loop.execute(() -> loop.getNode().getSessions().reportCursors(report));
    }
  }

  private CompletableFuture<Void> runInEach(Consumer<MqttSession> action) {
    return CompletableFuture.allOf(
        sessionsByExecutor.entrySet().stream()
            .map(
                entry ->
                    CompletableFuture.runAsync(
                        () -> List.copyOf(entry.getValue()).forEach(action), entry.getKey()))
            .toArray(CompletableFuture<?>[]::new));
  }
}

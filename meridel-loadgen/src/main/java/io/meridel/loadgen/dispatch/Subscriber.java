package io.meridel.loadgen.dispatch;

import io.meridel.checker.HistoryRecord;
import io.meridel.checker.Promise;
import io.meridel.checker.Stamp;
import io.meridel.checker.SubscriberHistory;
import io.meridel.checker.Violation;
import io.meridel.client.MeridelException;
import io.meridel.client.Message;
import io.meridel.client.SubscriptionListener;
import io.meridel.client.View;
import io.meridel.loadgen.workload.PayloadReader;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A subscription to everything, which feeds the history checker and the latency windows. */
final class Subscriber implements SubscriptionListener {
  private final DispatchLoad workload;
  private final DispatchApp app;
  private final boolean withViews;
  private final SubscriberHistory history;
  private final PayloadReader reader;
  private final Stamp stamp = new Stamp();
  private final Set<String> viewIds = ConcurrentHashMap.newKeySet();

  Subscriber(DispatchLoad workload, DispatchApp app, boolean withViews) {
    this.workload = workload;
    this.app = app;
    this.withViews = withViews;
    reader = workload.getPayloadFormat().createReader();
    String name = "the subscriber at " + app.getServer() + (withViews ? " with views" : "");
    history =
        SubscriberHistory.createComplete(name, workload.getMaxAppCount(), workload.violations);
  }

  @Override
  public synchronized void onMessage(Message message) {
    String subject = message.getSubject();
    if (!subject.startsWith(DispatchApp.SUBJECT_PREFIX)) {
      return;
    }
    if (reader.readPayload(message.getPayloadView().slice(), stamp) != PayloadReader.Result.VALID) {
      workload.violations.accept(
          new Violation(Promise.P4, history.getName() + " got a damaged payload in " + message));
      return;
    }
    history.recordDelivery(stamp, reader.getChecksum());
    workload.recordLatency(
        stamp.getClient(), this, stamp.getSendMicros(), workload.getElapsedMicros());
    if (!withViews) {
      app.handleDelivery(stamp, subject);
    }
  }

  @Override
  public synchronized void onView(View view) {
    if (view.partial()) {
      history.recordReconnect();
    }
    if (!view.transitional()) {
      history.recordView(view.id(), view.partial());
      viewIds.add(view.id());
    }
  }

  @Override
  public void onError(MeridelException error) {
    workload.violations.accept(
        new Violation(Promise.P7, history.getName() + " ended: " + error.getMessage()));
  }

  String getServer() {
    return app.getServer();
  }

  boolean hasViews() {
    return withViews;
  }

  Set<String> getViewIds() {
    return viewIds;
  }

  synchronized long getDeliveredCounter(int appIndex) {
    return history.getDeliveredCounter(appIndex);
  }

  synchronized HistoryRecord toRecord() {
    return history.toRecord();
  }
}

package io.meridel.protocol.service;

import io.meridel.protocol.journal.JournalRecord;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.peer.PeerFrame;
import java.util.List;

/** The services of a node. It passes each call to all of them, in the order of registration. */
public final class ServiceRegistry implements ReplicatedStateMachine {
  private final List<ReplicatedStateMachine> services;

  public ServiceRegistry(ReplicatedStateMachine... services) {
    this.services = List.of(services);
  }

  /** Returns the service of class {@code type}, which must be registered. */
  public <T extends ReplicatedStateMachine> T getService(Class<T> type) {
    for (ReplicatedStateMachine service : services) {
      if (type.isInstance(service)) {
        return type.cast(service);
      }
    }
    throw new IllegalArgumentException("service " + type.getName() + " is not registered");
  }

  @Override
  public void applyRecord(ControlRecord record) {
    services.forEach(service -> service.applyRecord(record));
  }

  @Override
  public List<ControlRecord> listRecords() {
    return services.stream().flatMap(service -> service.listRecords().stream()).toList();
  }

  @Override
  public void clearSuperseded() {
    services.forEach(ReplicatedStateMachine::clearSuperseded);
  }

  @Override
  public List<JournalRecord.Event> listLocalEvents() {
    return services.stream().flatMap(service -> service.listLocalEvents().stream()).toList();
  }

  @Override
  public void replayEvent(JournalRecord.Event event) {
    services.forEach(service -> service.replayEvent(event));
  }

  @Override
  public void completeRecovery() {
    services.forEach(ReplicatedStateMachine::completeRecovery);
  }

  @Override
  public void onConnected(long server) {
    services.forEach(service -> service.onConnected(server));
  }

  @Override
  public void onFrame(long sender, PeerFrame frame) {
    services.forEach(service -> service.onFrame(sender, frame));
  }

  @Override
  public void runTimers() {
    services.forEach(ReplicatedStateMachine::runTimers);
  }
}

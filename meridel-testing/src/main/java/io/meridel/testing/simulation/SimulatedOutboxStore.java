package io.meridel.testing.simulation;

import io.meridel.client.protocol.OutboxContext;
import io.meridel.client.protocol.OutboxEntry;
import io.meridel.client.protocol.OutboxState;
import io.meridel.client.protocol.OutboxStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** An app's database. A call can fail before or after it takes effect. */
final class SimulatedOutboxStore implements OutboxStore {
  private final Environment environment;
  private final OutboxOracle oracle;
  private final List<Row> rows = new ArrayList<>();

  /** The message at each position from 1, which the oracle needs after the row is deleted. */
  private final List<OutboxOracle.Message> messages = new ArrayList<>();

  private long version;
  private OutboxState state = OutboxState.EMPTY;
  private OutboxContext context = OutboxContext.EMPTY;
  private double errorProbability;

  SimulatedOutboxStore(Environment environment, OutboxOracle oracle) {
    this.environment = environment;
    this.oracle = oracle;
  }

  void setErrorProbability(double probability) {
    errorProbability = probability;
  }

  void copyFrom(SimulatedOutboxStore source) {
    rows.clear();
    rows.addAll(source.rows);
    messages.clear();
    messages.addAll(source.messages);
    version = source.version;
    state = source.state;
    context = source.context;
  }

  /** Marks what a second lineage can send under another id: all that has none or may lose it. */
  void markRepeatableMessages() {
    boolean followsDiscard = false;
    for (int index = (int) state.progress().position(); index < messages.size(); index++) {
      followsDiscard |= messages.get(index).forbidden;
      messages.get(index).followsDiscard |= followsDiscard;
      messages.get(index).repeatable |= followsDiscard || index >= state.getAssignedPosition();
    }
  }

  List<OutboxOracle.Message> getMessages() {
    return messages;
  }

  boolean isDrained() {
    return rows.isEmpty();
  }

  OutboxContext getContext() {
    return context;
  }

  /** Commits an app's transaction. Each message follows the one before it. */
  long commitEntries(List<OutboxEntry> entries) {
    long firstPosition = messages.size() + 1L;
    for (OutboxEntry entry : entries) {
      rows.add(new Row(messages.size() + 1L, entry));
      for (OutboxOracle.Message message : oracle.identifyMessages(entry)) {
        messages.reversed().stream()
            .filter(previous -> !previous.forbidden)
            .findFirst()
            .ifPresent(message.causes::add);
        // A restore may have removed the hold since the app read it.
        if (message.releasedHold != null && messages.contains(message.releasedHold)) {
          message.causes.add(message.releasedHold);
        }
        oracle.recordCommit(message, messages.isEmpty() ? null : messages.getLast());
        messages.add(message);
      }
    }
    return firstPosition;
  }

  @Override
  public Snapshot readSnapshot() throws IOException {
    return runCall(() -> new Snapshot(version, state, messages.size(), context));
  }

  @Override
  public long appendEntries(List<OutboxEntry> entries) throws IOException {
    if (environment.drawChance(errorProbability)) {
      throw new RejectedException("the outbox is full", true);
    }
    return runCall(() -> commitEntries(entries));
  }

  @Override
  public boolean writeState(
      long expectedVersion, long newVersion, OutboxState newState, List<Row> newRows)
      throws IOException {
    if (!newRows.isEmpty() && environment.drawChance(errorProbability)) {
      throw new RejectedException("the outbox is full", true);
    }
    return runCall(
        () -> {
          if (version != expectedVersion
              || !OutboxStore.canApply(messages.size(), newState, newRows)) {
            return false;
          }
          environment.counters().add("outbox entries stored with ids", newRows.size());
          commitEntries(newRows.stream().map(Row::entry).toList());
          version = newVersion;
          state = newState;
          rows.removeIf(row -> row.getLastPosition() <= newState.progress().position());
          return true;
        });
  }

  @Override
  public List<Row> readRows(long firstPosition, long lastPosition, int maxBytes)
      throws IOException {
    return runCall(
        () ->
            rows.stream()
                .filter(
                    row -> row.getLastPosition() >= firstPosition && row.position() <= lastPosition)
                .limit(environment.drawBetween(1, 40))
                .toList());
  }

  @Override
  public OutboxContext updateContext(UnaryOperator<OutboxContext> update) throws IOException {
    return runCall(() -> context = update.apply(context));
  }

  private <R> R runCall(Supplier<R> call) throws IOException {
    failAtRandom();
    R result = call.get();
    failAtRandom();
    return result;
  }

  private void failAtRandom() throws IOException {
    if (environment.drawChance(errorProbability)) {
      environment.counters().increment("outbox store errors");
      throw new IOException("the database connection was lost");
    }
  }
}

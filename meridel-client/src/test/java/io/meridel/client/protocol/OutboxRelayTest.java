package io.meridel.client.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.FirstCopy;
import io.meridel.wire.Frontier;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.message.MessageBlockBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class OutboxRelayTest {
  private final PositionStore store = new PositionStore();
  private final OutboxRelay relay =
      new OutboxRelay("", 1, 200, new CausalContext(), new SplittableRandom(1), new IdleListener());

  @Test
  void inactiveRelayAssignsNoPositionThatARestoreHasRemoved() {
    runTask();
    store.version = 1;
    store.lastPosition = 10;
    relay.requestSnapshot();
    runTask();
    MessageBlockBuilder block = new MessageBlockBuilder();
    block.add("track/1", List.of(), new byte[1]);
    relay.submitEntry(new OutboxEntry(1, false, Frontier.EMPTY, block.build()));
    answerQuery();

    store.lastPosition = 4;
    for (int step = 0; step < 10; step++) {
      runTask();
      answerQuery();
    }

    assertThat(store.lastPosition).isEqualTo(5);
    assertThat(store.state.getAssignedPosition()).isEqualTo(5);
  }

  @Test
  void discardPassesItsDependencyToTheNextAssignment() {
    OutboxState state =
        OutboxState.EMPTY.withAssignment(1, Frontier.of(7, 5)).withAssignment(2, Frontier.of(8, 1));

    OutboxState next = state.withDiscard(OutboxState.EMPTY.progress().withPosition(1));

    assertThat(next.getDependency(2)).isEqualTo(Frontier.of(7, 5).join(Frontier.of(8, 1)));
  }

  private void runTask() {
    OutboxRelay.Task task = relay.pollTask(0);
    if (task != null) {
      task.execute(store).run();
    }
  }

  private void answerQuery() {
    OutboxDependencies.Query query = relay.pollQuery();
    if (query != null) {
      relay.onAnswer(query, Frontier.EMPTY);
    }
  }

  /** Keeps the state and the last position, and reads one message for each position. */
  private static final class PositionStore implements OutboxStore {
    long version;
    long lastPosition;
    OutboxState state = OutboxState.EMPTY;

    @Override
    public Snapshot readSnapshot() {
      return new Snapshot(version, state, lastPosition, OutboxContext.EMPTY);
    }

    @Override
    public long appendEntries(List<OutboxEntry> entries) {
      lastPosition += entries.size();
      return lastPosition - entries.size() + 1;
    }

    @Override
    public boolean writeState(
        long expectedVersion, long newVersion, OutboxState newState, List<Row> newRows) {
      if (version != expectedVersion || !OutboxStore.canApply(lastPosition, newState, newRows)) {
        return false;
      }
      version = newVersion;
      state = newState;
      lastPosition += newRows.size();
      return true;
    }

    @Override
    public List<Row> readRows(long firstPosition, long endPosition, int maxBytes) {
      MessageBlockBuilder block = new MessageBlockBuilder();
      block.add("track/1", List.of(), new byte[1]);
      return List.of(
          new Row(firstPosition, new OutboxEntry(1, false, Frontier.EMPTY, block.build())));
    }

    @Override
    public OutboxContext updateContext(UnaryOperator<OutboxContext> update) {
      return update.apply(OutboxContext.EMPTY);
    }
  }

  private static final class IdleListener implements OutboxRelay.Listener {
    @Override
    public void onAppended(long position, int entryCount) {}

    @Override
    public void onAppendFailed(int uncertainCount, IOException error) {
      throw new UncheckedIOException(error);
    }

    @Override
    public void onStored(
        OutboxStore.Row row,
        ServerFrame.Stored stored,
        List<FirstCopy> firstCopies,
        Runnable confirmation) {}

    @Override
    public boolean onRefused(OutboxStore.Row row, long sequence, RefusalReason reason) {
      return false;
    }

    @Override
    public void onDiscarded(OutboxStore.Row row, RefusalReason reason) {}

    @Override
    public void onProducerChanged() {}

    @Override
    public void onReplaced() {}

    @Override
    public void onStoreError(IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}

package io.meridel.services.retained;

import io.meridel.protocol.stream.CausalPast;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.message.Header;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.MessageReader;
import io.meridel.wire.message.RetainedMessage;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A retained state that a test sets, and that every position covers. */
public final class FakeRetainedSource implements RetainedSource {
  private RetainedState state = RetainedState.EMPTY;

  /** Makes the first message of {@code batch} the value of its subject. */
  public void retainFirstMessage(Batch batch) {
    BatchHeader header = batch.header();
    MessageReader reader = MessageBlock.parseBody(batch.getBody()).createReader();
    reader.advanceTo(0);
    RetainedMessage value =
        new RetainedMessage(
            reader.getSubject(),
            new MessageId(
                header.runs().getFirst().producer(), header.runs().getFirst().firstSequence()),
            new RetainedMessage.Origin(header.stream(), header.site(), Frontier.EMPTY, 0),
            header.firstSequence(),
            Frontier.EMPTY,
            header.firstSequence(),
            Header.encodeAll(reader.getHeaders()),
            reader.copyPayload(),
            "");
    retainValue(value);
  }

  public void retainValue(RetainedMessage value) {
    state = state.withMessages(Map.of(value.subject(), List.of(value)));
  }

  @Override
  public RetainedState getLatestState() {
    return state;
  }

  @Override
  public boolean isComplete() {
    return true;
  }

  @Override
  public void requestSnapshot(Consumer<@Nullable RetainedSnapshot> callback) {
    callback.accept(new RetainedSnapshot(state, Frontier.EMPTY));
  }

  @Override
  @SuppressWarnings("NullAway") // Empty frontiers name no stream.
  public CausalPast computePast(Frontier position, Frontier cursor) {
    return CausalPast.compute(null, Frontier.EMPTY, Frontier.EMPTY);
  }
}

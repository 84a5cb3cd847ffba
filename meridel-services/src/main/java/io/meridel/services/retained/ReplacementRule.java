package io.meridel.services.retained;

import io.meridel.protocol.stream.CausalPast;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.NamedIds;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.message.EntryId;
import io.meridel.wire.message.Header;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.MessageReader;
import io.meridel.wire.message.MessageUsers;
import io.meridel.wire.message.RetainedBlocks;
import io.meridel.wire.message.RetainedMessage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Applies batches to a state, on one thread other than the node's.
 *
 * <p>A message is in the state unless a copy of another one replaces it. Which messages a copy
 * replaces is written in its run's context, and all of them are delivered before it everywhere. So
 * the state depends on the set of delivered batches and not on their order.
 */
final class ReplacementRule {
  /**
   * A delivered batch.
   *
   * @param pasts by index, one for each causally closed frontier of {@code trailer}
   * @param batchPast the past of the batch's last message, or null unless a run has a named
   *     producer or entry marks
   * @param duplicateCounts for a run's index, how many leading messages the state has seen before
   */
  record Input(
      Batch batch,
      RetainedBlocks.Trailer trailer,
      Map<Integer, CausalPast> pasts,
      @Nullable CausalPast batchPast,
      GapStarts.Snapshot gapStarts,
      IntUnaryOperator duplicateCounts) {
    CausalPast getPast(int frontierIndex) {
      return Objects.requireNonNull(pasts.get(frontierIndex));
    }
  }

  private final Set<String> changedSubjects;
  private final Map<String, List<RetainedMessage>> changes = new HashMap<>();
  private RetainedState state;
  private long nextRank;
  private byte[] lastHeaders = new byte[0];

  ReplacementRule(RetainedState state, Set<String> changedSubjects) {
    this.state = state;
    this.nextRank = state.getNextRank();
    this.changedSubjects = changedSubjects;
  }

  RetainedState getState() {
    return state;
  }

  void applyBatches(List<Input> inputs) {
    inputs.forEach(this::applyBatch);
    commitChanges();
  }

  void removeTombstones() {
    changes.putAll(GapTombstones.collectRemovals(state));
    commitChanges();
  }

  private void commitChanges() {
    state = state.withMessages(changes);
    changedSubjects.addAll(changes.keySet());
    changes.clear();
  }

  private void applyBatch(Input input) {
    BatchHeader header = input.batch().header();
    RetainedMessage.Origin origin =
        new RetainedMessage.Origin(
            header.stream(),
            header.site().intern(),
            header.dependencies(),
            header.timestampMillis());
    MessageBlock body = MessageBlock.parseBody(input.batch().getBody());
    MessageUsers users = MessageUsers.read(header, body);
    MessageReader reader = body.createReader();
    int runIndex = 0;
    int firstIndex = 0;
    for (RetainedBlocks.Run context : input.trailer().runs()) {
      for (; runIndex < context.runIndex(); runIndex++) {
        firstIndex += header.runs().get(runIndex).count();
      }
      ProducerRun run = header.runs().get(runIndex);
      String user = users.getUser(firstIndex).intern();
      int duplicateCount = input.duplicateCounts().applyAsInt(runIndex);
      for (int offset = 0; offset < run.count(); offset++) {
        reader.advanceTo(firstIndex + offset);
        if (reader.isRetained()) {
          MessageId id = new MessageId(run.producer(), run.firstSequence() + offset);
          byte[] headers = new byte[reader.getHeadersLength()];
          reader.getHeadersView().get(headers);
          lastHeaders = Arrays.equals(headers, lastHeaders) ? lastHeaders : headers;
          applyCopy(
              new RetainedMessage(
                  reader.getSubject(),
                  id,
                  origin,
                  header.firstSequence() + reader.getIndex(),
                  Frontier.EMPTY,
                  nextRank++,
                  lastHeaders,
                  reader.copyPayload(),
                  user),
              input,
              context,
              offset < duplicateCount);
        }
      }
    }
  }

  private void applyCopy(
      RetainedMessage copy, Input input, RetainedBlocks.Run context, boolean duplicate) {
    // Any other copy is a resend that may follow the successors of its first copy.
    boolean replaces = copy.id().sequence() > context.producerMark();
    List<RetainedMessage> kept = new ArrayList<>(2);
    for (RetainedMessage message : getMessages(copy.subject())) {
      long gapStart = replaces ? findGapStart(message.id(), copy.id(), input, context) : 0;
      if (message.id().equals(copy.id())) {
        kept.add(message.addCopy(copy));
      } else if (message.id().sequence() < gapStart) {
        if (NamedIds.isNamed(message.id().producer())) {
          addTombstone(copy, new MessageId(message.id().producer(), gapStart));
        }
      } else if (!(replaces && isReplaced(message, copy.id(), input, context))
          && !isEarlierEntry(message, copy, input, context)) {
        kept.add(message);
      }
    }
    if (!duplicate && copy.payload().length > 0) {
      kept.add(copy);
    }
    if (NamedIds.isNamed(copy.id().producer())) {
      List<RetainedMessage> tombstones = getMessages(GapTombstones.createKey(copy.subject()));
      if (GapTombstones.isReplaced(tombstones, copy, Objects.requireNonNull(input.batchPast()))) {
        kept.removeIf(message -> message.id().equals(copy.id()));
      }
      if (replaces && followsGap(input, context)) {
        addTombstone(copy, copy.id());
      }
    }
    kept.sort(RetainedMessage.ACCEPTANCE_ORDER);
    changes.put(copy.subject(), kept);
  }

  private void addTombstone(RetainedMessage copy, MessageId limit) {
    String key = GapTombstones.createKey(copy.subject());
    changes.put(key, GapTombstones.addTombstone(getMessages(key), copy, limit));
  }

  private List<RetainedMessage> getMessages(String subject) {
    List<RetainedMessage> changed = changes.get(subject);
    return changed != null ? changed : state.getMessages(subject);
  }

  /** No dependency names the messages before a gap in a producer's numbers. */
  private static boolean followsGap(Input input, RetainedBlocks.Run context) {
    return input.batch().header().sideStream() && !context.isGapless();
  }

  /**
   * Returns the number below which a held {@code successor} replaces the values of another
   * producer, whose gap it follows, or 0.
   */
  private static long findGapStart(
      MessageId value, MessageId successor, Input input, RetainedBlocks.Run context) {
    // Only release 0.3.0 has set the flag.
    return input.batch().header().sideStream()
            && context.isGapless()
            && !isSameProducer(value, successor)
        ? input.gapStarts().findLastStart(input.getPast(context.frontierIndex()), value.producer())
        : 0;
  }

  /**
   * Returns whether {@code value} precedes {@code successor} both in its outbox and in the batch's
   * past. A restored or cloned outbox has sent it under a producer id that no token names. The
   * order of entries has no cycle, so the past of any copy of {@code successor} is safe.
   */
  private static boolean isEarlierEntry(
      RetainedMessage value, RetainedMessage successor, Input input, RetainedBlocks.Run context) {
    EntryId valueId = context.hasEntryMarks() ? parseEntryId(value) : null;
    if (valueId == null
        || valueId.number() > input.trailer().getEntryMarks(context).get(valueId.writer())) {
      return false;
    }
    // The marks include the whole run.
    EntryId successorId = parseEntryId(successor);
    return (successorId == null
            || successorId.writer() != valueId.writer()
            || valueId.number() < successorId.number())
        && Objects.requireNonNull(input.batchPast()).containsAnyCopy(value);
  }

  private static @Nullable EntryId parseEntryId(RetainedMessage message) {
    return EntryId.parseHeaders(Header.decodeAll(ByteBuffer.wrap(message.encodedHeaders())));
  }

  private static boolean isSameProducer(MessageId first, MessageId second) {
    return first.producer().getNumberingKey().equals(second.producer().getNumberingKey());
  }

  /**
   * Within a producer the numbers decide, since the token of a resend can cover its successors. A
   * name can have two messages with one number, from both sides of a split. Its next message is
   * delivered only after the one that its batch depends on.
   */
  private static boolean isReplaced(
      RetainedMessage message, MessageId successor, Input input, RetainedBlocks.Run context) {
    ProducerId producer = successor.producer();
    if (isSameProducer(message.id(), successor)) {
      return message.id().sequence() < successor.sequence()
          && (!NamedIds.isNamed(producer)
              || followsGap(input, context)
              || Objects.requireNonNull(input.batchPast()).containsAnyCopy(message));
    }
    CausalPast past = input.getPast(context.frontierIndex());
    return past.containsAnyCopy(message)
        || (context.hasClientPredecessors()
            && message.id().producer().high() == producer.high()
            && input.getPast(context.frontierIndex() + 1).containsAnyCopy(message));
  }
}

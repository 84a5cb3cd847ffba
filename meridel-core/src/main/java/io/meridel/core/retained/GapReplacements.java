package io.meridel.core.retained;

import io.meridel.core.delivery.GapPredecessors;
import io.meridel.core.link.Links;
import io.meridel.core.runtime.Context;
import io.meridel.core.sequencing.CopyWriter;
import io.meridel.wire.CausalOrder;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.message.RetainedMessage;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Removes the values that precede a retained message only through a gap in a producer's numbers.
 *
 * <p>No frontier names them, and the {@link GapPredecessors} can arrive after the message. So each
 * site's leader stores a copy of the message whose context has those values. Other servers keep the
 * task until the values are gone, since they can become the leader.
 */
public final class GapReplacements {
  private static final int MAX_CANDIDATES_PER_TICK = 32;

  /** {@code message} has left a value, and its context {@code predecessors} follows a gap. */
  record Candidate(RetainedMessage message, Frontier predecessors) {}

  /** A producer's last message on a subject stands for its earlier ones. */
  private record Key(String subject, ProducerId numberingKey) {}

  private final Context context;
  private final Links links;
  private final GapPredecessors gaps;
  private final CopyWriter writer;
  private final LinkedHashMap<Key, Candidate> candidates = new LinkedHashMap<>();
  private long tickedAtMicros;

  public GapReplacements(Context context, Links links, GapPredecessors gaps, CopyWriter writer) {
    this.context = context;
    this.links = links;
    this.gaps = gaps;
    this.writer = writer;
  }

  void addCandidate(Candidate candidate) {
    RetainedMessage message = candidate.message();
    candidates.put(
        new Key(message.subject(), message.id().producer().getNumberingKey()), candidate);
  }

  void runCycle(RetainedState state) {
    if (context.getAge(tickedAtMicros) < Links.TICK_INTERVAL) {
      return;
    }
    tickedAtMicros = context.getNow();
    writer.resubmitIfClosed();
    for (int remaining = Math.min(candidates.size(), MAX_CANDIDATES_PER_TICK);
        remaining > 0;
        remaining--) {
      Map.Entry<Key, Candidate> entry = candidates.pollFirstEntry();
      if (!tryReplaceValues(entry.getValue(), state)) {
        candidates.put(entry.getKey(), entry.getValue());
      }
    }
  }

  /**
   * Returns whether no value precedes {@code candidate}, or a copy that replaces all is written.
   */
  private boolean tryReplaceValues(Candidate candidate, RetainedState state) {
    RetainedMessage message = candidate.message();
    Frontier replaced = Frontier.EMPTY;
    for (RetainedMessage value : state.getMessages(message.subject())) {
      if (!ReplacementRule.isSameProducer(value.id(), message.id())) {
        CausalOrder order = gaps.compare(value.computeToken(), candidate.predecessors());
        if (order == null) {
          return false;
        }
        if (order == CausalOrder.BEFORE) {
          replaced = replaced.join(value.computeToken());
        }
      }
    }
    return replaced.isEmpty()
        || (links.getState(context.getSelfId()).leader() == context.getSelfId()
            && writer.tryWriteCopy(message, replaced));
  }
}

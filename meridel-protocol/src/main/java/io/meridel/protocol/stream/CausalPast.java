package io.meridel.protocol.stream;

import io.meridel.wire.Frontier;
import io.meridel.wire.message.RetainedMessage;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;

/**
 * Tells on any thread whether a causally closed frontier covers a delivered message, however old.
 * It lists the streams with delivered messages that the frontier lacks, so its cost does not depend
 * on the age of the message.
 */
public final class CausalPast {
  private final Map<Long, Long> partialPrefixes;

  private CausalPast(Map<Long, Long> partialPrefixes) {
    this.partialPrefixes = partialPrefixes;
  }

  /** The result applies to the messages of {@code delivered}, which must cover {@code closed}. */
  public static CausalPast compute(StreamTable streams, Frontier closed, Frontier delivered) {
    Traversal traversal = new Traversal(streams);
    traversal.addEntries(closed, traversal.covered);
    traversal.addEntries(delivered, traversal.delivered);
    return new CausalPast(traversal.findPartialPrefixes());
  }

  public boolean containsAnyCopy(RetainedMessage message) {
    return contains(message.origin().stream(), message.streamSequence())
        || !message.otherCopies().allMatch((stream, sequence) -> !contains(stream, sequence));
  }

  public boolean contains(long stream, long sequence) {
    return sequence <= partialPrefixes.getOrDefault(stream, Long.MAX_VALUE);
  }

  /**
   * Follows the opening frontiers of both sides by descending generation, so a stream's prefixes
   * are final when it is visited. It ends once the remaining delivered entries are all covered.
   */
  private static final class Traversal {
    final Map<Long, Long> covered = new HashMap<>();
    final Map<Long, Long> delivered = new HashMap<>();
    private final StreamTable streams;
    private final Set<Long> undecided = new HashSet<>();
    private final PriorityQueue<StreamState> unvisited =
        new PriorityQueue<>(Comparator.comparingLong(StreamState::getGeneration).reversed());

    Traversal(StreamTable streams) {
      this.streams = streams;
    }

    void addEntries(Frontier frontier, Map<Long, Long> prefixes) {
      frontier.forEach(
          (id, sequence) -> {
            StreamState stream = streams.get(id);
            if (!covered.containsKey(id) && !delivered.containsKey(id)) {
              unvisited.add(stream);
            }
            prefixes.merge(id, sequence, Math::max);
            long prefix = covered.getOrDefault(id, 0L);
            if (prefix >= delivered.getOrDefault(id, 0L)
                || prefix >= Math.max(1, stream.maxImpliedSequence)) {
              undecided.remove(id);
            } else {
              undecided.add(id);
            }
          });
    }

    Map<Long, Long> findPartialPrefixes() {
      while (!undecided.isEmpty() && !unvisited.isEmpty()) {
        StreamState stream = unvisited.remove();
        undecided.remove(stream.getId());
        addEntries(
            Objects.requireNonNullElse(stream.getOpening(), Frontier.EMPTY),
            covered.containsKey(stream.getId()) ? covered : delivered);
      }
      delivered.entrySet().removeIf(entry -> entry.getValue() <= getCovered(entry.getKey()));
      delivered.replaceAll((id, _) -> getCovered(id));
      return delivered;
    }

    private long getCovered(long id) {
      return covered.getOrDefault(id, 0L);
    }
  }
}

package io.meridel.services.durable;

import io.meridel.wire.Codec;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.message.MessageId;
import java.util.List;
import java.util.Map;

/**
 * The index of a chunk, which is a spill file's entries in delivery order, or one page of it.
 *
 * @param id orders the chunks, and stays when one is rewritten
 * @param messageBytes the uncompressed size of the chunk's messages
 * @param duplicates later copies of spilled messages. A cursor that covers one covers the message.
 */
public record ChunkIndex(
    long id, long messageBytes, List<Matches> matches, List<Duplicate> duplicates) {
  static final Codec<ChunkIndex> CODEC = Codec.derive(ChunkIndex.class);

  /** An estimate of the encoded size of a {@link Duplicate}. */
  static final int DUPLICATE_BYTES = 32;

  /** Raises each producer's entry in {@code marks} to its last duplicate in {@code covered}. */
  static void addCoveredMarks(
      List<Duplicate> duplicates, Frontier covered, Map<ProducerId, Long> marks) {
    for (Duplicate duplicate : duplicates) {
      if (covered.get(duplicate.stream()) >= duplicate.sequence()) {
        marks.merge(duplicate.id().producer(), duplicate.id().sequence(), Math::max);
      }
    }
  }

  /**
   * The messages that match one filter.
   *
   * @param lastSequences the last of them in each stream
   * @param offsets the entries that contain them, ascending
   */
  public record Matches(
      String filter, Frontier lastSequences, long messageBytes, List<Long> offsets) {}

  /** A position at which the message {@code id} was stored again. */
  public record Duplicate(long stream, long sequence, MessageId id) {}
}

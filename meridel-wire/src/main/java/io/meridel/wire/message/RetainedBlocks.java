package io.meridel.wire.message;

import io.meridel.wire.Codec;
import io.meridel.wire.Frontier;
import io.meridel.wire.SharedBuffer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The encodings of runs with retained messages.
 *
 * <p>From its accepting server to its sequencer, such a run's block is in an <em>envelope</em>: 32
 * bits that no block starts with, the run's {@link Context}, and the block. In a batch the contexts
 * form a <em>trailer</em> after the payload section. That is a zstd skippable frame, so a reader of
 * the messages ignores it whether the section is zstd or uncompressed.
 */
public final class RetainedBlocks {
  /** The header that makes a message retained. */
  public static final Header MARKER = new Header("meridel-retain", "1");

  private static final int ENVELOPE_TAG = 1 << 30;
  private static final long ENTRY_MARKS_FLAG = 1L << 63;
  private static final long GAPLESS_FLAG = 1L << 62;
  private static final long CLIENT_FLAG = 1L << 61;
  private static final int SKIPPABLE_FRAME_MAGIC = 0x184D2A50;
  private static final Codec<Context> CONTEXT_CODEC = Codec.derive(Context.class);
  private static final Codec<Trailer> TRAILER_CODEC = Codec.derive(Trailer.class);

  /**
   * What the retained messages of a run replace.
   *
   * @param predecessors a causally closed frontier
   * @param clientPredecessors a causally closed frontier, of which only the values of the run's
   *     client are replaced. The producers of one client share the high half of their ids.
   * @param entryMarks for each {@link EntryId#writer}, the last number that the run's outbox has up
   *     to this run. A message replaces those before its own that precede its batch.
   * @param producerMark the accepting server had delivered the producer's messages up to this
   *     number, so these copies of them replace nothing
   * @param resent whether the client fixed {@code predecessors} for all copies. The server adds
   *     nothing to them, since its frontier can cover successors of another copy of the run.
   */
  public record Context(
      Frontier predecessors,
      Frontier clientPredecessors,
      Frontier entryMarks,
      long producerMark,
      boolean resent) {
    public static final Context EMPTY =
        new Context(Frontier.EMPTY, Frontier.EMPTY, Frontier.EMPTY, 0, false);

    public static Context createForResend(Frontier firstToken) {
      return createForResend(firstToken, Frontier.EMPTY);
    }

    public static Context createForResend(Frontier firstToken, Frontier clientToken) {
      return new Context(firstToken, clientToken, Frontier.EMPTY, 0, true);
    }

    public Context withEntryMarks(Frontier marks) {
      return new Context(predecessors, clientPredecessors, marks, producerMark, resent);
    }
  }

  /** The contexts of a batch, ascending by run. Equal contexts share their frontiers. */
  public record Trailer(List<Frontier> frontiers, List<Run> runs) {
    public Frontier getEntryMarks(Run run) {
      return run.hasEntryMarks() ? frontiers.get(run.getPredecessorsEndIndex()) : Frontier.EMPTY;
    }
  }

  /**
   * The context of the run at {@code runIndex} of the header.
   *
   * @param flaggedMark {@link Context#producerMark}, with bit 62 set by release 0.3.0 if the run
   *     follows no gap, bit 61 if {@link Context#clientPredecessors} is the frontier after {@code
   *     frontierIndex}, and bit 63 if {@link Context#entryMarks} follows those
   */
  public record Run(int runIndex, int frontierIndex, long flaggedMark) {
    public long producerMark() {
      return flaggedMark & ~(ENTRY_MARKS_FLAG | GAPLESS_FLAG | CLIENT_FLAG);
    }

    public boolean hasClientPredecessors() {
      return (flaggedMark & CLIENT_FLAG) != 0;
    }

    public boolean hasEntryMarks() {
      return (flaggedMark & ENTRY_MARKS_FLAG) != 0;
    }

    /** Returns the index after those of the run's causally closed frontiers. */
    public int getPredecessorsEndIndex() {
      return frontierIndex + (hasClientPredecessors() ? 2 : 1);
    }

    public boolean isGapless() {
      return (flaggedMark & GAPLESS_FLAG) != 0;
    }
  }

  private RetainedBlocks() {}

  public static boolean isEnvelope(SharedBuffer block) {
    return block.size() >= Integer.BYTES && block.getView().getInt(0) >= ENVELOPE_TAG;
  }

  /** Copies a block, or the block of another envelope, into an envelope on the heap. */
  public static SharedBuffer createEnvelope(SharedBuffer block, Context context) {
    byte[] encoded = CONTEXT_CODEC.encode(context);
    SharedBuffer content = unwrapBlock(block);
    return SharedBuffer.wrap(
        ByteBuffer.allocate(Integer.BYTES + encoded.length + content.size())
            .putInt(ENVELOPE_TAG + encoded.length)
            .put(encoded)
            .put(content.getView())
            .flip());
  }

  public static Context decodeContext(SharedBuffer envelope) {
    return CONTEXT_CODEC.decode(envelope.slice(Integer.BYTES, getContextLength(envelope)));
  }

  /** Decodes the trailer from the body of a batch whose header says that it has one. */
  public static Trailer decodeTrailer(SharedBuffer body) {
    int end = body.size() - Integer.BYTES;
    int length = body.getView().getInt(end);
    return TRAILER_CODEC.decode(body.slice(end - length, length));
  }

  public static SharedBuffer unwrapBlock(SharedBuffer block) {
    if (!isEnvelope(block)) {
      return block;
    }
    int offset = Integer.BYTES + getContextLength(block);
    return block.slice(offset, block.size() - offset);
  }

  private static int getContextLength(SharedBuffer envelope) {
    return envelope.getView().getInt(0) - ENVELOPE_TAG;
  }

  /** Each of {@code blocks} is one run of the header. */
  static ByteBuffer encodeTrailer(List<SharedBuffer> blocks) {
    List<Frontier> frontiers = new ArrayList<>();
    Map<List<Frontier>, Integer> frontierIndexes = new HashMap<>();
    List<Run> runs = new ArrayList<>();
    for (int runIndex = 0; runIndex < blocks.size(); runIndex++) {
      SharedBuffer block = blocks.get(runIndex);
      if (isEnvelope(block)) {
        Context context = decodeContext(block);
        List<Frontier> own = new ArrayList<>(List.of(context.predecessors()));
        long flaggedMark = context.producerMark();
        if (!context.clientPredecessors().isEmpty()) {
          own.add(context.clientPredecessors());
          flaggedMark |= CLIENT_FLAG;
        }
        if (!context.entryMarks().isEmpty()) {
          own.add(context.entryMarks());
          flaggedMark |= ENTRY_MARKS_FLAG;
        }
        int frontierIndex = frontierIndexes.computeIfAbsent(own, absent -> frontiers.size());
        if (frontierIndex == frontiers.size()) {
          frontiers.addAll(own);
        }
        runs.add(new Run(runIndex, frontierIndex, flaggedMark));
      }
    }
    byte[] encoded = TRAILER_CODEC.encode(new Trailer(frontiers, runs));
    return ByteBuffer.allocate(encoded.length + 3 * Integer.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(SKIPPABLE_FRAME_MAGIC)
        .putInt(encoded.length + Integer.BYTES)
        .order(ByteOrder.BIG_ENDIAN)
        .put(encoded)
        .putInt(encoded.length)
        .flip();
  }
}

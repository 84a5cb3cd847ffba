package io.meridel.wire;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The runs of consecutive batches, joined to one range of numbers for each producer. A producer
 * appears in many of a stream's batches, so its mark is then looked up once for all of them.
 */
public final class ProducerTotals {
  private static final int HIGH = 0;
  private static final int LOW = 1;
  private static final int FIRST_SEQUENCE = 2;
  private static final int COUNT = 3;
  private static final int FIELD_COUNT = ProducerRuns.DECODED_FIELD_COUNT;
  private static final int MIN_RUNS_PER_PRODUCER = 2;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  /** Clients choose their ids, and so could make all collide. */
  private static final int MAX_PROBE_COUNT = 32;

  private final List<BatchHeader> headers;
  private final long stream;
  private final long firstSequence;
  private final long lastSequence;
  private final long[] fields;

  private ProducerTotals(List<BatchHeader> headers, long[] fields) {
    this.headers = List.copyOf(headers);
    this.stream = headers.get(0).stream();
    this.firstSequence = headers.get(0).firstSequence();
    this.lastSequence = headers.get(headers.size() - 1).computeLastSequence();
    this.fields = fields;
  }

  /**
   * Returns null if the numbers of some producer are not consecutive, or if joining does not halve
   * the number of runs.
   */
  public static @Nullable ProducerTotals compute(List<BatchHeader> headers) {
    int maxCount =
        headers.stream().mapToInt(header -> header.runs().size()).sum() / MIN_RUNS_PER_PRODUCER;
    long[] fields = new long[0];
    long[] runs = new long[0];
    int[] slots = new int[1 + 2 * maxCount];
    int endOffset = 0;
    for (BatchHeader header : headers) {
      int length = header.runs().size() * FIELD_COUNT;
      runs = runs.length < length ? new long[2 * length] : runs;
      fields =
          fields.length < endOffset + length
              ? Arrays.copyOf(fields, 2 * (endOffset + length))
              : fields;
      ProducerRuns.copyOf(header.runs()).decodeTo(runs);
      for (int run = 0; run < length; run += FIELD_COUNT) {
        int slot = findSlot(slots, fields, runs[run + HIGH], runs[run + LOW]);
        if (slot < 0) {
          return null;
        }
        int offset = slots[slot] - 1;
        if (offset < 0 && endOffset < maxCount * FIELD_COUNT) {
          System.arraycopy(runs, run, fields, endOffset, FIELD_COUNT);
          slots[slot] = endOffset + 1;
          endOffset += FIELD_COUNT;
        } else if (offset >= 0
            && fields[offset + FIRST_SEQUENCE] + fields[offset + COUNT]
                == runs[run + FIRST_SEQUENCE]) {
          fields[offset + COUNT] += runs[run + COUNT];
        } else {
          return null;
        }
      }
    }
    return new ProducerTotals(headers, Arrays.copyOf(fields, endOffset));
  }

  public List<BatchHeader> getHeaders() {
    return headers;
  }

  public long getStream() {
    return stream;
  }

  /** Returns the first stream sequence number of the batches. */
  public long getFirstSequence() {
    return firstSequence;
  }

  public long getLastSequence() {
    return lastSequence;
  }

  /** Returns the ranges in the layout of {@link ProducerRuns#decodeTo}. Nobody may modify them. */
  public long[] getDecodedRuns() {
    return fields;
  }

  /**
   * Returns the producer's slot, the empty slot that it would take, or -1 after too many probes.
   */
  private static int findSlot(int[] slots, long[] fields, long high, long low) {
    long hash = ((high * GOLDEN_RATIO + low) * GOLDEN_RATIO) >>> Integer.SIZE;
    int slot = (int) ((hash * slots.length) >>> Integer.SIZE);
    for (int count = 0; count < MAX_PROBE_COUNT; count++) {
      int offset = slots[slot] - 1;
      if (offset < 0 || (fields[offset + HIGH] == high && fields[offset + LOW] == low)) {
        return slot;
      }
      slot = slot + 1 == slots.length ? 0 : slot + 1;
    }
    return -1;
  }
}

package io.meridel.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * An immutable list of runs that consists of its encoding, which is that of a derived list of
 * records. Counting its messages takes constant time, encoding is one copy, and a {@link Cursor}
 * allocates nothing for a run. Only {@link #get} builds an index.
 */
public final class ProducerRuns extends AbstractList<ProducerRun> implements RandomAccess {
  /** The usual encoding of a run, and its entry in the index. */
  public static final int HEAP_BYTES_PER_RUN = 24;

  /** The elements that {@link #decodeTo} writes for a run. */
  public static final int DECODED_FIELD_COUNT = 4;

  private static final int ID_BYTES = 2 * Long.BYTES;
  private static final int MIN_ENCODED_RUN_BYTES = ID_BYTES + 2;
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final byte[] encoded;
  private final int firstRunOffset;
  private final int runCount;
  private final int messageCount;
  private volatile int @Nullable [] runOffsets;

  /** Visits the runs in order. The getters describe the run that {@link #advance} has reached. */
  public static final class Cursor {
    private final byte[] encoded;
    private int offset;
    private long producerHigh;
    private long producerLow;
    private long firstSequence;
    private int count;

    private Cursor(byte[] encoded, int offset) {
      this.encoded = encoded;
      this.offset = offset;
    }

    /** Moves to the next run, and returns false if there is none. */
    public boolean advance() {
      if (offset == encoded.length) {
        return false;
      }
      producerHigh = (long) LONG_VIEW.get(encoded, offset);
      producerLow = (long) LONG_VIEW.get(encoded, offset + Long.BYTES);
      offset += ID_BYTES;
      firstSequence = readVarint();
      count = (int) readVarint();
      return true;
    }

    public long getProducerHigh() {
      return producerHigh;
    }

    public long getProducerLow() {
      return producerLow;
    }

    public long getFirstSequence() {
      return firstSequence;
    }

    public int getCount() {
      return count;
    }

    public ProducerRun createRun() {
      return new ProducerRun(new ProducerId(producerHigh, producerLow), firstSequence, count);
    }

    /** Needs no checks, since {@link ProducerRuns#read} has validated the encoding. */
    private long readVarint() {
      long value = 0;
      for (int shift = 0; ; shift += 7) {
        byte next = encoded[offset++];
        value |= (next & 0x7FL) << shift;
        if (next >= 0) {
          return value;
        }
      }
    }
  }

  private ProducerRuns(byte[] encoded, int firstRunOffset, int runCount, int messageCount) {
    this.encoded = encoded;
    this.firstRunOffset = firstRunOffset;
    this.runCount = runCount;
    this.messageCount = messageCount;
  }

  /** Returns {@code runs} itself if it is of this class. */
  public static ProducerRuns copyOf(List<ProducerRun> runs) {
    if (runs instanceof ProducerRuns packed) {
      return packed;
    }
    WireWriter writer = new WireWriter();
    writer.writeVarint(runs.size());
    for (ProducerRun run : runs) {
      run.producer().write(writer);
      writer.writeVarint(run.firstSequence());
      writer.writeVarint(run.count());
    }
    return read(new WireReader(SharedBuffer.wrap(writer.getView())));
  }

  static ProducerRuns read(WireReader reader) {
    int startPosition = reader.getPosition();
    int runCount = reader.readCount(MIN_ENCODED_RUN_BYTES);
    int firstRunOffset = reader.getPosition() - startPosition;
    long messageCount = 0;
    for (int index = 0; index < runCount; index++) {
      reader.skipBytes(ID_BYTES);
      long firstSequence = reader.readVarint();
      int count = reader.readInt();
      if (!ProducerRun.isValid(firstSequence, count)) {
        throw new MalformedDataException(ProducerRun.describeInvalid(firstSequence, count));
      }
      messageCount += count;
    }
    if (messageCount > Integer.MAX_VALUE) {
      throw new MalformedDataException(
          "the runs have " + messageCount + " messages, more than " + Integer.MAX_VALUE);
    }
    return new ProducerRuns(
        reader.copyBytesSince(startPosition), firstRunOffset, runCount, (int) messageCount);
  }

  void write(WireWriter writer) {
    writer.writeEncoded(encoded);
  }

  public int getMessageCount() {
    return messageCount;
  }

  public Cursor createCursor() {
    return new Cursor(encoded, firstRunOffset);
  }

  /**
   * Writes the high and low half of the producer id, the first sequence number and the count of
   * each run to {@code target}.
   */
  public void decodeTo(long[] target) {
    int offset = firstRunOffset;
    for (int index = 0; index < runCount * DECODED_FIELD_COUNT; ) {
      target[index++] = (long) LONG_VIEW.get(encoded, offset);
      target[index++] = (long) LONG_VIEW.get(encoded, offset + Long.BYTES);
      offset += ID_BYTES;
      for (int field = 0; field < 2; field++) {
        byte next = encoded[offset++];
        long value = next & 0x7FL;
        for (int shift = 7; next < 0; shift += 7) {
          next = encoded[offset++];
          value |= (next & 0x7FL) << shift;
        }
        target[index++] = value;
      }
    }
  }

  @Override
  public ProducerRun get(int index) {
    Objects.checkIndex(index, runCount);
    Cursor cursor = new Cursor(encoded, index == 0 ? firstRunOffset : getRunOffsets()[index]);
    cursor.advance();
    return cursor.createRun();
  }

  @Override
  public int size() {
    return runCount;
  }

  private int[] getRunOffsets() {
    int[] offsets = runOffsets;
    if (offsets == null) {
      offsets = new int[runCount];
      Cursor cursor = createCursor();
      for (int index = 0; index < runCount; index++) {
        offsets[index] = cursor.offset;
        cursor.advance();
      }
      runOffsets = offsets;
    }
    return offsets;
  }
}

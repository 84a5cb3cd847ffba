package io.meridel.wire;

import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * An immutable list of runs with no object for each run. It keeps its message count and its
 * encoding, so counting takes constant time and encoding is one copy. The encoding is that of a
 * derived list of records.
 */
public final class ProducerRuns extends AbstractList<ProducerRun> implements RandomAccess {
  /** The fields of a run and its usual encoding. */
  public static final int HEAP_BYTES_PER_RUN = 52;

  private static final int MIN_ENCODED_RUN_BYTES = 2 * Long.BYTES + 2;
  private static final int HIGH = 0;
  private static final int LOW = 1;
  private static final int FIRST_SEQUENCE = 2;
  private static final int COUNT = 3;
  private static final int FIELD_COUNT = 4;

  private final long[] fields;
  private final byte[] encoded;
  private final int messageCount;

  private ProducerRuns(long[] fields, byte[] encoded, int messageCount) {
    this.fields = fields;
    this.encoded = encoded;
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
    long[] fields = new long[reader.readCount(MIN_ENCODED_RUN_BYTES) * FIELD_COUNT];
    long messageCount = 0;
    for (int offset = 0; offset < fields.length; offset += FIELD_COUNT) {
      fields[offset + HIGH] = reader.readFixedLong();
      fields[offset + LOW] = reader.readFixedLong();
      long firstSequence = reader.readVarint();
      int count = reader.readInt();
      if (!ProducerRun.isValid(firstSequence, count)) {
        throw new MalformedDataException(ProducerRun.describeInvalid(firstSequence, count));
      }
      fields[offset + FIRST_SEQUENCE] = firstSequence;
      fields[offset + COUNT] = count;
      messageCount += count;
    }
    if (messageCount > Integer.MAX_VALUE) {
      throw new MalformedDataException(
          "the runs have " + messageCount + " messages, more than " + Integer.MAX_VALUE);
    }
    return new ProducerRuns(fields, reader.copyBytesSince(startPosition), (int) messageCount);
  }

  void write(WireWriter writer) {
    writer.writeEncoded(encoded);
  }

  public int getMessageCount() {
    return messageCount;
  }

  /** Returns the high half of a run's producer id. These accessors allocate nothing. */
  public long getProducerHigh(int index) {
    return fields[index * FIELD_COUNT + HIGH];
  }

  public long getProducerLow(int index) {
    return fields[index * FIELD_COUNT + LOW];
  }

  public long getFirstSequence(int index) {
    return fields[index * FIELD_COUNT + FIRST_SEQUENCE];
  }

  public int getCount(int index) {
    return (int) fields[index * FIELD_COUNT + COUNT];
  }

  @Override
  public ProducerRun get(int index) {
    int offset = Objects.checkIndex(index, size()) * FIELD_COUNT;
    return new ProducerRun(
        new ProducerId(fields[offset + HIGH], fields[offset + LOW]),
        fields[offset + FIRST_SEQUENCE],
        (int) fields[offset + COUNT]);
  }

  @Override
  public int size() {
    return fields.length / FIELD_COUNT;
  }
}

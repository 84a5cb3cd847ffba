package io.meridel.wire;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One or more consecutive batches of a stream: the unit in which backlog is sent, buffered and
 * stored. The thread that decodes them copies their positions and sizes to arrays, so that the
 * protocol thread reads no header before it delivers the batch (journal/bulk-path.md).
 *
 * <p>At the end of a frame their lengths are encoded as a list, and their bytes follow as
 * attachments, so neither side copies them.
 */
public final class Batches {
  private final Table table;
  private final int start;
  private final int end;

  /**
   * What all slices share. The positions and offsets have one more element than there are batches.
   */
  private static final class Table {
    final long stream;
    final Batch[] batches;
    final BatchHeader[] headers;
    final long[] firstSequences;
    final int[] byteOffsets;
    final int[] controlRecordCounts;

    /** The bytes of all batches, if they are adjacent in one buffer. */
    final @Nullable SharedBuffer joinedBytes;

    @Nullable Summary summary;
    @Nullable ProducerTotals producerTotals;

    Table(List<Batch> list, @Nullable SharedBuffer joinedBytes) {
      if (list.isEmpty()) {
        throw new MalformedDataException("the list of batches must not be empty");
      }
      this.joinedBytes = joinedBytes;
      batches = list.toArray(new Batch[0]);
      headers = new BatchHeader[batches.length];
      firstSequences = new long[batches.length + 1];
      byteOffsets = new int[batches.length + 1];
      controlRecordCounts = new int[batches.length];
      stream = batches[0].header().stream();
      firstSequences[0] = batches[0].header().firstSequence();
      for (int index = 0; index < batches.length; index++) {
        BatchHeader header = batches[index].header();
        if (header.stream() != stream || header.firstSequence() != firstSequences[index]) {
          throw new MalformedDataException(
              "batch %s:%d does not follow %s:%d"
                  .formatted(
                      Ids.format(header.stream()),
                      header.firstSequence(),
                      Ids.format(stream),
                      firstSequences[index] - 1));
        }
        headers[index] = header;
        controlRecordCounts[index] = header.controlRecords().size();
        firstSequences[index + 1] = header.computeLastSequence() + 1;
        byteOffsets[index + 1] = byteOffsets[index] + batches[index].bytes().size();
      }
    }

    Summary getSummary() {
      if (summary == null) {
        Frontier dependencies = headers[headers.length - 1].dependencies();
        Set<Long> custodians = new HashSet<>();
        long runCount = 0;
        for (BatchHeader header : headers) {
          dependencies = dependencies.join(header.dependencies());
          custodians.addAll(header.custodians());
          runCount += header.runs().size();
        }
        summary =
            new Summary(
                dependencies,
                custodians.stream().mapToLong(id -> id).sorted().toArray(),
                (int) (runCount / headers.length));
      }
      return summary;
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  private record Summary(Frontier dependencies, long[] custodians, int meanRunCount) {}

  /** Raises {@link MalformedDataException} if {@code list} is empty or not consecutive. */
  public Batches(List<Batch> list) {
    this(new Table(list, null), 0, list.size());
  }

  private Batches(Table table, int start, int end) {
    this.table = table;
    this.start = start;
    this.end = end;
  }

  public static Batches of(Batch batch) {
    return new Batches(List.of(batch));
  }

  public int size() {
    return end - start;
  }

  public Batch get(int index) {
    return table.batches[toTableIndex(index)];
  }

  public BatchHeader getHeader(int index) {
    return table.headers[toTableIndex(index)];
  }

  public List<Batch> toList() {
    return List.of(Arrays.copyOfRange(table.batches, start, end));
  }

  public long getStream() {
    return table.stream;
  }

  public long getFirstSequence() {
    return table.firstSequences[start];
  }

  public long getFirstSequence(int index) {
    return table.firstSequences[toTableIndex(index)];
  }

  public long getLastSequence() {
    return table.firstSequences[end] - 1;
  }

  public long getLastSequence(int index) {
    return table.firstSequences[toTableIndex(index) + 1] - 1;
  }

  /** Returns the size of the batch at {@code index}. */
  public int getLength(int index) {
    int tableIndex = toTableIndex(index);
    return table.byteOffsets[tableIndex + 1] - table.byteOffsets[tableIndex];
  }

  public int countControlRecords(int index) {
    return table.controlRecordCounts[toTableIndex(index)];
  }

  /** Returns the size of all batches. */
  public int sumBytes() {
    return table.byteOffsets[end] - table.byteOffsets[start];
  }

  /** Counts the batches that start at or before {@code sequence}. */
  public int countStartingUpTo(long sequence) {
    int index = Arrays.binarySearch(table.firstSequences, start, end, sequence);
    return (index < 0 ? -index - 1 : index + 1) - start;
  }

  /** Returns the leading batches that fit {@code maxBytes}, and at least one. */
  public Batches limitBytes(long maxBytes) {
    int endOffset = table.byteOffsets[start] + (int) Math.max(0, Math.min(maxBytes, sumBytes()));
    int index = Arrays.binarySearch(table.byteOffsets, start, end + 1, endOffset);
    return slice(0, Math.max(1, (index < 0 ? -index - 2 : index) - start));
  }

  /** Returns the batches {@code fromIndex..toIndex - 1} in constant time. It retains nothing. */
  public Batches slice(int fromIndex, int toIndex) {
    int lastIndex = toTableIndex(toIndex - 1);
    Objects.checkIndex(fromIndex, toIndex);
    return toIndex - fromIndex == size()
        ? this
        : new Batches(table, start + fromIndex, lastIndex + 1);
  }

  /** Returns the join of the dependencies. A slice has those of its original. */
  public Frontier getDependencies() {
    return table.headers.length == 1
        ? table.headers[0].dependencies()
        : table.getSummary().dependencies();
  }

  /** Returns whether the batch at {@code index} names {@code serverId} as a custodian. */
  public boolean hasCustodian(int index, long serverId) {
    return (table.headers.length == 1
            || Arrays.binarySearch(table.getSummary().custodians(), serverId) >= 0)
        && getHeader(index).custodians().contains(serverId);
  }

  /** Returns the totals of the original, if that was decoded from a frame and has any. */
  public @Nullable ProducerTotals getProducerTotals() {
    return table.producerTotals;
  }

  /** Estimates the number of producer runs from the mean of the original. */
  public long estimateRunCount() {
    return table.headers.length == 1
        ? table.headers[0].runs().size()
        : (long) size() * table.getSummary().meanRunCount();
  }

  /** Keeps the bytes until {@link #release} is called for the same batches. Thread-safe. */
  public void retain() {
    listBuffers().forEach(SharedBuffer::retain);
  }

  public void release() {
    listBuffers().forEach(SharedBuffer::release);
  }

  @Override
  public String toString() {
    return "%d batches of %d bytes, %s:%d..%d"
        .formatted(
            size(), sumBytes(), Ids.format(getStream()), getFirstSequence(), getLastSequence());
  }

  void write(WireWriter writer) {
    writer.writeVarint(size());
    for (int index = 0; index < size(); index++) {
      writer.writeVarint(getLength(index));
    }
    if (table.joinedBytes == null) {
      listBuffers().forEach(writer::addAttachment);
    } else {
      writer.addAttachment(table.joinedBytes.slice(table.byteOffsets[start], sumBytes()));
    }
  }

  /** Verifies each batch. The result borrows the bytes of {@code reader}. */
  static Batches read(WireReader reader) {
    int[] lengths = new int[reader.readCount(1 + Batch.PREFIX_BYTES)];
    long byteCount = 0;
    for (int index = 0; index < lengths.length; index++) {
      lengths[index] = reader.readInt();
      byteCount += lengths[index];
    }
    SharedBuffer joinedBytes = reader.readAttachment((int) Math.min(byteCount, Integer.MAX_VALUE));
    List<Batch> batches = new ArrayList<>(lengths.length);
    int offset = 0;
    for (int length : lengths) {
      Batch batch = Batch.parse(joinedBytes.slice(offset, length));
      BatchHeader previous = (batches.isEmpty() ? batch : batches.get(batches.size() - 1)).header();
      batches.add(new Batch(batch.header().shareFields(previous), batch.bytes()));
      offset += length;
    }
    Table table = new Table(batches, joinedBytes);
    table.getSummary();
    table.producerTotals = ProducerTotals.compute(Arrays.asList(table.headers));
    return new Batches(table, 0, lengths.length);
  }

  /** Returns the buffers whose reference counts cover the batches. */
  private List<SharedBuffer> listBuffers() {
    if (table.joinedBytes != null || size() == 1) {
      return List.of(table.joinedBytes != null ? table.joinedBytes : get(0).bytes());
    }
    return Arrays.stream(table.batches, start, end).map(Batch::bytes).toList();
  }

  private int toTableIndex(int index) {
    return start + Objects.checkIndex(index, end - start);
  }
}

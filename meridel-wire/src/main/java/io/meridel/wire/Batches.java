package io.meridel.wire;

import java.util.ArrayList;
import java.util.List;

/**
 * The batches at the end of a frame. Their lengths are encoded as a list, and their bytes follow as
 * attachments, so neither side copies them.
 */
public record Batches(List<Batch> list) {
  public Batches {
    list = List.copyOf(list);
  }

  /** Returns the size of all batches. */
  public int sumBytes() {
    return list.stream().mapToInt(batch -> batch.bytes().size()).sum();
  }

  void write(WireWriter writer) {
    writer.writeVarint(list.size());
    for (Batch batch : list) {
      writer.writeVarint(batch.bytes().size());
      writer.addAttachment(batch.bytes());
    }
  }

  /** Verifies each batch. The result borrows the bytes of {@code reader}. */
  static Batches read(WireReader reader) {
    int[] lengths = new int[reader.readCount(1 + Batch.PREFIX_BYTES)];
    for (int index = 0; index < lengths.length; index++) {
      lengths[index] = reader.readInt();
    }
    List<Batch> batches = new ArrayList<>(lengths.length);
    for (int length : lengths) {
      batches.add(Batch.parse(reader.readAttachment(length)));
    }
    return new Batches(batches);
  }
}

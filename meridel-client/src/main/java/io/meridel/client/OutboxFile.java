package io.meridel.client;

import io.meridel.client.protocol.OutboxRecord;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.message.MessageLimits;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * An append-only file of {@link OutboxRecord}s, each after its length (32 bits). The length is
 * negated if the next record belongs to the same write, which counts only as a whole.
 *
 * <p>The header has a magic text, and a synced length of the file with its complement. It is
 * updated after each sync and so never overstates. An invalid record below that length is damage,
 * and one above it is a write that never returned.
 *
 * <p>It depends on no {@code FileChannel}, which the interrupt of an app's thread would close.
 */
final class OutboxFile implements Closeable {
  private static final byte[] MAGIC = "meridel-outbox-1".getBytes(StandardCharsets.US_ASCII);
  private static final int HEADER_BYTES = MAGIC.length + 2 * Long.BYTES;
  private static final int MAX_WRITE_BYTES = 64 << 10;

  private final RandomAccessFile file;

  /** A second descriptor for direct buffers, which {@link #file} would copy twice. */
  private final FileChannel channel;

  private long length = HEADER_BYTES;

  /** The range of a record and its length prefix. */
  record Location(long offset, int length) {}

  OutboxFile(Path path) throws IOException {
    file = new RandomAccessFile(path.toFile(), "rw");
    try {
      channel = FileChannel.open(path, StandardOpenOption.WRITE);
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  /**
   * Passes all records to {@code visitor}, and drops a torn tail.
   *
   * @throws MalformedDataException if the file is damaged or not an outbox
   */
  void recoverRecords(BiConsumer<OutboxRecord, Location> visitor) throws IOException {
    long fileLength = file.length();
    if (fileLength == 0) {
      throw new MalformedDataException(
          "it is damaged: an outbox is never empty. To start a new one, delete the file");
    }
    long syncedLength = readSyncedLength(fileLength);
    try {
      while (length < Math.max(fileLength, syncedLength)) {
        recoverWrite(fileLength, visitor);
      }
    } catch (MalformedDataException e) {
      if (length < syncedLength) {
        throw new MalformedDataException(
            "it is damaged or truncated after byte %d of %d (%s)"
                .formatted(length, syncedLength, e.getMessage()));
      }
      file.setLength(length);
    }
    if (length > syncedLength) {
      sync();
    }
  }

  /** Throws {@link MalformedDataException} if the record is damaged. */
  OutboxRecord readRecord(Location location) throws IOException {
    return OutboxRecord.decode(
        readBytes(location.offset + Integer.BYTES, location.length - Integer.BYTES));
  }

  /** Appends {@code records} as one write. */
  List<Location> appendRecords(List<OutboxRecord> records) throws IOException {
    List<Location> locations = new ArrayList<>();
    List<ByteBuffer> sections = new ArrayList<>();
    long offset = length;
    for (OutboxRecord record : records) {
      List<ByteBuffer> content = record.encodeSections();
      int recordBytes = content.stream().mapToInt(ByteBuffer::remaining).sum();
      locations.add(new Location(offset, Integer.BYTES + recordBytes));
      offset += Integer.BYTES + recordBytes;
      int prefix = locations.size() < records.size() ? -recordBytes : recordBytes;
      sections.add(ByteBuffer.allocate(Integer.BYTES).putInt(0, prefix));
      sections.addAll(content);
    }
    writeSections(sections, offset - length);
    length = offset;
    return locations;
  }

  /** Appends a record of {@code source} as a write of its own. */
  Location copyRecord(OutboxFile source, Location location) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(source.readBytes(location.offset, location.length));
    writeSections(List.of(bytes.putInt(0, location.length - Integer.BYTES)), location.length);
    length += location.length;
    return new Location(length - location.length, location.length);
  }

  void sync() throws IOException {
    file.getFD().sync();
    writeHeader();
  }

  /** Syncs a file that no recovery reads before this returns, so its header can come first. */
  void syncNewFile() throws IOException {
    writeHeader();
    file.getFD().sync();
  }

  /** Durably removes what was appended after the file had {@code oldLength}, a synced length. */
  void truncate(long oldLength) throws IOException {
    length = oldLength;
    writeHeader();
    file.setLength(oldLength);
    file.getFD().sync();
  }

  long getLength() {
    return length;
  }

  @Override
  public void close() throws IOException {
    try (file) {
      channel.close();
    }
  }

  /** Closes a file whose content is no longer needed. */
  void closeQuietly() {
    try {
      close();
    } catch (IOException e) {
      System.getLogger(FileOutbox.class.getName())
          .log(System.Logger.Level.DEBUG, "close failed", e);
    }
  }

  private long readSyncedLength(long fileLength) throws IOException {
    byte[] header = readBytes(0, (int) Math.min(HEADER_BYTES, fileLength));
    if (!Arrays.equals(Arrays.copyOf(header, MAGIC.length), MAGIC)) {
      throw new MalformedDataException("it is not an outbox, or one of a later release");
    }
    ByteBuffer lengths = ByteBuffer.wrap(header).position(MAGIC.length);
    if (header.length < HEADER_BYTES || lengths.getLong() != ~lengths.getLong()) {
      throw new MalformedDataException("its header is damaged");
    }
    return lengths.getLong(MAGIC.length);
  }

  private void recoverWrite(long fileLength, BiConsumer<OutboxRecord, Location> visitor)
      throws IOException {
    Map<Location, OutboxRecord> records = new LinkedHashMap<>();
    long offset = length;
    for (long prefix = -1; prefix < 0; ) {
      long availableBytes = fileLength - offset - Integer.BYTES;
      prefix = availableBytes < 0 ? 0 : ByteBuffer.wrap(readBytes(offset, Integer.BYTES)).getInt();
      if (prefix == 0
          || Math.abs(prefix) > Math.min(availableBytes, MessageLimits.MAX_BATCH_BYTES)) {
        throw new MalformedDataException("incomplete record");
      }
      Location location = new Location(offset, Integer.BYTES + (int) Math.abs(prefix));
      records.put(location, readRecord(location));
      offset += location.length;
    }
    records.forEach((location, record) -> visitor.accept(record, location));
    length = offset;
  }

  private void writeSections(List<ByteBuffer> sections, long byteCount) throws IOException {
    if (sections.stream().anyMatch(ByteBuffer::isDirect) && tryWriteDirectly(sections, byteCount)) {
      return;
    }
    byte[] chunk = new byte[(int) Math.min(MAX_WRITE_BYTES, byteCount)];
    int filledBytes = 0;
    file.seek(length);
    for (ByteBuffer section : sections) {
      while (section.hasRemaining()) {
        int copiedBytes = Math.min(section.remaining(), chunk.length - filledBytes);
        section.get(chunk, filledBytes, copiedBytes);
        filledBytes += copiedBytes;
        if (filledBytes == chunk.length) {
          file.write(chunk);
          filledBytes = 0;
        }
      }
    }
    file.write(chunk, 0, filledBytes);
  }

  /** Returns false if an interrupt has closed {@link #channel}, now or earlier. */
  private boolean tryWriteDirectly(List<ByteBuffer> sections, long byteCount) throws IOException {
    ByteBuffer[] views = sections.stream().map(ByteBuffer::duplicate).toArray(ByteBuffer[]::new);
    try {
      channel.position(length);
      for (long writtenBytes = 0; writtenBytes < byteCount; ) {
        writtenBytes += channel.write(views);
      }
      return true;
    } catch (ClosedChannelException e) {
      return false;
    }
  }

  private byte[] readBytes(long offset, int byteCount) throws IOException {
    byte[] bytes = new byte[byteCount];
    file.seek(offset);
    file.readFully(bytes);
    return bytes;
  }

  private void writeHeader() throws IOException {
    file.seek(0);
    file.write(
        ByteBuffer.allocate(HEADER_BYTES).put(MAGIC).putLong(length).putLong(~length).array());
  }
}

package io.meridel.client;

import io.meridel.client.protocol.OutboxRecord;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.message.MessageLimits;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * An append-only file of {@link OutboxRecord}s, each after its length (32 bits).
 *
 * <p>The header has a magic text, and a synced length of the file with its complement. It is
 * updated after each sync and so never overstates. An invalid record below that length is damage,
 * and one above it is a write that never returned.
 *
 * <p>It uses no {@code FileChannel}, which the interrupt of an app's thread would close.
 */
final class OutboxFile implements Closeable {
  private static final byte[] MAGIC = "meridel-outbox-1".getBytes(StandardCharsets.US_ASCII);
  private static final int HEADER_BYTES = MAGIC.length + 2 * Long.BYTES;

  private final RandomAccessFile file;
  private long length = HEADER_BYTES;
  private long syncedLength = HEADER_BYTES;

  /** The range of a record and its length prefix. */
  record Location(long offset, int length) {}

  /** Receives the records of a file in order. */
  interface Visitor {
    void visitRecord(OutboxRecord record, Location location);
  }

  OutboxFile(Path path) throws IOException {
    file = new RandomAccessFile(path.toFile(), "rw");
  }

  /**
   * Reads all records and drops a torn tail. An empty file gets its header.
   *
   * @throws MalformedDataException if the file is damaged or not an outbox
   */
  void recoverRecords(Visitor visitor) throws IOException {
    long fileLength = file.length();
    if (fileLength == 0) {
      syncNewFile();
      return;
    }
    long recordedLength = readRecordedLength(fileLength);
    try {
      while (length < Math.max(fileLength, recordedLength)) {
        Location location = locateRecord(length, fileLength);
        visitor.visitRecord(readRecord(location), location);
        length += location.length;
      }
    } catch (MalformedDataException e) {
      if (length < recordedLength) {
        throw new MalformedDataException(
            "it is damaged or truncated at byte %d of %d (%s)"
                .formatted(length, recordedLength, e.getMessage()));
      }
      file.setLength(length);
    }
    if (length > recordedLength) {
      sync();
    }
    syncedLength = length;
  }

  /** Throws {@link MalformedDataException} if the record is damaged. */
  OutboxRecord readRecord(Location location) throws IOException {
    return OutboxRecord.decode(
        readBytes(location.offset + Integer.BYTES, location.length - Integer.BYTES));
  }

  static byte[] encodeRecord(OutboxRecord record) {
    byte[] bytes = record.encode(Integer.BYTES);
    return ByteBuffer.wrap(bytes).putInt(bytes.length - Integer.BYTES).array();
  }

  /** Appends the result of {@link #encodeRecord}. */
  Location appendRecord(byte[] bytes) throws IOException {
    file.seek(length);
    file.write(bytes);
    length += bytes.length;
    return new Location(length - bytes.length, bytes.length);
  }

  Location copyRecord(OutboxFile source, Location location) throws IOException {
    return appendRecord(source.readBytes(location.offset, location.length));
  }

  void sync() throws IOException {
    file.getFD().sync();
    syncedLength = length;
    writeHeader();
  }

  /** Syncs a file that no recovery reads before this returns, so its header can come first. */
  void syncNewFile() throws IOException {
    syncedLength = length;
    writeHeader();
    file.getFD().sync();
  }

  /** Durably removes what was appended after the file had {@code oldLength}, a synced length. */
  void truncate(long oldLength) throws IOException {
    length = oldLength;
    syncedLength = oldLength;
    writeHeader();
    file.setLength(oldLength);
    file.getFD().sync();
  }

  long getLength() {
    return length;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private long readRecordedLength(long fileLength) throws IOException {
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

  private Location locateRecord(long offset, long fileLength) throws IOException {
    long availableBytes = fileLength - offset - Integer.BYTES;
    int recordBytes =
        availableBytes < 0 ? 0 : ByteBuffer.wrap(readBytes(offset, Integer.BYTES)).getInt();
    if (recordBytes <= 0 || recordBytes > Math.min(availableBytes, MessageLimits.MAX_BATCH_BYTES)) {
      throw new MalformedDataException("incomplete record");
    }
    return new Location(offset, Integer.BYTES + recordBytes);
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
        ByteBuffer.allocate(HEADER_BYTES)
            .put(MAGIC)
            .putLong(syncedLength)
            .putLong(~syncedLength)
            .array());
  }
}

package io.meridel.cli.messaging;

import io.meridel.json.InvalidInputException;
import io.meridel.wire.RefusalReason;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Splits a byte stream at line feeds, in bounded memory. It skips blank lines. */
final class LineReader {
  private static final byte[] UTF8_BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  private final InputStream input;
  private final int maxLineBytes;
  private byte[] buffer = new byte[64 << 10];
  private int start;
  private int end;
  private long lineNumber;
  private boolean discarding;

  LineReader(InputStream input, int maxLineBytes) {
    this.input = input;
    this.maxLineBytes = maxLineBytes;
  }

  /**
   * Returns the next line, valid until the next call, or null at the end of the input.
   *
   * @throws InvalidInputException as soon as a line is too long; the next call skips its rest
   */
  @Nullable ByteBuffer readLine() throws IOException, InvalidInputException {
    int scannedBytes = 0;
    while (true) {
      int lineEnd = start + scannedBytes;
      while (lineEnd < end && buffer[lineEnd] != '\n') {
        lineEnd++;
      }
      if (discarding) {
        start = lineEnd;
      }
      scannedBytes = lineEnd - start;
      if (scannedBytes > maxLineBytes) {
        discarding = true;
        lineNumber++;
        throw new InvalidInputException(
            RefusalReason.TOO_LARGE.getCode(), "the line exceeds " + maxLineBytes + " bytes");
      }
      if (lineEnd == end && fillBuffer()) {
        continue;
      }
      if (start == end) {
        return null;
      }
      ByteBuffer line = ByteBuffer.wrap(buffer, start, scannedBytes);
      start = Math.min(end, start + scannedBytes + 1);
      scannedBytes = 0;
      if (discarding) {
        discarding = false;
      } else {
        lineNumber++;
        if (skipLeadingSpace(line).hasRemaining()) {
          return line;
        }
      }
    }
  }

  /** Returns the number, counted from 1, of the line that was last read. */
  long getLineNumber() {
    return lineNumber;
  }

  /** Concatenated files have a byte order mark on later lines too. */
  private ByteBuffer skipLeadingSpace(ByteBuffer line) {
    int position = line.position();
    int markEnd = Math.min(line.limit(), position + UTF8_BYTE_ORDER_MARK.length);
    if (Arrays.equals(
        buffer, position, markEnd, UTF8_BYTE_ORDER_MARK, 0, UTF8_BYTE_ORDER_MARK.length)) {
      position = markEnd;
    }
    while (position < line.limit()
        && (buffer[position] == ' ' || buffer[position] == '\t' || buffer[position] == '\r')) {
      position++;
    }
    return line.position(position);
  }

  private boolean fillBuffer() throws IOException {
    if (start > 0) {
      System.arraycopy(buffer, start, buffer, 0, end - start);
      end -= start;
      start = 0;
    } else if (end == buffer.length) {
      buffer = Arrays.copyOf(buffer, 2 * buffer.length);
    }
    int count = input.read(buffer, end, buffer.length - end);
    end += Math.max(0, count);
    return count >= 0;
  }
}

package io.meridel.client;

import io.meridel.wire.MalformedDataException;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ServerFrame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Splits the input of a transport into frames. One thread at a time uses it. */
final class FrameReader {
  private static final int READ_BUFFER_BYTES = 4 << 10;

  private final Transport transport;
  private final AtomicBoolean receivedInput;
  private final ByteBuffer readBuffer = BufferPool.acquire(READ_BUFFER_BYTES).flip();
  private @Nullable ByteBuffer partialFrame;

  /** A frame, and the buffer from the {@link BufferPool} that holds its attachment. */
  record ReceivedFrame(ServerFrame frame, ByteBuffer buffer) {}

  /** Each read of some bytes sets {@code receivedInput}. */
  FrameReader(Transport transport, AtomicBoolean receivedInput) {
    this.transport = transport;
    this.receivedInput = receivedInput;
  }

  /**
   * Returns the next frame, or null if the transport does not block and lacks part of it. Throws
   * {@link MeridelException} for a frame that ends the connection.
   */
  @Nullable ReceivedFrame pollFrame(int maxLength) throws IOException {
    ByteBuffer bytes = partialFrame != null ? partialFrame : startFrame(maxLength);
    partialFrame = bytes;
    if (bytes == null) {
      return null;
    }
    while (bytes.hasRemaining()) {
      if (!readSome(bytes)) {
        return null;
      }
    }
    partialFrame = null;
    ServerFrame frame = ServerFrame.CODEC.decode(SharedBuffer.wrap(bytes.flip()));
    if (frame instanceof ServerFrame.Failure failure
        && failure.id() == ClientProtocol.CONNECTION_ID) {
      throw new MeridelException(failure.code(), failure.message());
    }
    return new ReceivedFrame(frame, bytes);
  }

  /** Must be the last call. */
  void recycleBuffer() {
    BufferPool.recycle(readBuffer);
  }

  /** Returns the buffer of the next frame with its first bytes, or null without its length. */
  private @Nullable ByteBuffer startFrame(int maxLength) throws IOException {
    while (readBuffer.remaining() < ClientProtocol.LENGTH_PREFIX_BYTES) {
      boolean hasRead = readSome(readBuffer.compact());
      readBuffer.flip();
      if (!hasRead) {
        return null;
      }
    }
    int length = readBuffer.getInt();
    if (length < 1 || length > maxLength) {
      throw new MalformedDataException(
          "frame length "
              + length
              + " is outside 1.."
              + maxLength
              + "; check the port and the TLS setting");
    }
    ByteBuffer frame = BufferPool.acquire(length).limit(length);
    int bufferedBytes = Math.min(length, readBuffer.remaining());
    frame.put(readBuffer.slice(readBuffer.position(), bufferedBytes));
    readBuffer.position(readBuffer.position() + bufferedBytes);
    return frame;
  }

  private boolean readSome(ByteBuffer target) throws IOException {
    boolean hasRead = transport.read(target);
    if (hasRead) {
      receivedInput.lazySet(true);
    }
    return hasRead;
  }
}

package io.meridel.client;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import java.util.ArrayDeque;
import java.util.Queue;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;

/**
 * TLS on a channel that blocks at least during the handshake, for one thread at a time. It moves
 * many records in each system call, where an {@code SSLSocket} makes at least one for each record
 * (journal/tls.md).
 *
 * <p>For the JDK's engine, ciphertext is on the heap, because its AES-GCM copies direct buffers in
 * small pieces. A native engine copies heap buffers instead.
 */
final class TlsStream {
  /**
   * Half of the JDK's default {@code jdk.tls.keyLimits}. At that limit the JDK requests a key
   * update for each record until the answer arrives, and BoringSSL closes after 32 consecutive
   * requests.
   */
  static final long KEY_UPDATE_BYTES = 1L << 36;

  private static final ByteBuffer[] NO_PLAINTEXT = {ByteBuffer.allocate(0)};
  private static final int INITIAL_BUFFER_BYTES = 1 << 10;
  private static final int MAX_BUFFER_BYTES = 256 << 10;

  private final ByteChannel channel;
  private final SSLEngine engine;
  private final long keyUpdateBytes;
  private long bytesSinceKeyUpdate;
  private ByteBuffer receivedCiphertext = ByteBuffer.allocate(INITIAL_BUFFER_BYTES).flip();
  private ByteBuffer unsentCiphertext = ByteBuffer.allocate(0);

  /** The rest of a record that did not fit the caller's buffer. */
  private ByteBuffer unreadPlaintext = ByteBuffer.allocate(0);

  /**
   * Completes the handshake, in which the certificate must match the peer host of {@code engine}.
   * In TLS 1.3, the stream requests new keys after each {@code keyUpdateBytes} that it receives.
   */
  TlsStream(ByteChannel channel, SSLEngine engine, long keyUpdateBytes) throws IOException {
    this.keyUpdateBytes = keyUpdateBytes;
    this.channel = channel;
    this.engine = engine;
    engine.setUseClientMode(true);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    engine.beginHandshake();
    runHandshakeSteps();
    while (engine.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING) {
      decryptRecord(ByteBuffer.allocate(0));
    }
  }

  /** Reads at most one record. Returns false if the channel has no complete one. */
  boolean read(ByteBuffer target) throws IOException {
    int start = target.position();
    while (target.position() == start && !unreadPlaintext.hasRemaining()) {
      if (!decryptRecord(target)) {
        return false;
      }
    }
    int length = Math.min(target.remaining(), unreadPlaintext.remaining());
    target.put(unreadPlaintext.slice(unreadPlaintext.position(), length));
    unreadPlaintext.position(unreadPlaintext.position() + length);
    return true;
  }

  /**
   * Writes any handshake record that is due, and then writes and removes {@code buffers}. Returns
   * false if the channel is full before the end.
   */
  boolean write(Queue<ByteBuffer> buffers) throws IOException {
    ByteBuffer[] sources = buffers.isEmpty() ? NO_PLAINTEXT : buffers.toArray(ByteBuffer[]::new);
    while (!buffers.isEmpty() || engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
      int offset = sources.length - Math.max(1, buffers.size());
      Status status =
          engine.wrap(sources, offset, sources.length - offset, unsentCiphertext).getStatus();
      if (status == Status.CLOSED) {
        throw new SSLException("the TLS session is closed");
      }
      Transport.removeWritten(buffers);
      if (status == Status.BUFFER_OVERFLOW) {
        if (!flushCiphertext()) {
          return false;
        }
        if (unsentCiphertext.capacity() < MAX_BUFFER_BYTES) {
          int recordBytes = engine.getSession().getPacketBufferSize();
          unsentCiphertext =
              allocateCiphertext(
                  Math.min(MAX_BUFFER_BYTES, 2 * unsentCiphertext.capacity() + recordBytes));
        }
      }
    }
    return flushCiphertext();
  }

  /**
   * Decrypts one record into {@code target}, or into {@link #unreadPlaintext} if it is too long.
   * Returns false if the channel has no complete one.
   */
  private boolean decryptRecord(ByteBuffer target) throws IOException {
    Status status = unwrapRecord(target);
    if (status == Status.BUFFER_OVERFLOW) {
      int recordBytes = engine.getSession().getApplicationBufferSize();
      if (unreadPlaintext.capacity() < recordBytes) {
        unreadPlaintext = ByteBuffer.allocate(recordBytes);
      }
      status = unwrapRecord(unreadPlaintext.clear());
      unreadPlaintext.flip();
    }
    if (status == Status.BUFFER_UNDERFLOW) {
      return false;
    }
    if (status == Status.CLOSED) {
      throw new EOFException(Transport.CLOSED_BY_SERVER);
    }
    if (status == Status.BUFFER_OVERFLOW) {
      throw new SSLException("a record exceeds " + unreadPlaintext.capacity() + " bytes");
    }
    if (bytesSinceKeyUpdate >= keyUpdateBytes) {
      bytesSinceKeyUpdate = 0;
      if (isJdkEngine() && engine.getSession().getProtocol().equals("TLSv1.3")) {
        engine.beginHandshake();
      }
    }
    runHandshakeSteps();
    return true;
  }

  /**
   * Receives until a record is complete or the channel is empty. The JDK reports an overflow from
   * the header of a record alone.
   */
  private Status unwrapRecord(ByteBuffer target) throws IOException {
    Status status = Status.BUFFER_UNDERFLOW;
    if (receivedCiphertext.hasRemaining() || !isJdkEngine()) {
      status = engine.unwrap(receivedCiphertext, target).getStatus();
    }
    while (status == Status.BUFFER_UNDERFLOW && receiveCiphertext()) {
      status = engine.unwrap(receivedCiphertext, target).getStatus();
    }
    return status;
  }

  private void runHandshakeSteps() throws IOException {
    for (Runnable task = engine.getDelegatedTask();
        task != null;
        task = engine.getDelegatedTask()) {
      task.run();
    }
    // If the channel is full, the next write sends the record.
    if (engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
      write(new ArrayDeque<>(0));
    }
  }

  private boolean receiveCiphertext() throws IOException {
    int capacity = receivedCiphertext.capacity();
    // A full buffer grows, so that only busy connections have large ones.
    if (receivedCiphertext.limit() == capacity && capacity < MAX_BUFFER_BYTES) {
      receivedCiphertext = allocateCiphertext(2 * capacity).put(receivedCiphertext);
    } else {
      receivedCiphertext.compact();
    }
    int byteCount = channel.read(receivedCiphertext);
    if (byteCount < 0) {
      throw new EOFException(Transport.CLOSED_BY_SERVER);
    }
    bytesSinceKeyUpdate += byteCount;
    receivedCiphertext.flip();
    return byteCount > 0;
  }

  private boolean isJdkEngine() {
    return engine.getClass().getModule().equals(SSLEngine.class.getModule());
  }

  private ByteBuffer allocateCiphertext(int capacity) {
    return isJdkEngine() || capacity < MAX_BUFFER_BYTES
        ? ByteBuffer.allocate(capacity)
        : ByteBuffer.allocateDirect(capacity);
  }

  /** Returns false if the channel is full before the end. */
  private boolean flushCiphertext() throws IOException {
    if (unsentCiphertext.position() > 0) {
      // A blocking channel takes all bytes, and any other all that fit.
      channel.write(unsentCiphertext.flip());
      unsentCiphertext.compact();
    }
    return unsentCiphertext.position() == 0;
  }
}

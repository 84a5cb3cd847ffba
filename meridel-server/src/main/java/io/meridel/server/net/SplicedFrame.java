package io.meridel.server.net;

import io.meridel.wire.Batch;
import io.netty.buffer.ByteBuf;
import io.netty.channel.FileRegion;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.AbstractReferenceCounted;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;

/**
 * A frame's fields and its batch, as a message that Netty lets write itself to the socket. The
 * fields and the batch's checksums are copied, and the rest is not. It owns both buffers.
 */
final class SplicedFrame extends AbstractReferenceCounted implements FileRegion {
  private final SplicePipe pipe;
  private final FileDescriptor socket;
  private final ByteBuf head;
  private final ByteBuf batch;
  private final ByteBuffer unqueuedHead;
  private final ByteBuffer unqueuedPrefix;
  private final ByteBuffer unqueuedBody;
  private final long byteCount;
  private long sentBytes;

  SplicedFrame(SplicePipe pipe, FileDescriptor socket, ByteBuf head, ByteBuf batch) {
    this.pipe = pipe;
    this.socket = socket;
    this.head = head;
    this.batch = batch;
    unqueuedHead = head.nioBuffer();
    unqueuedPrefix = batch.nioBuffer().slice().limit(Batch.PREFIX_BYTES);
    unqueuedBody = batch.nioBuffer().slice().position(Batch.PREFIX_BYTES);
    byteCount = (long) head.readableBytes() + batch.readableBytes();
  }

  @Override
  public long transferTo(WritableByteChannel target, long position) throws IOException {
    if (unqueuedHead.hasRemaining()) {
      pipe.addCopy(unqueuedHead);
    }
    if (!unqueuedHead.hasRemaining() && unqueuedPrefix.hasRemaining()) {
      pipe.addCopy(unqueuedPrefix);
    }
    if (!unqueuedPrefix.hasRemaining() && unqueuedBody.hasRemaining()) {
      pipe.addPages(unqueuedBody);
    }
    int transferredBytes = pipe.transferTo(socket);
    sentBytes += transferredBytes;
    return transferredBytes;
  }

  @Override
  public long position() {
    return 0;
  }

  @Override
  public long count() {
    return byteCount;
  }

  @Override
  public long transferred() {
    return sentBytes;
  }

  @Override
  @SuppressWarnings("deprecation")
  public long transfered() {
    return sentBytes;
  }

  @Override
  public FileRegion retain() {
    return retain(1);
  }

  @Override
  public FileRegion retain(int increment) {
    super.retain(increment);
    return this;
  }

  @Override
  public FileRegion touch() {
    return this;
  }

  @Override
  public FileRegion touch(Object hint) {
    return this;
  }

  @Override
  protected void deallocate() {
    head.release();
    batch.release();
  }
}

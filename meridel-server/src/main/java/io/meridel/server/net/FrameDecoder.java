package io.meridel.server.net;

import io.meridel.wire.MalformedDataException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.handler.ssl.SslHandler;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into the frames of {@link FrameEncoder}. The next handler gets and owns each
 * frame, without its length, as a direct {@link ByteBuf} of exactly its size, so a retained frame
 * pins no other bytes. An invalid length raises {@link MalformedDataException} once, and the rest
 * of the stream is discarded.
 *
 * <p>Without TLS the socket reads the bulk of a large frame straight into that buffer. Add the
 * decoder while the channel is initialized, after its {@link SslHandler}.
 */
public final class FrameDecoder extends ChannelInboundHandlerAdapter {
  private static final int LARGE_FRAME_BYTES = 16 * 1024;
  private static final int SHARED_READ_BYTES = 32 * 1024;
  private static final int READ_BYTES_AFTER_LARGE_FRAME = 1024;
  private static final int MAX_READS_PER_EVENT = 16;
  private static final int MIN_TLS_READ_BYTES = 4 * 1024;
  private static final int MAX_TLS_READ_BYTES = 256 * 1024;

  private @Nullable FramePool framePool;
  private int maxFrameBytes;
  private int length;
  private int lengthByteCount;
  private boolean failed;
  private boolean previousFrameLarge;
  private @Nullable ByteBuf frame;
  private @Nullable ByteBuf directReadTarget;

  public FrameDecoder(int maxFrameBytes) {
    this.maxFrameBytes = maxFrameBytes;
  }

  /** Changes the limit for later frames, so that it can be small until a peer is authenticated. */
  public void setMaxFrameBytes(int maxFrameBytes) {
    this.maxFrameBytes = maxFrameBytes;
  }

  /** Takes the buffers of later frames from {@code pool}. */
  public void setFramePool(FramePool pool) {
    framePool = pool;
  }

  public boolean hasPartialFrame() {
    return frame != null;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    if (context.pipeline().get(SslHandler.class) == null) {
      context.channel().config().setRecvByteBufAllocator(new DirectReadAllocator());
    } else {
      context
          .channel()
          .config()
          .setRecvByteBufAllocator(
              new AdaptiveRecvByteBufAllocator(
                      MIN_TLS_READ_BYTES, MIN_TLS_READ_BYTES, MAX_TLS_READ_BYTES)
                  .maxMessagesPerRead(MAX_READS_PER_EVENT));
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    failed = true;
    if (frame != null) {
      frame.release();
      frame = null;
    }
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // ByteBuf.equals compares content.
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    boolean readDirectly = input == directReadTarget;
    directReadTarget = null;
    try {
      while (input.isReadable() && !failed) {
        if (frame == null) {
          readLengthByte(context, input.readUnsignedByte());
          continue;
        }
        int count = Math.min(input.readableBytes(), frame.writableBytes());
        if (readDirectly) {
          frame.writerIndex(frame.writerIndex() + count);
          input.skipBytes(count);
        } else {
          frame.writeBytes(input, count);
        }
        if (!frame.isWritable()) {
          ByteBuf complete = frame;
          frame = null;
          previousFrameLarge = complete.capacity() >= LARGE_FRAME_BYTES;
          context.fireChannelRead(complete);
        }
      }
    } finally {
      input.release();
    }
  }

  private void readLengthByte(ChannelHandlerContext context, int next) {
    length = (length << Byte.SIZE) | next;
    if (++lengthByteCount < Integer.BYTES) {
      return;
    }
    lengthByteCount = 0;
    if (length < 1 || length > maxFrameBytes) {
      failed = true;
      throw new MalformedDataException(
          "frame length " + Integer.toUnsignedString(length) + " is outside 1.." + maxFrameBytes);
    }
    frame =
        framePool == null
            ? context.alloc().directBuffer(length, length)
            : framePool.allocate(length);
  }

  /** Chooses the buffer of each socket read. */
  private final class DirectReadAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
    DirectReadAllocator() {
      super(MAX_READS_PER_EVENT);
    }

    @Override
    public RecvByteBufAllocator.ExtendedHandle newHandle() {
      return new MaxMessageHandle() {
        @Override
        public int guess() {
          // A large frame predicts another, whose bytes in a shared buffer would need a copy.
          return previousFrameLarge ? READ_BYTES_AFTER_LARGE_FRAME : SHARED_READ_BYTES;
        }

        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
          if (frame == null || frame.capacity() < LARGE_FRAME_BYTES) {
            directReadTarget = null;
            return allocator.ioBuffer(guess());
          }
          directReadTarget =
              frame.retainedSlice(frame.writerIndex(), frame.writableBytes()).clear();
          return directReadTarget;
        }
      };
    }
  }
}

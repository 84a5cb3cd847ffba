package io.meridel.server.net;

import io.meridel.wire.Codec;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.WireWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Encodes frames: a big-endian 32-bit length, then that many bytes of fields and attachment. An
 * instance belongs to one thread.
 */
public final class FrameEncoder {
  /** Below this size a copy costs less than a slice and one more I/O vector entry. */
  private static final int MAX_COPIED_ATTACHMENT_BYTES = 4096;

  private final WireWriter writer = new WireWriter();
  private final ByteBufAllocator allocator;

  private final int minBufferBytes;

  public FrameEncoder(ByteBufAllocator allocator) {
    this(allocator, 0);
  }

  /** Creates an encoder whose small frames share buffers of {@code minBufferBytes}. */
  public FrameEncoder(ByteBufAllocator allocator, int minBufferBytes) {
    this.minBufferBytes = minBufferBytes;
    this.allocator = allocator;
  }

  /** Passes the buffers of a frame to {@code output}, which owns them. */
  public <T> void encode(Codec<T> codec, T frame, Consumer<ByteBuf> output) {
    List<ByteBuf> buffers = new ArrayList<>(2);
    append(codec, frame, buffers);
    buffers.forEach(output);
  }

  /**
   * Adds a frame to {@code buffers}, in the last one if it has space. A large attachment is
   * retained, not copied. Returns the number of bytes, including the length.
   */
  <T> int append(Codec<T> codec, T frame, List<ByteBuf> buffers) {
    writer.clear();
    codec.write(writer, frame);
    int attachmentBytes = writer.sumAttachmentBytes();
    int length = writer.size() + attachmentBytes;
    boolean copied =
        attachmentBytes <= (long) MAX_COPIED_ATTACHMENT_BYTES * writer.getAttachments().size();
    int headBytes = Integer.BYTES + (copied ? length : writer.size());
    if (buffers.isEmpty() || buffers.getLast().writableBytes() < headBytes) {
      buffers.add(allocator.directBuffer(Math.max(headBytes, minBufferBytes)));
    }
    ByteBuf head = buffers.getLast().writeInt(length).writeBytes(writer.getView());
    for (SharedBuffer attachment : writer.getAttachments()) {
      if (copied) {
        head.writeBytes(attachment.getView());
      } else {
        buffers.add(NettyBuffer.retainAsByteBuf(attachment));
      }
    }
    return Integer.BYTES + length;
  }
}

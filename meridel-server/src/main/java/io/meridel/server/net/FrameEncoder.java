package io.meridel.server.net;

import io.meridel.wire.Codec;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.WireWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.function.Consumer;

/**
 * Encodes frames: a big-endian 32-bit length, then that many bytes of fields and attachment. An
 * instance belongs to one thread.
 */
public final class FrameEncoder {
  /** Below this size a copy costs less than a slice and one more I/O vector entry. */
  private static final int MAX_COPIED_ATTACHMENT_BYTES = 2048;

  private final WireWriter writer = new WireWriter();
  private final ByteBufAllocator allocator;

  public FrameEncoder(ByteBufAllocator allocator) {
    this.allocator = allocator;
  }

  /**
   * Passes one or two buffers to {@code output}, which owns them. A large attachment is retained,
   * not copied. Returns the number of bytes, including the length.
   */
  public <T> int encode(Codec<T> codec, T frame, Consumer<ByteBuf> output) {
    writer.clear();
    codec.write(writer, frame);
    SharedBuffer attachment = writer.getAttachment();
    int attachmentBytes = attachment == null ? 0 : attachment.size();
    int length = writer.size() + attachmentBytes;
    boolean copied = attachmentBytes <= MAX_COPIED_ATTACHMENT_BYTES;
    ByteBuf head = allocator.directBuffer(Integer.BYTES + (copied ? length : writer.size()));
    head.writeInt(length).writeBytes(writer.getView());
    if (attachment != null && copied) {
      head.writeBytes(attachment.getView());
    }
    output.accept(head);
    if (attachment != null && !copied) {
      output.accept(NettyBuffer.retainAsByteBuf(attachment));
    }
    return Integer.BYTES + length;
  }
}

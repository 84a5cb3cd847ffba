package io.meridel.server.net;

import io.meridel.core.log.FileBackedBuffer;
import io.meridel.wire.SharedBuffer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;

/** A {@link SharedBuffer} that shares the memory and the reference count of a {@link ByteBuf}. */
public final class NettyBuffer implements SharedBuffer {
  private final ByteBuf owner;
  private final int ownerOffset;
  private final ByteBuffer view;

  private NettyBuffer(ByteBuf owner, int ownerOffset, ByteBuffer view) {
    this.owner = owner;
    this.ownerOffset = ownerOffset;
    this.view = view;
  }

  /** Wraps the readable bytes of {@code buffer} without changing its reference count. */
  public static SharedBuffer wrap(ByteBuf buffer) {
    return new NettyBuffer(buffer, buffer.readerIndex(), buffer.nioBuffer().slice());
  }

  /** Returns the same memory as a {@link ByteBuf} that keeps {@code bytes} until it is released. */
  public static ByteBuf retainAsByteBuf(SharedBuffer bytes) {
    if (bytes instanceof FileBackedBuffer backed) {
      return retainAsByteBuf(backed.memory());
    }
    if (bytes instanceof NettyBuffer netty) {
      return netty.owner.retainedSlice(netty.ownerOffset, netty.size());
    }
    bytes.retain();
    ByteBuf wrapped = Unpooled.wrappedBuffer(bytes.getView());
    return new CompositeByteBuf(wrapped.alloc(), wrapped.isDirect(), 1, wrapped) {
      @Override
      protected void deallocate() {
        super.deallocate();
        bytes.release();
      }
    };
  }

  @Override
  public int size() {
    return view.limit();
  }

  @Override
  public ByteBuffer getView() {
    return view.duplicate();
  }

  @Override
  public SharedBuffer slice(int offset, int length) {
    return new NettyBuffer(owner, ownerOffset + offset, view.slice(offset, length));
  }

  @Override
  public void retain() {
    owner.retain();
  }

  @Override
  public void release() {
    owner.release();
  }
}

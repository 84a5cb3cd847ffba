package io.meridel.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class FramePoolTest {
  private static final int MIB = 1 << 20;

  private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);

  /** An embedded event loop runs no timer by itself. */
  private final FramePool pool =
      new FramePool(allocator, new EmbeddedChannel().eventLoop(), 2 * MIB);

  @Test
  void reusesMemoryOnlyAfterTheLastSliceIsReleased() {
    ByteBuf frame = pool.allocate(MIB - 100).writeLong(7);
    assertThat(frame.capacity()).isEqualTo(MIB - 100);
    ByteBuf slice = frame.retainedSlice();
    frame.release();
    pool.allocate(MIB).writeLong(8).release();
    assertThat(slice.readLong()).isEqualTo(7);
    slice.release();
    assertThat(pool.allocate(MIB - 5).readableBytes()).isZero();
    assertThat(allocator.metric().usedDirectMemory()).isEqualTo(2L * MIB);
  }

  @Test
  void releasesIdleMemoryAboveTheLimitAndAfterTwoSweeps() {
    List<ByteBuf> frames = Stream.generate(() -> pool.allocate(MIB)).limit(3).toList();
    frames.forEach(ByteBuf::release);
    pool.releaseUnusedBuffers();
    assertThat(allocator.metric().usedDirectMemory()).isEqualTo(2L * MIB);
    pool.releaseUnusedBuffers();
    assertThat(allocator.metric().usedDirectMemory()).isZero();
  }
}

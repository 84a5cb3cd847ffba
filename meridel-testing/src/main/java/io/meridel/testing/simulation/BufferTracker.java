package io.meridel.testing.simulation;

import io.meridel.wire.SharedBuffer;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Allocates reference-counted buffers that detect use after release, and counts the live ones. */
final class BufferTracker {
  private static final byte POISON = (byte) 0xDD;

  private final Set<Allocation> liveAllocations = new LinkedHashSet<>();

  /** Takes ownership of {@code bytes}. The result has a reference count of 1. */
  SharedBuffer allocate(byte[] bytes, String origin) {
    Allocation allocation = new Allocation(bytes, origin);
    liveAllocations.add(allocation);
    return new Slice(allocation, 0, bytes.length);
  }

  /** Lends {@code bytes} to {@code borrower} for the duration of the call. */
  void lend(byte[] bytes, String origin, Consumer<SharedBuffer> borrower) {
    SharedBuffer buffer = allocate(bytes, origin);
    borrower.accept(buffer);
    buffer.release();
  }

  /** Returns the bytes of the unreleased buffers of each origin. */
  Map<String, Long> countLiveBytes() {
    Map<String, Long> counts = new TreeMap<>();
    liveAllocations.forEach(
        allocation -> counts.merge(allocation.origin, (long) allocation.bytes.length, Long::sum));
    return counts;
  }

  private static final class Allocation {
    final byte[] bytes;
    final String origin;
    int referenceCount = 1;

    Allocation(byte[] bytes, String origin) {
      this.bytes = bytes;
      this.origin = origin;
    }

    void requireLive() {
      if (referenceCount == 0) {
        throw new AssertionError("a buffer from " + origin + " is used after its last release");
      }
    }
  }

  private final class Slice implements SharedBuffer {
    private final Allocation allocation;
    private final int offset;
    private final int length;

    Slice(Allocation allocation, int offset, int length) {
      allocation.requireLive();
      this.allocation = allocation;
      this.offset = offset;
      this.length = length;
    }

    @Override
    public int size() {
      return length;
    }

    @Override
    public ByteBuffer getView() {
      allocation.requireLive();
      return ByteBuffer.wrap(allocation.bytes).slice(offset, length);
    }

    @Override
    public SharedBuffer slice(int sliceOffset, int sliceLength) {
      Objects.checkFromIndexSize(sliceOffset, sliceLength, length);
      return new Slice(allocation, offset + sliceOffset, sliceLength);
    }

    @Override
    public String toString() {
      return length + " bytes";
    }

    @Override
    public void retain() {
      allocation.requireLive();
      allocation.referenceCount++;
    }

    @Override
    public void release() {
      allocation.requireLive();
      if (--allocation.referenceCount == 0) {
        liveAllocations.remove(allocation);
        // A view that outlives its buffer then fails a checksum.
        Arrays.fill(allocation.bytes, POISON);
      }
    }
  }
}

package io.meridel.wire.message;

import io.meridel.wire.Partitioning;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * The levels of one subject or filter at a time, with their hashes. One thread reuses it, so that a
 * scan of subjects allocates nothing.
 */
public final class SubjectLevels {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private @Nullable ByteBuffer source;

  /** A copy of {@code source}, with space to read a word at each of its offsets. */
  private byte[] bytes = new byte[0];

  /** A level starts at its entry and ends one byte before the next entry. */
  private int[] offsets = new int[8];

  private long[] hashes = new long[offsets.length];
  private int count;

  private final CRC32 checksum = new CRC32();

  /** The level of the present subject that {@link #checksum} covers, or -1. */
  private int checksumDepth = -1;

  /** Takes the levels of {@code filter}, among which a wildcard is one. */
  public SubjectLevels parse(SubjectFilter filter) {
    byte[] pattern = filter.getPattern();
    return parse(ByteBuffer.wrap(pattern), 0, pattern.length);
  }

  /**
   * Takes the levels of the subject in a range of {@code subjects}. Consecutive calls with the same
   * buffer share one copy of it, so its content must not change.
   */
  @SuppressWarnings("ReferenceEquality")
  public SubjectLevels parse(ByteBuffer subjects, int offset, int length) {
    if (subjects != source) {
      copySource(subjects);
    }
    int endOffset = offset + length;
    int position = offset;
    int depth = 0;
    offsets[0] = offset;
    while (position <= endOffset) {
      long hash = depth + 1L;
      int byteCount;
      do {
        long word = (long) WORDS.get(bytes, position);
        // The lowest set bit of separators is in the first byte that is '/'.
        long difference = word ^ ('/' * LOW_BITS);
        long separators = (difference - LOW_BITS) & ~difference & HIGH_BITS;
        byteCount = Math.min(Long.numberOfTrailingZeros(separators) >>> 3, endOffset - position);
        long mask = byteCount == Long.BYTES ? -1 : (1L << (byteCount << 3)) - 1;
        hash = (hash * GOLDEN_RATIO + (word & mask)) * GOLDEN_RATIO;
        hash ^= hash >>> 32;
        position += byteCount;
      } while (byteCount == Long.BYTES);
      if (depth + 1 == offsets.length) {
        offsets = Arrays.copyOf(offsets, 2 * offsets.length);
        hashes = Arrays.copyOf(hashes, offsets.length);
      }
      hashes[depth] = hash;
      offsets[++depth] = ++position;
    }
    count = depth;
    checksumDepth = -1;
    return this;
  }

  public int getCount() {
    return count;
  }

  /** Returns a hash of the level at {@code depth} and of that depth. */
  public long getHash(int depth) {
    return hashes[depth];
  }

  /** Returns the subject's partition. Unlike {@link #getHash}, its function never changes. */
  public int computePartition(Partitioning partitioning) {
    int depth = partitioning.keyLevel() - 1;
    if (depth >= count) {
      return 0;
    }
    if (depth != checksumDepth) {
      checksumDepth = depth;
      checksum.reset();
      checksum.update(bytes, offsets[depth], offsets[depth + 1] - 1 - offsets[depth]);
    }
    return Integer.remainderUnsigned((int) checksum.getValue(), partitioning.partitionCount());
  }

  public byte[] copyLevel(int depth) {
    return Arrays.copyOfRange(bytes, offsets[depth], offsets[depth + 1] - 1);
  }

  /** Returns whether the level at {@code depth} is {@code name}, which has that level's hash. */
  public boolean isLevel(int depth, byte[] name) {
    int offset = offsets[depth];
    int endOffset = offsets[depth + 1] - 1;
    // The hash of less than a word is a bijection.
    return endOffset - offset == name.length
        && (name.length < Long.BYTES
            || Arrays.equals(bytes, offset, endOffset, name, 0, name.length));
  }

  /** Returns whether the level at {@code depth} is {@code wildcard}, which is '+' or '#'. */
  public boolean isWildcard(int depth, char wildcard) {
    return offsets[depth + 1] - offsets[depth] == 2 && bytes[offsets[depth]] == wildcard;
  }

  private void copySource(ByteBuffer subjects) {
    if (bytes.length < subjects.limit() + Long.BYTES) {
      bytes = new byte[subjects.limit() * 5 / 4 + Long.BYTES];
    }
    subjects.get(0, bytes, 0, subjects.limit());
    source = subjects;
  }
}

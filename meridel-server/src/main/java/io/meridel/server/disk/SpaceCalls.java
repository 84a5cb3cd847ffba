package io.meridel.server.disk;

import io.meridel.server.net.NativeFunctions;
import io.meridel.storage.DiskFullException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * The system calls that can fail for lack of space, which raise {@link DiskFullException} then. The
 * JDK has no {@code posix_fallocate}, and reports an error number only as localized text.
 */
final class SpaceCalls {
  private static final int O_WRONLY = 1;
  private static final int O_CREAT = 0100;
  private static final int O_CLOEXEC = 02000000;
  private static final int FILE_MODE = 0666;
  private static final int EINTR = 4;
  private static final int ENOSPC = 28;
  private static final int EDQUOT = 122;

  private static final MemoryLayout CALL_STATE = Linker.Option.captureStateLayout();
  private static final long ERRNO_OFFSET =
      CALL_STATE.byteOffset(MemoryLayout.PathElement.groupElement("errno"));
  private static final MethodHandle OPEN =
      NativeFunctions.linkFunction(
          "open",
          FunctionDescriptor.of(
              ValueLayout.JAVA_INT,
              ValueLayout.ADDRESS,
              ValueLayout.JAVA_INT,
              ValueLayout.JAVA_INT),
          Linker.Option.firstVariadicArg(2),
          Linker.Option.captureCallState("errno"));
  private static final MethodHandle RENAME =
      NativeFunctions.linkFunction(
          "rename",
          FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.ADDRESS, ValueLayout.ADDRESS),
          Linker.Option.captureCallState("errno"));
  private static final MethodHandle FALLOCATE =
      NativeFunctions.linkFunction(
          "posix_fallocate",
          FunctionDescriptor.of(
              ValueLayout.JAVA_INT,
              ValueLayout.JAVA_INT,
              ValueLayout.JAVA_LONG,
              ValueLayout.JAVA_LONG));
  private static final MethodHandle CLOSE =
      NativeFunctions.linkFunction(
          "close", FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));

  /** Returns an error number, or 0. */
  private interface Call {
    int invoke(Arena arena, MemorySegment state) throws Throwable;
  }

  private SpaceCalls() {}

  /** Creates a file if it is missing, and allocates {@code length} bytes at {@code offset}. */
  static void allocate(Path path, long offset, long length) throws IOException {
    execute(
        path,
        offset + length,
        (arena, state) -> {
          MemorySegment name = arena.allocateFrom(path.toString());
          int descriptor =
              (int) OPEN.invokeExact(state, name, O_WRONLY | O_CREAT | O_CLOEXEC, FILE_MODE);
          if (descriptor < 0) {
            return getErrorNumber(state);
          }
          int errorNumber =
              length == 0 ? 0 : (int) FALLOCATE.invokeExact(descriptor, offset, length);
          if ((int) CLOSE.invokeExact(descriptor) != 0) {
            throw new IOException("close failed");
          }
          return errorNumber;
        });
  }

  /** Renames atomically, replacing any file at {@code target}. */
  static void rename(Path source, Path target) throws IOException {
    execute(
        target,
        0,
        (arena, state) -> {
          MemorySegment from = arena.allocateFrom(source.toString());
          MemorySegment to = arena.allocateFrom(target.toString());
          return (int) RENAME.invokeExact(state, from, to) == 0 ? 0 : getErrorNumber(state);
        });
  }

  private static void execute(Path path, long sizeBytes, Call call) throws IOException {
    int errorNumber;
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(CALL_STATE);
      do {
        errorNumber = call.invoke(arena, state);
      } while (errorNumber == EINTR);
    } catch (Throwable e) {
      throw new IOException(e.getMessage(), e);
    }
    if (errorNumber == ENOSPC || errorNumber == EDQUOT) {
      throw new DiskFullException(path.toString(), sizeBytes);
    }
    if (errorNumber != 0) {
      throw new IOException(describeError(errorNumber));
    }
  }

  private static int getErrorNumber(MemorySegment state) {
    return state.get(ValueLayout.JAVA_INT, ERRNO_OFFSET);
  }

  @SuppressWarnings("restricted")
  private static String describeError(int errorNumber) throws IOException {
    MethodHandle describe =
        NativeFunctions.linkFunction(
            "strerror", FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_INT));
    try {
      return ((MemorySegment) describe.invokeExact(errorNumber))
          .reinterpret(Integer.MAX_VALUE)
          .getString(0);
    } catch (Throwable e) {
      throw new IOException("error number " + errorNumber, e);
    }
  }
}

package io.meridel.server.disk;

import io.meridel.core.log.DiskFullException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Reserves file space with {@code posix_fallocate}, for which the JDK has no method. */
final class Preallocator {
  private static final int O_WRONLY = 1;
  private static final int EINTR = 4;
  private static final int ENOSPC = 28;
  private static final int EDQUOT = 122;

  private static final MethodHandle OPEN =
      link(
          "open",
          FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.ADDRESS, ValueLayout.JAVA_INT),
          Linker.Option.firstVariadicArg(2));
  private static final MethodHandle FALLOCATE =
      link(
          "posix_fallocate",
          FunctionDescriptor.of(
              ValueLayout.JAVA_INT,
              ValueLayout.JAVA_INT,
              ValueLayout.JAVA_LONG,
              ValueLayout.JAVA_LONG));
  private static final MethodHandle CLOSE =
      link("close", FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));

  private Preallocator() {}

  /** Allocates {@code length} bytes at {@code offset} of an existing file. */
  static void allocate(Path path, long offset, long length) throws IOException {
    int errorNumber = callFallocate(path, offset, length);
    if (errorNumber == ENOSPC || errorNumber == EDQUOT) {
      throw new DiskFullException(path.toString(), offset + length);
    }
    if (errorNumber != 0) {
      throw new IOException("posix_fallocate returned error number " + errorNumber);
    }
  }

  private static int callFallocate(Path path, long offset, long length) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_WRONLY);
      if (descriptor < 0) {
        throw new IOException("open failed");
      }
      int errorNumber;
      do {
        errorNumber = (int) FALLOCATE.invokeExact(descriptor, offset, length);
      } while (errorNumber == EINTR);
      if ((int) CLOSE.invokeExact(descriptor) != 0) {
        throw new IOException("close failed");
      }
      return errorNumber;
    } catch (Throwable e) {
      throw new IOException("cannot preallocate: " + e.getMessage(), e);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle link(
      String function, FunctionDescriptor descriptor, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(function), descriptor, options);
  }
}

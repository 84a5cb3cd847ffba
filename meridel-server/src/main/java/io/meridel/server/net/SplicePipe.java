package io.meridel.server.net;

import io.netty.channel.unix.Errors;
import io.netty.channel.unix.FileDescriptor;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;

/**
 * A pipe that passes references to memory pages to a socket. No call blocks. The kernel reads such
 * a page until the other host has acknowledged it or, on the same host, the receiver has read it.
 */
final class SplicePipe implements Closeable {
  private static final int CAPACITY_BYTES = 1 << 20;
  private static final int F_SETPIPE_SZ = 1031;
  private static final int SPLICE_F_NONBLOCK = 2;

  private static final MemoryLayout CALL_STATE = Linker.Option.captureStateLayout();
  private static final long ERRNO_OFFSET =
      CALL_STATE.byteOffset(MemoryLayout.PathElement.groupElement("errno"));

  private static final MethodHandle FCNTL =
      NativeFunctions.linkFunction(
          "fcntl",
          FunctionDescriptor.of(
              ValueLayout.JAVA_INT,
              ValueLayout.JAVA_INT,
              ValueLayout.JAVA_INT,
              ValueLayout.JAVA_INT),
          Linker.Option.firstVariadicArg(2),
          Linker.Option.captureCallState("errno"));
  private static final MethodHandle VMSPLICE =
      NativeFunctions.linkFunction(
          "vmsplice",
          FunctionDescriptor.of(
              ValueLayout.JAVA_LONG,
              ValueLayout.JAVA_INT,
              ValueLayout.ADDRESS,
              ValueLayout.JAVA_LONG,
              ValueLayout.JAVA_INT),
          Linker.Option.captureCallState("errno"));
  private static final MethodHandle SPLICE =
      NativeFunctions.linkFunction(
          "splice",
          FunctionDescriptor.of(
              ValueLayout.JAVA_LONG,
              ValueLayout.JAVA_INT,
              ValueLayout.ADDRESS,
              ValueLayout.JAVA_INT,
              ValueLayout.ADDRESS,
              ValueLayout.JAVA_LONG,
              ValueLayout.JAVA_INT),
          Linker.Option.captureCallState("errno"));

  private final FileDescriptor readEnd;
  private final FileDescriptor writeEnd;
  private final MemorySegment state = Arena.ofAuto().allocate(CALL_STATE);
  private final MemorySegment vector = Arena.ofAuto().allocate(ValueLayout.JAVA_LONG, 2);

  private interface Call {
    long invoke() throws Throwable;
  }

  /** Throws if the user's pipes are at their limit, or a sandbox forbids {@code vmsplice}. */
  SplicePipe() throws IOException {
    FileDescriptor[] ends = FileDescriptor.pipe();
    readEnd = ends[0];
    writeEnd = ends[1];
    try {
      execute(
          "fcntl",
          () -> (int) FCNTL.invokeExact(state, writeEnd.intValue(), F_SETPIPE_SZ, CAPACITY_BYTES));
      addPages(ByteBuffer.allocateDirect(0));
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  /** Copies a prefix of the direct buffer {@code bytes}, and advances its position. */
  void addCopy(ByteBuffer bytes) throws IOException {
    bytes.position(bytes.position() + writeEnd.write(bytes, bytes.position(), bytes.limit()));
  }

  /** Does the same without a copy. */
  void addPages(ByteBuffer bytes) throws IOException {
    vector.setAtIndex(ValueLayout.JAVA_LONG, 0, MemorySegment.ofBuffer(bytes).address());
    vector.setAtIndex(ValueLayout.JAVA_LONG, 1, bytes.remaining());
    int byteCount =
        execute(
            "vmsplice",
            () ->
                (long)
                    VMSPLICE.invokeExact(
                        state, writeEnd.intValue(), vector, 1L, SPLICE_F_NONBLOCK));
    bytes.position(bytes.position() + byteCount);
  }

  /** Moves bytes to the non-blocking {@code socket}. Returns their count, or 0 if that is full. */
  int transferTo(FileDescriptor socket) throws IOException {
    return execute(
        "splice",
        () ->
            (long)
                SPLICE.invokeExact(
                    state,
                    readEnd.intValue(),
                    MemorySegment.NULL,
                    socket.intValue(),
                    MemorySegment.NULL,
                    (long) CAPACITY_BYTES,
                    SPLICE_F_NONBLOCK));
  }

  @Override
  public void close() throws IOException {
    try {
      writeEnd.close();
    } finally {
      readEnd.close();
    }
  }

  /** Returns 0 for a call that would block. */
  private int execute(String function, Call call) throws IOException {
    long result;
    try {
      result = call.invoke();
    } catch (Throwable e) {
      throw new IOException("cannot call " + function, e);
    }
    return result >= 0
        ? (int) result
        : Errors.ioResult(function, -state.get(ValueLayout.JAVA_INT, ERRNO_OFFSET));
  }
}

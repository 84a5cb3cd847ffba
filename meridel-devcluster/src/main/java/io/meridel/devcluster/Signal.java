package io.meridel.devcluster;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** The Linux signals of the local cluster. {@link ProcessHandle} cannot send STOP and CONT. */
enum Signal {
  KILL(9),
  TERM(15),
  CONT(18),
  STOP(19);

  private static final MethodHandle KILL_FUNCTION =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("kill"),
              FunctionDescriptor.of(
                  ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));

  private final int number;

  Signal(int number) {
    this.number = number;
  }

  /** Returns false if the process has exited or belongs to another user. */
  boolean sendTo(int pid) {
    try {
      return (int) KILL_FUNCTION.invokeExact(pid, number) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("kill(" + pid + ", " + this + ") failed", e);
    }
  }
}

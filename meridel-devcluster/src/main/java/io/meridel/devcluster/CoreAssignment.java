package io.meridel.devcluster;

import io.meridel.command.CommandException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Divides the cores of this process among it and its descendants, as separate hosts would. */
public final class CoreAssignment {
  private CoreAssignment() {}

  /**
   * Gives each of {@code pidGroups} {@code coreCount} cores of its own, and all other processes the
   * remaining ones.
   */
  public static void reserveCores(List<List<Long>> pidGroups, int coreCount) {
    ProcessHandle self = ProcessHandle.current();
    String output = runTaskset("-p", String.valueOf(self.pid())).strip();
    BigInteger freeCores = new BigInteger(output.substring(output.lastIndexOf(' ') + 1), 16);
    if (coreCount < 1 || (long) pidGroups.size() * coreCount >= freeCores.bitCount()) {
      throw new CommandException(
          "%d times %d reserved cores must be positive and leave one of the %d available cores"
              .formatted(pidGroups.size(), coreCount, freeCores.bitCount()));
    }
    Map<Long, BigInteger> coresByPid = new HashMap<>();
    for (List<Long> pids : pidGroups) {
      BigInteger previousCores = freeCores;
      for (int count = 0; count < coreCount; count++) {
        freeCores = freeCores.clearBit(freeCores.getLowestSetBit());
      }
      for (long pid : pids) {
        coresByPid.put(pid, previousCores.xor(freeCores));
      }
    }
    for (ProcessHandle process : Stream.concat(Stream.of(self), self.descendants()).toList()) {
      BigInteger cores = coresByPid.getOrDefault(process.pid(), freeCores);
      runTaskset("-ap", cores.toString(16), String.valueOf(process.pid()));
    }
  }

  private static String runTaskset(String... arguments) {
    // A thread that ends meanwhile fails one attempt.
    Stream<String> shell = Stream.of("sh", "-c", "taskset \"$@\" || taskset \"$@\"", "sh");
    try {
      Process process =
          new ProcessBuilder(Stream.concat(shell, Stream.of(arguments)).toList())
              .redirectErrorStream(true)
              .start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      if (process.onExit().join().exitValue() != 0) {
        throw new CommandException("taskset " + String.join(" ", arguments) + " failed: " + output);
      }
      return output;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

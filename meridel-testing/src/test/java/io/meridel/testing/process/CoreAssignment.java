package io.meridel.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.devcluster.LocalCluster;
import java.math.BigInteger;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps the servers of a local cluster on some cores, and this process and its proxy on the rest.
 */
final class CoreAssignment {
  private CoreAssignment() {}

  /** Gives the servers the first {@code serverCoreCount} of the cores that this process may use. */
  static void separateServers(LocalCluster cluster, int serverCoreCount) {
    ProcessHandle self = ProcessHandle.current();
    String output = Commands.runCommand(Commands.CHECKOUT, "taskset", "-p", self.pid()).strip();
    BigInteger allCores = new BigInteger(output.substring(output.lastIndexOf(' ') + 1), 16);
    assertThat(serverCoreCount).as("the servers' cores").isBetween(1, allCores.bitCount() - 1);
    BigInteger otherCores = allCores;
    for (int count = 0; count < serverCoreCount; count++) {
      otherCores = otherCores.clearBit(otherCores.getLowestSetBit());
    }
    List<Long> serverPids = cluster.listServers().stream().map(server -> server.pid()).toList();
    for (ProcessHandle process : Stream.concat(Stream.of(self), self.descendants()).toList()) {
      BigInteger cores = serverPids.contains(process.pid()) ? allCores.xor(otherCores) : otherCores;
      // A thread that ends meanwhile fails one attempt.
      Commands.runCommand(
          Commands.CHECKOUT,
          "sh",
          "-c",
          "taskset -ap $0 $1 || taskset -ap $0 $1",
          cores.toString(16),
          process.pid());
    }
  }
}

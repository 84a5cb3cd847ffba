package io.meridel.loadgen.hosts;

import io.meridel.command.StateFiles;
import io.meridel.loadgen.load.AgentRecord;
import io.meridel.loadgen.load.LoadPlan;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/**
 * The file that one host contributes to a verdict.
 *
 * @param startEpochSecond the wall-clock start of the run
 * @param isFinal false for a checkpoint, from which the recorder continues after a restart
 * @param peakStolenShare the highest share of the host's CPU time that its hypervisor took in 10 s
 */
record HostRecord(
    LoadPlan plan,
    long startEpochSecond,
    boolean isFinal,
    double peakStolenShare,
    List<AgentRecord> agents) {
  static final String FILE_SUFFIX = ".record.json";

  static HostRecord read(Path file) {
    return StateFiles.read(file, HostRecord.class);
  }

  boolean isSameRun(HostRecord other) {
    return plan.equals(other.plan) && startEpochSecond == other.startEpochSecond;
  }

  /** After a power loss {@code file} has either its earlier content or this record. */
  void writeDurably(Path file) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.write(temporaryFile, StateFiles.MAPPER.writeValueAsBytes(this));
    forceFile(temporaryFile);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    forceFile(file.toAbsolutePath().resolveSibling(""));
  }

  static void forceFile(Path fileOrDirectory) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrDirectory)) {
      channel.force(true);
    }
  }
}

package io.meridel.loadgen.hosts;

import io.meridel.command.CommandException;
import io.meridel.command.StateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Parameters;

/** The collected files of one run. */
final class RecordPaths {
  @Parameters(
      paramLabel = "PATH",
      arity = "1..*",
      description = "Records, or directories to search for them.")
  List<Path> paths;

  /** Returns the records by file. Throws if there is none, or if they are of different runs. */
  Map<Path, HostRecord> readRecords() throws IOException {
    List<Path> files = requireFiles(HostRecord.FILE_SUFFIX);
    HostRecord first = HostRecord.read(files.getFirst());
    Map<Path, HostRecord> records = new LinkedHashMap<>();
    for (Path file : files) {
      HostRecord record = HostRecord.read(file);
      if (!record.isSameRun(first)) {
        throw new CommandException(
            file + " and " + files.getFirst() + " are from runs with different arguments");
      }
      records.put(file, record);
    }
    return records;
  }

  List<HostLimit> readLimits() throws IOException {
    return findFiles(HostLimit.FILE_SUFFIX).stream()
        .map(file -> StateFiles.read(file, HostLimit.class))
        .toList();
  }

  List<Path> requireFiles(String suffix) throws IOException {
    List<Path> files = findFiles(suffix);
    if (files.isEmpty()) {
      throw new CommandException("found no *" + suffix + " in " + paths);
    }
    return files;
  }

  private List<Path> findFiles(String suffix) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path path : paths) {
      try (Stream<Path> entries = Files.walk(path)) {
        entries.filter(entry -> entry.toString().endsWith(suffix)).sorted().forEach(files::add);
      }
    }
    return files;
  }
}

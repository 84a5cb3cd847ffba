package io.meridel.benchmarks;

import io.meridel.command.StateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that the benchmarks of a cluster share. */
public final class CommonOptions {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description =
          "A directory on the file system to measure; /dev/shm is tmpfs. Default: ${DEFAULT-VALUE}.")
  Path parentDirectory = Path.of("/var/tmp");

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A Meridel server setting, such as compression=lz4. Repeatable.")
  public Map<String, String> settings = new LinkedHashMap<>();

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "An option for each server's JVM. Repeatable.")
  public List<String> jvmOptions = new ArrayList<>();

  @Option(names = "--json", paramLabel = "FILE", description = "Also write all results as JSON.")
  @Nullable Path jsonFile;

  /** Creates a new directory under {@code --dir}, so that cleaning up touches nothing else. */
  public Path createRunDirectory() throws IOException {
    return Files.createTempDirectory(parentDirectory.toAbsolutePath(), "meridel-benchmark-");
  }

  public void writeJson(Object results) {
    if (jsonFile != null) {
      StateFiles.write(jsonFile.toAbsolutePath(), results);
    }
  }
}

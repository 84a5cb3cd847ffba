package io.meridel.devcluster;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --dir} option of every {@code dev} command. */
final class DirectoryOption {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The cluster's directory.")
  Path path;

  LocalCluster openCluster() {
    return LocalCluster.open(path);
  }
}

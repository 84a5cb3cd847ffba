package io.meridel.audit.recorder;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command-line options that name a cluster. */
final class ClusterOptions {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The cluster file. Each server needs client, mqtt and http addresses.")
  Path clusterFile;

  @Option(
      names = "--credentials",
      paramLabel = "FILE",
      defaultValue = "${env:MERIDEL_CREDENTIALS}",
      description = "For a secured cluster: a user who may publish and subscribe on all subjects.")
  @Nullable Path credentialsFile;

  Cluster readCluster() throws IOException, GeneralSecurityException {
    return new Cluster(clusterFile, credentialsFile);
  }
}

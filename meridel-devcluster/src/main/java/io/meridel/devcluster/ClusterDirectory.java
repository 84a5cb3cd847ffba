package io.meridel.devcluster;

import io.meridel.command.CommandException;
import io.meridel.server.config.JsonFiles;
import io.meridel.server.security.Credentials;
import io.meridel.server.security.SecurityDirectory;
import io.meridel.server.security.SecuritySetup;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** The files of a local cluster. */
public record ClusterDirectory(Path root) {
  static final String SECURITY_DIRECTORY = "security";

  public ClusterDirectory {
    root = root.toAbsolutePath().normalize();
  }

  /** The servers' cluster file. */
  public Path getConfigFile() {
    return root.resolve("config.json");
  }

  /** The addresses and process ids, for users and their scripts. */
  public Path getListingFile() {
    return root.resolve("cluster.json");
  }

  public Path getLogFile(String processName) {
    return root.resolve("logs").resolve(processName + ".log");
  }

  public Path getFaultsFile() {
    return getStateFile("faults.json");
  }

  /** Returns the credentials of an app. They exist only if the cluster uses TLS. */
  public Credentials readCredentials() {
    return JsonFiles.read(getCredentialsFile(), Credentials.class);
  }

  public Path getCredentialsFile() {
    return getSecurity().getCredentialsFile(SecuritySetup.APP_USER);
  }

  SecurityDirectory getSecurity() {
    return new SecurityDirectory(root.resolve(SECURITY_DIRECTORY));
  }

  Path getSpecFile() {
    return getStateFile("spec.json");
  }

  Path getProcessFile(String processName) {
    return getProcessDirectory().resolve(processName);
  }

  Path getProcessDirectory() {
    return getStateFile("processes");
  }

  /** Returns whether {@code dev up} created a cluster here. */
  public boolean hasCluster() {
    return Files.exists(getSpecFile());
  }

  /** Creates the subdirectories. Refuses a directory whose files a new cluster would overwrite. */
  void initialize() throws IOException {
    for (Path file : List.of(getConfigFile(), getListingFile(), root.resolve("data"))) {
      if (!hasCluster() && Files.exists(file)) {
        throw new CommandException(file + " exists and is not from 'dev up'; use another --dir");
      }
    }
    Files.createDirectories(getProcessDirectory());
    Files.createDirectories(root.resolve("logs"));
  }

  /** Runs {@code action} while no other process changes the cluster's files. */
  void runLocked(Runnable action) {
    Path lockFile = getStateFile("lock");
    try (FileChannel channel =
            FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        FileLock _ = channel.lock()) {
      action.run();
    } catch (IOException e) {
      throw new CommandException("cannot lock " + lockFile + ": " + e, e);
    }
  }

  private Path getStateFile(String name) {
    return root.resolve("state").resolve(name);
  }
}

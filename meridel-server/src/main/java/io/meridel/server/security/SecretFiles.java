package io.meridel.server.security;

import io.meridel.server.disk.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** Writes files that only their owner can read. */
final class SecretFiles {
  private SecretFiles() {}

  /** Replaces {@code file} atomically and durably. A temporary file is created with mode 0600. */
  static void write(Path file, String content) throws IOException {
    Path directory = file.toAbsolutePath().resolveSibling("");
    FileDisk.createDirectories(directory);
    Path temporary = Files.createTempFile(directory, ".", ".tmp");
    Files.writeString(temporary, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    FileDisk.syncEntries(directory);
  }
}

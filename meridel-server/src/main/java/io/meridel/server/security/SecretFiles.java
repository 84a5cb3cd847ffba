package io.meridel.server.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** Writes files that only their owner can read. */
final class SecretFiles {
  private SecretFiles() {}

  /** Replaces {@code file} atomically. A temporary file has mode 0600 from its creation. */
  static void write(Path file, String content) throws IOException {
    Path directory = Files.createDirectories(file.toAbsolutePath().resolveSibling(""));
    Path temporary = Files.createTempFile(directory, ".", ".tmp");
    Files.writeString(temporary, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
  }
}

package io.meridel.server.security;

import io.meridel.server.config.ConfigException;
import io.meridel.server.disk.FileDisk;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;

/** Writes keys, credentials and the users file. */
final class SecretFiles {
  private SecretFiles() {}

  /**
   * Replaces {@code file} atomically and durably. A new file has mode 0600. An existing one keeps
   * its owner, group, mode and ACL, through which a server's account may read it.
   */
  static void write(Path file, String content) throws IOException {
    Path target = Files.exists(file) ? file.toRealPath() : file.toAbsolutePath();
    Path directory = target.resolveSibling("");
    FileDisk.createDirectories(directory);
    Path temporary = Files.createTempFile(directory, ".", ".tmp");
    try {
      PosixFileAttributes previous = Files.exists(target) ? copyOwnership(target, temporary) : null;
      try (FileChannel output =
          FileChannel.open(
              temporary, StandardOpenOption.WRITE, StandardOpenOption.TRUNCATE_EXISTING)) {
        Channels.newOutputStream(output).write(content.getBytes(StandardCharsets.UTF_8));
        if (previous != null) {
          Files.setPosixFilePermissions(temporary, previous.permissions());
        }
        output.force(true);
      }
      Files.move(temporary, target, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporary);
    }
    FileDisk.syncEntries(directory);
  }

  /** Leaves {@code temporary} writable, and returns the attributes of {@code source}. */
  private static PosixFileAttributes copyOwnership(Path source, Path temporary) throws IOException {
    // Only a copy carries a POSIX ACL over. It ignores a failure to set the owner or the group.
    Files.copy(
        source, temporary, StandardCopyOption.REPLACE_EXISTING, StandardCopyOption.COPY_ATTRIBUTES);
    PosixFileAttributes expected = Files.readAttributes(source, PosixFileAttributes.class);
    PosixFileAttributes actual = Files.readAttributes(temporary, PosixFileAttributes.class);
    if (!actual.owner().equals(expected.owner()) || !actual.group().equals(expected.group())) {
      throw new ConfigException(
          "%s: cannot keep its owner %s:%s; run the command as that owner or as root"
              .formatted(source, expected.owner().getName(), expected.group().getName()));
    }
    Files.setPosixFilePermissions(temporary, PosixFilePermissions.fromString("rw-------"));
    return expected;
  }
}

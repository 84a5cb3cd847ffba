package io.meridel.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretFilesTest {
  @Test
  void keepsTheOwnerGroupAndModeOfAReplacedFile(@TempDir Path root) throws IOException {
    Path file = root.resolve("users.json");
    SecretFiles.write(file, "the longer first content");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r-----"));
    if (System.getProperty("user.name").equals("root")) {
      Files.setAttribute(file, "unix:uid", 4321);
      Files.setAttribute(file, "unix:gid", 4322);
    }
    Map<String, Object> expected = Files.readAttributes(file, "unix:uid,gid,mode");

    SecretFiles.write(file, "{}");

    assertThat(Files.readAttributes(file, "unix:uid,gid,mode")).isEqualTo(expected);
    assertThat(file).hasContent("{}");
  }

  @Test
  void syncsEachChangedDirectory(@TempDir Path root) throws IOException {
    Path directory = root.resolve("security");
    Path events = root.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce");
      recording.start();
      SecretFiles.write(directory.resolve("users.json"), "{}");
      recording.dump(events);
    }
    assertThat(RecordingFile.readAllEvents(events))
        .extracting(event -> event.getString("path"))
        .contains(root.toString(), directory.toString());
  }
}

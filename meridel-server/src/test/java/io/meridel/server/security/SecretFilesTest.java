package io.meridel.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretFilesTest {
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

package io.meridel.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class NativeLibraryTest {
  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  /** Unpacking the library later would stop a server whose file system has filled meanwhile. */
  @Test
  void serverLoadsZstdBeforeItsFirstBatch() throws IOException {
    long pid = harness.start(1, 2).describeServer("site1-1").pid();
    assertThat(Files.readAllLines(Path.of("/proc/" + pid + "/maps")))
        .filteredOn(mapping -> mapping.contains("libzstd-jni"))
        .isNotEmpty();
  }
}

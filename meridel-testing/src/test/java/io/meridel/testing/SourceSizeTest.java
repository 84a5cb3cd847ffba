package io.meridel.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.testing.process.Commands;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A source file has one job, and one that outgrows the limit has to be split by job. */
class SourceSizeTest {
  private static final int MAX_LINE_COUNT = 700;

  @Test
  void noSourceFileExceedsTheLineLimit() throws IOException {
    List<Path> roots =
        new ArrayList<>(
            List.of(Commands.CHECKOUT.resolve("bin"), Commands.CHECKOUT.resolve("examples")));
    try (Stream<Path> modules = Files.list(Commands.CHECKOUT)) {
      modules.map(module -> module.resolve("src")).filter(Files::isDirectory).forEach(roots::add);
    }
    List<Path> sources = new ArrayList<>();
    for (Path root : roots) {
      try (Stream<Path> files = Files.walk(root)) {
        files
            .filter(Files::isRegularFile)
            .filter(file -> file.getFileName().toString().matches("[^.]+(\\.(java|py|js|c|sh))?"))
            .forEach(sources::add);
      }
    }
    List<Path> oversized = new ArrayList<>();
    for (Path file : sources) {
      if (Files.readAllLines(file, StandardCharsets.ISO_8859_1).size() > MAX_LINE_COUNT) {
        oversized.add(file);
      }
    }
    assertThat(sources).anyMatch(file -> file.endsWith("SourceSizeTest.java"));
    assertThat(oversized).as("files of over %d lines", MAX_LINE_COUNT).isEmpty();
  }
}

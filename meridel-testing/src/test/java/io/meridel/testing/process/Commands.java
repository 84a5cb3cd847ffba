package io.meridel.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.cli.Main;
import io.meridel.devcluster.JavaCommands;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Runs programs to completion. */
public final class Commands {
  /** Surefire runs tests in the module's directory. */
  public static final Path CHECKOUT = Path.of("..").toAbsolutePath().normalize();

  static final List<String> SHORT_RUN_JVM_OPTIONS =
      List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");

  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  private Commands() {}

  /** Returns the command line of a short {@code meridel} command, from the classes under test. */
  static List<String> createMeridelCommand(Object... arguments) {
    return JavaCommands.createCommand(
        SHORT_RUN_JVM_OPTIONS, Main.class, Stream.of(arguments).map(Object::toString).toList());
  }

  /** Returns the standard output of {@code command}, which must exit with 0. */
  public static String runCommand(Path workingDirectory, Object... command) {
    ProcessBuilder builder = new ProcessBuilder(Stream.of(command).map(Object::toString).toList());
    try {
      Path outputFile = Files.createTempFile("meridel-", ".stdout");
      Path errorFile = Files.createTempFile("meridel-", ".stderr");
      Process process =
          builder
              .directory(workingDirectory.toFile())
              .redirectInput(new File("/dev/null"))
              .redirectOutput(outputFile.toFile())
              .redirectError(errorFile.toFile())
              .start();
      try {
        boolean hasSucceeded = process.waitFor(TIMEOUT) && process.exitValue() == 0;
        String output = Files.readString(outputFile);
        assertThat(hasSucceeded)
            .withFailMessage(
                "%s failed:%n%s%s", builder.command(), output, Files.readString(errorFile))
            .isTrue();
        return output;
      } finally {
        process.destroy();
        Files.delete(outputFile);
        Files.delete(errorFile);
      }
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("cannot run " + builder.command(), e);
    }
  }

  /** Compiles {@code src/test/c/NAME.c} to {@code NAME.so} in {@code outputDirectory}. */
  static void compilePreloadLibrary(Path outputDirectory, String name) throws IOException {
    Path source = Path.of("src/test/c", name + ".c").toAbsolutePath();
    runCommand(
        outputDirectory,
        "gcc",
        "-Wall",
        "-Wextra",
        "-Werror",
        "-shared",
        "-fPIC",
        "-o",
        name + ".so",
        source);
  }
}

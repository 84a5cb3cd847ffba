package io.meridel.testing.process;

import static io.meridel.testing.process.Commands.CHECKOUT;
import static io.meridel.testing.process.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Installs the product outside the checkout, in a path with a space, and runs the main job. */
class InstallationTest {
  @TempDir Path directory;

  /** Two more builds and a second demo are too long for the regular run on 2 cores. */
  @Test
  @Tag("long")
  void releaseArchiveRunsDemoAndContainsClientArtifacts() throws IOException {
    String archive = runCommand(directory, CHECKOUT.resolve("bin/release"), "output").strip();
    Path installation = Files.createDirectory(directory.resolve("opt meridel"));
    runCommand(installation, "tar", "--strip-components=1", "-xzf", archive);
    runDemoThroughSymlink(installation);

    assertThat(runCommand(directory, installation.resolve("bin/audit"), "--help"))
        .contains("Usage");
    assertThat(installation.resolve("lib/native/aarch64").toFile().list()).hasSize(4);
    assertLinksResolve(installation);
    assertThat(installation.resolve("examples/crew.py")).isExecutable();
    assertThat(installation.resolve("systemd/meridel@.service"))
        .content()
        .contains("meridel server");
    String version =
        runCommand(directory, directory.resolve("meridel"), "--version")
            .strip()
            .replace("meridel ", "");
    Path artifacts = installation.resolve("maven/io/meridel/meridel-client/" + version);
    Map<String, String> expectedEntryBySuffix =
        Map.of(
            ".jar", "io/meridel/client/MeridelClient.class",
            "-sources.jar", "io/meridel/client/MeridelClient.java",
            "-javadoc.jar", "io/meridel/client/MeridelClient.html");
    for (Map.Entry<String, String> expected : expectedEntryBySuffix.entrySet()) {
      try (ZipFile jar =
          new ZipFile(
              artifacts.resolve("meridel-client-" + version + expected.getKey()).toFile())) {
        assertThat(jar.getEntry(expected.getValue())).as(expected.getValue()).isNotNull();
      }
    }
  }

  @Test
  @Tag("long")
  void cloneBuildsOnceUnderConcurrentCallsAndRunsDemo() throws IOException {
    // The repository is made from the working tree, so that uncommitted changes are tested too.
    Path origin = Files.createDirectory(directory.resolve("origin.git"));
    runCommand(origin, "git", "init", "--quiet", "--bare");
    String[] git = {
      "git",
      "--git-dir=" + origin,
      "--work-tree=" + CHECKOUT,
      "-c",
      "user.name=test",
      "-c",
      "user.email=test@localhost"
    };
    for (List<String> arguments :
        List.of(List.of("add", "."), List.of("commit", "--no-gpg-sign", "-qm", "test"))) {
      runCommand(CHECKOUT, Stream.concat(Stream.of(git), arguments.stream()).toArray());
    }
    Path clone = directory.resolve("my clone");
    runCommand(directory, "git", "clone", "--quiet", "file://" + origin, clone);

    Supplier<String> printVersion =
        () -> runCommand(directory, clone.resolve("bin/meridel"), "--version");
    CompletableFuture<String> concurrentOutput = CompletableFuture.supplyAsync(printVersion);
    assertThat(printVersion.get())
        .startsWith("meridel ")
        .hasLineCount(1)
        .isEqualTo(concurrentOutput.join());
    runDemoThroughSymlink(clone);
    assertThat(runCommand(clone, "git", "status", "--porcelain")).isEmpty();
  }

  private static void assertLinksResolve(Path installation) throws IOException {
    try (Stream<Path> files = Files.walk(installation)) {
      for (Path page : files.filter(file -> file.toString().endsWith(".md")).toList()) {
        Matcher link =
            Pattern.compile("]\\(([^):#]*)(?:#([^)]*))?\\)").matcher(Files.readString(page));
        while (link.find()) {
          Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
          assertThat(target).as("link in " + page).exists();
          if (link.group(2) != null) {
            assertThat(listAnchors(target)).as("link in " + page).contains(link.group(2));
          }
        }
      }
    }
  }

  private static List<String> listAnchors(Path page) throws IOException {
    return Files.readAllLines(page).stream()
        .filter(line -> line.startsWith("#"))
        .map(
            heading ->
                heading
                    .toLowerCase(Locale.ROOT)
                    .replaceAll("[^\\w -]", "")
                    .strip()
                    .replace(' ', '-'))
        .toList();
  }

  private void runDemoThroughSymlink(Path installation) throws IOException {
    Path link =
        Files.createSymbolicLink(directory.resolve("meridel"), installation.resolve("bin/meridel"));
    assertThat(runCommand(directory, link, "demo"))
        .contains("held until its hold arrives", "PASSED: every server delivered the same set");
    assertThat(
            runCommand(
                directory,
                "env",
                "MERIDEL_JAVA_OPTIONS=-XX:+PrintCommandLineFlags",
                link,
                "server",
                "--help"))
        .as("the heap size must not limit a server's direct memory")
        .contains("-XX:MaxDirectMemorySize=" + (1L << 40));
  }
}

package io.meridel.devcluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.command.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessTableTest {
  private static final List<String> NAMES = List.of("sleeper");

  @TempDir Path root;
  private ClusterDirectory directory;
  private ProcessTable processes;

  @BeforeEach
  void startSleeper() throws IOException {
    directory = new ClusterDirectory(root.resolve("original"));
    directory.initialize();
    processes = new ProcessTable(directory);
    processes.startProcess("sleeper", List.of("sleep", "60"), Map.of());
  }

  @AfterEach
  void stopProcesses() {
    processes.stopAllProcesses();
  }

  @Test
  void stopEndsPausedProcess() {
    processes.sendSignal(NAMES, Signal.STOP);
    assertThat(processes.isRunning("sleeper")).isTrue();
    processes.stopAllProcesses();
    assertThat(processes.isRunning("sleeper")).isFalse();
  }

  @Test
  void processWithReusedPidIsNotAlive() {
    ProcessIdentity actual = processes.findProcess("sleeper").orElseThrow();
    assertThat(
            new ProcessIdentity(actual.pid(), actual.startTicks() - 1, actual.bootId()).isAlive())
        .isFalse();
    assertThat(new ProcessIdentity(actual.pid(), actual.startTicks(), "earlier").isAlive())
        .isFalse();
    assertThat(actual.isAlive()).isTrue();
  }

  @Test
  void copyOfDirectoryDoesNotStopTheOriginal() throws IOException {
    ClusterDirectory copy = new ClusterDirectory(root.resolve("copy"));
    copy.initialize();
    Files.copy(directory.getProcessFile("sleeper"), copy.getProcessFile("sleeper"));
    new ProcessTable(copy).stopAllProcesses();
    assertThat(processes.isRunning("sleeper")).isTrue();
  }

  @Test
  void exitedProcessIsReportedWithItsLog() {
    processes.startProcess("failing", List.of("echo", "the cause"), Map.of());
    Polling.waitUntil(Duration.ofSeconds(30), () -> !processes.isRunning("failing"));
    assertThatThrownBy(() -> processes.requireRunning("failing")).hasMessageContaining("the cause");
  }
}

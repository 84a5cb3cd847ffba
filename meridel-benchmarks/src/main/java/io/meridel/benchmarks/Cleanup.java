package io.meridel.benchmarks;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/** Runs an action once: on close, or when the JVM ends first, as after Ctrl-C. */
public final class Cleanup implements AutoCloseable {
  private static final Deque<Cleanup> OPEN_CLEANUPS = new ArrayDeque<>();

  static {
    Runtime.getRuntime().addShutdownHook(new Thread(Cleanup::closeAll));
  }

  private final Runnable action;

  public Cleanup(Runnable action) {
    this.action = action;
    synchronized (OPEN_CLEANUPS) {
      OPEN_CLEANUPS.push(this);
    }
  }

  /** Deletes {@code directory} and its content, if it exists. */
  public static void deleteDirectory(Path directory) {
    if (!Files.exists(directory)) {
      return;
    }
    try (Stream<Path> entries = Files.walk(directory)) {
      for (Path entry : entries.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(entry);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    synchronized (OPEN_CLEANUPS) {
      if (OPEN_CLEANUPS.remove(this)) {
        action.run();
      }
    }
  }

  /** The newest first, so that processes end before their directory is deleted. */
  private static void closeAll() {
    synchronized (OPEN_CLEANUPS) {
      List.copyOf(OPEN_CLEANUPS).forEach(Cleanup::close);
    }
  }
}

package io.meridel.wire;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;

/** Experiment switches that a running process reads again every 200 ms. */
public final class Exp {
  private static volatile Properties values = new Properties();

  static {
    String file = System.getProperty("exp.file");
    if (file != null) {
      Thread thread = new Thread(() -> reloadValues(Path.of(file)), "exp");
      thread.setDaemon(true);
      thread.start();
    }
  }

  private Exp() {}

  public static long get(String name, long defaultValue) {
    String value = values.getProperty(name);
    return value == null ? Long.getLong("exp." + name, defaultValue) : Long.parseLong(value);
  }

  private static void reloadValues(Path file) {
    while (true) {
      Properties loaded = new Properties();
      try (Reader reader = Files.newBufferedReader(file)) {
        loaded.load(reader);
        values = loaded;
      } catch (IOException e) {
        values = loaded;
      }
      java.util.concurrent.locks.LockSupport.parkNanos(200_000_000);
    }
  }
}

package io.meridel.storage;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The lowest feature level that a build must support to open the data directory. It is in the name
 * of an empty file, which every release can read and which needs no space in a full log.
 */
public final class LevelMarker {
  private static final String PREFIX = "feature-level-";
  private static final Pattern NAME = Pattern.compile(PREFIX + "([0-9]{1,9})");

  private final Disk disk;
  private final BackgroundTasks tasks;
  private int durableLevel;
  private int requestedLevel;

  /** The caller has synced the directory. */
  LevelMarker(Disk disk, BackgroundTasks tasks) {
    this.disk = disk;
    this.tasks = tasks;
    durableLevel =
        disk.listFiles().keySet().stream()
            .map(NAME::matcher)
            .filter(Matcher::matches)
            .mapToInt(name -> Integer.parseInt(name.group(1)))
            .max()
            .orElse(0);
    requestedLevel = durableLevel;
  }

  /** Returns the durable level, or 0 if any build may open the directory. */
  public int getLevel() {
    return durableLevel;
  }

  public String getDirectory() {
    return disk.getLocation();
  }

  /** Raises the level to at least {@code level} in the background. */
  public void raiseLevel(int level) {
    if (level <= requestedLevel) {
      return;
    }
    requestedLevel = level;
    tasks.submit(
        Disk.Queue.MANIFEST,
        () -> {
          try (Disk.Output output = disk.open(PREFIX + level)) {
            output.sync();
          }
          disk.syncDirectory();
          return level;
        },
        written -> durableLevel = Math.max(durableLevel, written));
  }
}

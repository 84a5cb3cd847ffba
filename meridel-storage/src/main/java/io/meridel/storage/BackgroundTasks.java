package io.meridel.storage;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs tasks that allocate space, and repeats them while the file system is full. */
final class BackgroundTasks {
  static final long RETRY_DELAY_MILLIS = 200;

  private final Disk disk;
  private final Runnable diskFullListener;
  private int blockedTaskCount;

  BackgroundTasks(Disk disk, Runnable diskFullListener) {
    this.disk = disk;
    this.diskFullListener = diskFullListener;
  }

  /** Returns whether a task is waiting for space. */
  boolean isBlocked() {
    return blockedTaskCount > 0;
  }

  /** Like {@link Disk#submit}, for a {@code task} that can be repeated from its start. */
  <T> void submit(Disk.Queue queue, Supplier<T> task, Consumer<T> callback) {
    attempt(queue, task, callback, false);
  }

  static <T> Optional<T> runUnlessFull(Supplier<T> task) {
    try {
      return Optional.of(task.get());
    } catch (DiskFullException _) {
      return Optional.empty();
    }
  }

  private <T> void attempt(
      Disk.Queue queue, Supplier<T> task, Consumer<T> callback, boolean wasBlocked) {
    disk.submit(
        queue,
        () -> runUnlessFull(task),
        result -> {
          blockedTaskCount += (result.isEmpty() ? 1 : 0) - (wasBlocked ? 1 : 0);
          if (result.isPresent()) {
            callback.accept(result.get());
          } else {
            diskFullListener.run();
            disk.schedule(RETRY_DELAY_MILLIS, () -> attempt(queue, task, callback, true));
          }
        });
  }
}

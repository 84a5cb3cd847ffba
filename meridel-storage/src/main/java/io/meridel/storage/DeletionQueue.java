package io.meridel.storage;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Deletes files in groups. Each freed segment releases about five files, and cleaning waits for all
 * of them, so those that are queued together share one disk task.
 */
final class DeletionQueue {
  private static final class Group {
    final List<String> fileNames = new ArrayList<>();
    final List<Runnable> callbacks = new ArrayList<>();
    long byteCount;
  }

  private final Disk disk;
  private final Runnable deletionListener;
  private Group queued = new Group();
  private @Nullable Group running;

  DeletionQueue(Disk disk, Runnable deletionListener) {
    this.disk = disk;
    this.deletionListener = deletionListener;
  }

  /** Returns the size of the files whose deletion has not ended. */
  long getPendingBytes() {
    return queued.byteCount + (running == null ? 0 : running.byteCount);
  }

  void addFile(String name, long sizeBytes) {
    if (running == null && queued.fileNames.isEmpty()) {
      disk.schedule(0, this::startGroup);
    }
    queued.fileNames.add(name);
    queued.byteCount += sizeBytes;
  }

  /** Runs {@code callback} in a later event, when the files added so far are deleted. */
  void runAfterDeletions(Runnable callback) {
    Group last = queued.fileNames.isEmpty() ? running : queued;
    if (last == null) {
      disk.schedule(0, callback);
    } else {
      last.callbacks.add(callback);
    }
  }

  private void startGroup() {
    if (queued.fileNames.isEmpty()) {
      return;
    }
    Group group = queued;
    running = group;
    queued = new Group();
    disk.execute(
        Disk.Queue.DELETE,
        () -> group.fileNames.forEach(disk::delete),
        () -> {
          running = null;
          startGroup();
          deletionListener.run();
          group.callbacks.forEach(Runnable::run);
        });
  }
}

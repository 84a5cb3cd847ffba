package io.meridel.core.log;

import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The states of the listed checkpoints, in memory. No peer has a copy of such a file, so this one
 * serves baselines and replaces a file that is damaged.
 */
final class CheckpointStates {
  /** Beyond this size only the oldest and the newest state stay in memory. */
  private static final long MAX_BYTES = 64 << 20;

  private final Disk disk;
  private final BackgroundTasks tasks;
  private final ManifestStore manifests;
  private final BlockFiles blocks;
  private final NavigableMap<Long, byte[]> statesById = new TreeMap<>();

  CheckpointStates(Disk disk, BackgroundTasks tasks, ManifestStore manifests, BlockFiles blocks) {
    this.disk = disk;
    this.tasks = tasks;
    this.manifests = manifests;
    this.blocks = blocks;
  }

  /** Reads the file if the state is not in memory. */
  byte[] getState(long id) {
    byte[] state = statesById.get(id);
    if (state == null) {
      state = manifests.get().getCheckpoint(id).readState(blocks);
      addState(id, state);
    }
    return state;
  }

  void addState(long id, byte[] state) {
    statesById.put(id, state);
    statesById.keySet().removeIf(other -> !isListed(other));
    while (statesById.size() > 2
        && statesById.values().stream().mapToLong(bytes -> bytes.length).sum() > MAX_BYTES) {
      statesById.remove(statesById.lowerKey(statesById.lastKey()));
    }
  }

  /** Verifies the file of each state in memory, and writes a damaged one again. */
  void repairFiles(Runnable callback) {
    repairNext(List.copyOf(statesById.keySet()).iterator(), callback);
  }

  private void repairNext(Iterator<Long> ids, Runnable callback) {
    if (!ids.hasNext()) {
      callback.run();
      return;
    }
    long id = ids.next();
    byte[] state = statesById.get(id);
    if (state == null || !isListed(id)) {
      repairNext(ids, callback);
      return;
    }
    String name = FileNames.formatCheckpoint(id);
    tasks.submit(
        Disk.Queue.BULK,
        () -> repairFile(name, state),
        written -> {
          if (written && !isListed(id)) {
            // The file was deleted during the check, and has been created again.
            disk.execute(Disk.Queue.DELETE, () -> disk.delete(name), () -> {});
          }
          repairNext(ids, callback);
        });
  }

  /** The file gets the bytes that it should have, so an interrupted write harms nothing. */
  private boolean repairFile(String name, byte[] state) {
    try {
      blocks.requireBlock(name, 0, BlockFiles.CHECKSUM_BYTES + state.length);
      return false;
    } catch (DiskException _) {
      BlockFiles.writeFile(disk, name, blocks.encodeBlock(name, 0, ByteBuffer.wrap(state)));
      disk.syncDirectory();
      return true;
    }
  }

  private boolean isListed(long id) {
    return manifests.get().checkpoints().stream().anyMatch(checkpoint -> checkpoint.id() == id);
  }
}

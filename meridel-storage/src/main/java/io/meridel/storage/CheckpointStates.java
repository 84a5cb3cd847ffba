package io.meridel.storage;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The states of the newest and the cached checkpoints, in memory. No peer has a copy of such a
 * file, so this one serves baselines and replaces a file that is damaged.
 */
final class CheckpointStates {
  private final Disk disk;
  private final BackgroundTasks tasks;
  private final ManifestStore manifests;
  private final BlockFiles blocks;
  private final NavigableMap<Long, byte[]> statesById = new TreeMap<>();
  private final Set<Long> cachedIds = new HashSet<>();

  CheckpointStates(Disk disk, BackgroundTasks tasks, ManifestStore manifests, BlockFiles blocks) {
    this.disk = disk;
    this.tasks = tasks;
    this.manifests = manifests;
    this.blocks = blocks;
  }

  /** Reads the state of the newest checkpoint at a start. Returns null if there is none. */
  byte @Nullable [] loadNewestState() {
    List<Manifest.Checkpoint> checkpoints = manifests.get().checkpoints();
    if (checkpoints.isEmpty()) {
      return null;
    }
    byte[] state = checkpoints.getLast().readState(blocks);
    setNewestState(checkpoints.getLast().id(), state);
    return state;
  }

  void setNewestState(long id, byte[] state) {
    cachedIds.removeIf(cached -> !isListed(cached));
    statesById.keySet().retainAll(cachedIds);
    statesById.put(id, state);
  }

  /** Reads the file if the state is not in memory. */
  byte[] readState(long id) {
    byte[] state = statesById.get(id);
    return state != null ? state : manifests.get().getCheckpoint(id).readState(blocks);
  }

  /** See {@link Log#cacheCheckpoint}. */
  void cacheState(long id, Consumer<Boolean> callback) {
    cachedIds.add(id);
    if (statesById.containsKey(id)) {
      callback.accept(true);
      return;
    }
    Manifest.Checkpoint checkpoint = manifests.get().getCheckpoint(id);
    disk.submit(
        Disk.Queue.READ,
        () -> readIfIntact(checkpoint),
        state -> {
          state.ifPresent(bytes -> statesById.put(id, bytes));
          callback.accept(state.isPresent());
        });
  }

  private Optional<byte[]> readIfIntact(Manifest.Checkpoint checkpoint) {
    try {
      return Optional.of(checkpoint.readState(blocks));
    } catch (DiskException _) {
      return Optional.empty();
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

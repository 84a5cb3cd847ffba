package io.meridel.storage;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One flat data directory and the threads that do its blocking work.
 *
 * <p>The file methods block, may be called from the node's thread or from a submitted task, and
 * raise {@link DiskException}. File contents are durable only after {@link Output#sync}, and
 * creations, renames and deletions only after {@link #syncDirectory}.
 */
public interface Disk extends DiskReader {
  int MAX_BACKLOG_WRITES = 4;

  /** Opens a file for writing, and creates it if it is missing. */
  Output open(String name);

  /** Like {@link #open}, for large appends that run beside those to other files. */
  default Output openBulk(String name) {
    return open(name);
  }

  /** Renames atomically, replacing any file named {@code target}. */
  void rename(String source, String target);

  /** Deletes a file if it exists. */
  void delete(String name);

  /** Makes a file's content durable, unless the file is missing. */
  void syncIfPresent(String name);

  void syncDirectory();

  /** Returns the total size of all files without blocking. */
  long getUsedBytes();

  /** Returns the bytes that the file system can still allocate. */
  long getFreeBytes();

  /**
   * Runs {@code task} on a thread of {@code queue} and then {@code callback} on the node's thread,
   * never within this call. An exception from the task stops the server.
   */
  <T> void submit(Queue queue, Supplier<T> task, Consumer<T> callback);

  /** Submits a task that has no result. */
  default void execute(Queue queue, Runnable task, Runnable callback) {
    submit(
        queue,
        () -> {
          task.run();
          return true;
        },
        _ -> callback.run());
  }

  /** Runs {@code callback} on the node's thread after {@code delayMillis}. */
  void schedule(long delayMillis, Runnable callback);

  /**
   * Queues run independently. All except {@link #READ} and {@link #BACKLOG} run and complete their
   * tasks in order.
   */
  enum Queue {
    WRITE,
    SYNC,
    READ,
    /** Preallocation and reuse of files. */
    ALLOCATE,
    /** A deletion can wait for the device's discard, which must not delay the next segment. */
    DELETE,
    CHECKPOINT,
    /** Freeing a segment replaces the manifest, and must not wait for a checkpoint's syncs. */
    MANIFEST,
    /** The index of a segment that is being freed must not wait behind the reads of batches. */
    CLEANING,
    /** Compaction, merging and scrubbing. */
    BULK,
    /** Writes and syncs of bulk segments, up to {@link #MAX_BACKLOG_WRITES} at a time. */
    BACKLOG
  }

  /** A file that is open for writing. Threads may sync it while another writes. */
  interface Output extends AutoCloseable {
    /**
     * Reserves space and extends the file to at least {@code size} bytes.
     *
     * @throws DiskFullException if the file system has no room
     */
    void allocate(long size);

    /** Writes the remaining bytes of {@code bytes} into allocated space. */
    void write(long offset, ByteBuffer bytes);

    /**
     * Writes consecutive buffers at the end of the file's useful content. Up to 4 KiB of allocated
     * space after them may be zeroed.
     */
    default void append(long offset, List<ByteBuffer> buffers) {
      ByteBuffer joined =
          ByteBuffer.allocate(buffers.stream().mapToInt(ByteBuffer::remaining).sum());
      buffers.forEach(buffer -> joined.put(buffer.duplicate()));
      write(offset, joined.flip());
    }

    /** Makes the size and all completed writes durable. */
    void sync();

    @Override
    void close();
  }
}

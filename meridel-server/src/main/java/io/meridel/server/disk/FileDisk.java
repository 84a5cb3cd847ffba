package io.meridel.server.disk;

import io.meridel.storage.Disk;
import io.meridel.storage.DiskException;
import io.meridel.storage.DiskReader;
import io.meridel.wire.SharedBuffer;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** A data directory on a local file system, locked against other processes. */
public final class FileDisk implements Disk, AutoCloseable {
  private static final String LOCK_FILE = "lock";

  /** Closing a second descriptor of the lock file would release this process's POSIX lock. */
  private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

  private final Path directory;
  private final FileChannel lockChannel;
  private final Appender appender;
  private final Deque<Appender> idleBulkAppenders = new ConcurrentLinkedDeque<>();
  private final DiskThreads threads;
  private final Set<FileOutput> outputs = ConcurrentHashMap.newKeySet();
  private final AtomicLong usedBytes = new AtomicLong();

  /**
   * Creates {@code directory} if needed and locks it.
   *
   * @param directIo whether appends to the main segments bypass the page cache. That leaves memory
   *     to other programs and gave a lower p99 for small commits. It is off by default because it
   *     wrote less on a fast disk and makes backlog reads go to the device. Turn it on where memory
   *     is scarce, or where LogBenchmark shows a gain (journal/log-writes.md).
   * @param nodeThread runs the callbacks
   * @param failureHandler gets the first failure of a task, on that task's thread, and must stop
   *     the server. It must not wait for {@link #close}. No task starts or completes afterwards.
   * @throws DiskException if the directory is in use or not writable
   */
  public FileDisk(
      Path directory, boolean directIo, Executor nodeThread, Consumer<Throwable> failureHandler) {
    try {
      createDirectories(directory.toAbsolutePath());
      this.directory = directory.toRealPath();
      if (directIo) {
        DirectAppender.checkBlockSize(this.directory, Files.getFileStore(directory).getBlockSize());
      }
      lockChannel = lock(this.directory);
    } catch (IOException e) {
      throw FileOperation.describeFailure("open data directory", directory, e);
    }
    appender = directIo ? new DirectAppender() : new BufferedAppender();
    threads = new DiskThreads(nodeThread, failureHandler);
    listFiles().values().forEach(usedBytes::addAndGet);
  }

  /** Returns how long commits take now; see {@link CommitTimer}. */
  public long measureCommitMicros() {
    return threads.measureCommitMicros();
  }

  @Override
  public String getLocation() {
    return directory.toString();
  }

  @Override
  public NavigableMap<String, Long> listFiles() {
    return new DirectoryReader(directory).listFiles();
  }

  @Override
  public SharedBuffer read(String name, long offset, int length) {
    return new DirectoryReader(directory).read(name, offset, length);
  }

  @Override
  public <T> T readRepeatedly(Function<DiskReader, T> reads) {
    return new DirectoryReader(directory).readRepeatedly(reads);
  }

  @Override
  public Output open(String name) {
    return openOutput(name, appender, outputs::remove);
  }

  @Override
  public Output openBulk(String name) {
    Appender idle = idleBulkAppenders.poll();
    Appender own = idle != null ? idle : createBulkAppender(directory.resolve(name));
    return openOutput(
        name,
        own,
        output -> {
          if (outputs.remove(output)) {
            idleBulkAppenders.add(own);
          }
        });
  }

  /** Direct writes take a third less CPU time, and evict no live data from the page cache. */
  private static Appender createBulkAppender(Path path) {
    FileOperation.run("create", path, () -> SpaceCalls.allocate(path, 0, 0));
    return DirectAppender.bypassesCache(path) ? new DirectAppender() : new BufferedAppender();
  }

  private Output openOutput(String name, Appender fileAppender, Consumer<FileOutput> onClosed) {
    Path path = directory.resolve(name);
    try {
      SpaceCalls.allocate(path, 0, 0);
      FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE);
      FileOutput output =
          new FileOutput(path, channel, fileAppender, usedBytes::addAndGet, onClosed);
      outputs.add(output);
      return output;
    } catch (IOException e) {
      throw FileOperation.describeFailure("open", path, e);
    }
  }

  @Override
  public void rename(String source, String target) {
    Path from = directory.resolve(source);
    Path to = directory.resolve(target);
    long replacedBytes = to.toFile().length();
    FileOperation.run("rename", from, () -> SpaceCalls.rename(from, to));
    usedBytes.addAndGet(-replacedBytes);
  }

  @Override
  public void delete(String name) {
    Path path = directory.resolve(name);
    long deletedBytes = path.toFile().length();
    FileOperation.run("delete", path, () -> Files.deleteIfExists(path));
    usedBytes.addAndGet(-deletedBytes);
  }

  @Override
  public void syncIfPresent(String name) {
    Path path = directory.resolve(name);
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      channel.force(false);
    } catch (NoSuchFileException _) {
      // Another queue has deleted or renamed the file.
    } catch (IOException e) {
      throw FileOperation.describeFailure("sync", path, e);
    }
  }

  @Override
  public void syncDirectory() {
    FileOperation.run("sync", directory, () -> syncEntries(directory));
  }

  @Override
  public long getUsedBytes() {
    return usedBytes.get();
  }

  @Override
  public long getFreeBytes() {
    return directory.toFile().getUsableSpace();
  }

  @Override
  public <T> void submit(Queue queue, Supplier<T> task, Consumer<T> callback) {
    threads.submit(queue, task, callback);
  }

  @Override
  public void schedule(long delayMillis, Runnable callback) {
    threads.schedule(delayMillis, callback);
  }

  /** Waits for running tasks, drops queued ones and unlocks. To the log this is a process kill. */
  @Override
  public void close() {
    threads.close();
    outputs.forEach(FileOutput::close);
    if (lockChannel.isOpen()) {
      FileOperation.run("unlock", directory, lockChannel::close);
      LOCKED_DIRECTORIES.remove(directory);
    }
  }

  /** Creates {@code path} and its missing ancestors durably. */
  public static void createDirectories(Path path) throws IOException {
    Path parent = path.getParent();
    if (parent != null && !Files.isDirectory(path)) {
      createDirectories(parent);
      Files.createDirectories(path);
      syncEntries(parent);
    }
  }

  /** Makes the creations, renames and deletions in {@code directory} durable. */
  public static void syncEntries(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Returns whether a server has locked {@code directory}, without changing it. */
  public static boolean isInUse(Path directory) throws IOException {
    Path path = directory.resolve(LOCK_FILE);
    if (!Files.exists(path)) {
      return false;
    }
    if (LOCKED_DIRECTORIES.contains(directory.toRealPath())) {
      return true;
    }
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      return channel.tryLock(0, Long.MAX_VALUE, true) == null;
    }
  }

  private static FileChannel lock(Path directory) throws IOException {
    if (LOCKED_DIRECTORIES.add(directory)) {
      boolean locked = false;
      try {
        FileChannel channel =
            FileChannel.open(
                directory.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        locked = channel.tryLock() != null;
        if (locked) {
          return channel;
        }
        channel.close();
      } finally {
        if (!locked) {
          LOCKED_DIRECTORIES.remove(directory);
        }
      }
    }
    throw new DiskException("data directory " + directory + " is in use by another server");
  }
}

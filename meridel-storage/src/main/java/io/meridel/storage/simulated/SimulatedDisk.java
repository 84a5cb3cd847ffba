package io.meridel.storage.simulated;

import io.meridel.storage.Disk;
import io.meridel.storage.DiskException;
import io.meridel.storage.DiskFullException;
import io.meridel.wire.SharedBuffer;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic disk in memory, with fault injection.
 *
 * <p>One instance outlives the processes that use it: after {@link #killProcess} or {@link
 * #losePower} no earlier callback runs, and a new log may recover from it.
 */
public final class SimulatedDisk implements Disk {
  private static final int MAX_OPERATIONS_BEFORE_CRASH = 12;
  private static final double[] LOSS_RATES = {1, 1, 0.5, 0.05};

  private final RandomGenerator random;
  private final Scheduler scheduler;
  private final NavigableMap<String, SimulatedFile> files = new TreeMap<>();
  private final NavigableMap<String, SimulatedFile> syncedFiles = new TreeMap<>();
  private final List<Consumer<Map<String, SimulatedFile>>> unsyncedChanges = new ArrayList<>();
  private final List<TaskQueue> queues = new ArrayList<>();
  private long minLatencyMicros = 100;
  private long maxLatencyMicros = 1_000;
  private long capacityBytes = Long.MAX_VALUE;
  private long operationsUntilCrash = Long.MAX_VALUE;
  private long crashCount;
  private long nextReadDelayMicros;
  private boolean stalled;
  private @Nullable ReadFault readFault;

  /** Runs events in simulated time. The disk calls back only from inside these events. */
  public interface Scheduler {
    void schedule(long delayMicros, Runnable event);
  }

  /** Fails reads with an I/O error, or with zeros if {@code silent}. The files do not change. */
  public record ReadFault(String namePattern, long offset, long length, boolean silent) {
    public static ReadFault createOutage(String namePattern, boolean silent) {
      return new ReadFault(namePattern, 0, Integer.MAX_VALUE, silent);
    }

    private void apply(String name, long readOffset, byte[] bytes) {
      long start = Math.max(offset - readOffset, 0);
      long end = Math.min(offset + length - readOffset, bytes.length);
      if (Pattern.compile(namePattern).matcher(name).find() && start < end) {
        if (!silent) {
          throw new DiskException("cannot read " + name + ": simulated I/O error");
        }
        Arrays.fill(bytes, (int) start, (int) end, (byte) 0);
      }
    }
  }

  /** Ends the code that was using the disk at the operation set by {@link #crashAfter}. */
  public static final class CrashException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private CrashException() {
      super("simulated crash", null, false, false);
    }
  }

  public SimulatedDisk(RandomGenerator random, Scheduler scheduler) {
    this.random = random;
    this.scheduler = scheduler;
    resetQueues();
  }

  /** Sets the range of the time that each submitted task takes. */
  public void setLatency(long minMicros, long maxMicros) {
    minLatencyMicros = minMicros;
    maxLatencyMicros = maxMicros;
  }

  /** Stops or resumes submitted tasks. Synchronous calls are not affected. */
  public void setStalled(boolean stalled) {
    this.stalled = stalled;
    queues.forEach(TaskQueue::startNext);
  }

  /** Delays the next submitted read. Later ones overtake it, as on a server's other threads. */
  public void delayNextRead(long delayMicros) {
    nextReadDelayMicros = delayMicros;
  }

  /** Replaces the fault that affects reads. Null stands for none. */
  public void setReadFault(@Nullable ReadFault readFault) {
    this.readFault = readFault;
  }

  /** Limits the total size of the files. A limit below the current size fails every allocation. */
  public void setCapacity(long bytes) {
    capacityBytes = bytes;
  }

  /** Raises {@link CrashException} from every modification after the next {@code count}. */
  public void crashAfter(long count) {
    operationsUntilCrash = count;
  }

  /** Interrupts running tasks at a random operation and drops the rest. Unsynced data stays. */
  public void killProcess() {
    if (!stalled && operationsUntilCrash > 0) {
      queues.forEach(TaskQueue::interrupt);
    }
    operationsUntilCrash = Long.MAX_VALUE;
    crashCount++;
    resetQueues();
  }

  /** Kills the process and loses a random subset of unsynced sectors and directory changes. */
  public void losePower() {
    killProcess();
    double lossRate = LOSS_RATES[random.nextInt(LOSS_RATES.length)];
    for (Consumer<Map<String, SimulatedFile>> change : unsyncedChanges) {
      if (random.nextDouble() >= lossRate) {
        change.accept(syncedFiles);
      }
    }
    files.clear();
    files.putAll(syncedFiles);
    unsyncedChanges.clear();
    files.values().forEach(file -> file.losePower(random, lossRate));
  }

  /** Inverts bit {@code bit} (0 to 7) of the byte at {@code offset}. */
  public void flipBit(String name, long offset, int bit) {
    getFile(name).flipBit(Math.toIntExact(offset), bit);
  }

  /** Shortens a file durably. */
  public void truncateFile(String name, long size) {
    getFile(name).truncate(Math.toIntExact(size));
  }

  /** Deletes a file durably, along with every other pending directory change. */
  public void deleteFile(String name) {
    files.remove(name);
    persistDirectory();
  }

  /** Returns the content of an existing file, whatever the read fault. */
  public ByteBuffer readContent(String name) {
    return ByteBuffer.wrap(getFile(name).read(0, Integer.MAX_VALUE));
  }

  /** Returns a disk with a synced copy of the current content, as a backup or a clone. */
  public SimulatedDisk copy(RandomGenerator copyRandom, Scheduler copyScheduler) {
    SimulatedDisk copy = new SimulatedDisk(copyRandom, copyScheduler);
    files.forEach((name, file) -> copy.files.put(name, file.copy()));
    copy.persistDirectory();
    return copy;
  }

  @Override
  public String getLocation() {
    return "simulated";
  }

  @Override
  public NavigableMap<String, Long> listFiles() {
    NavigableMap<String, Long> sizes = new TreeMap<>();
    files.forEach((name, file) -> sizes.put(name, (long) file.getSize()));
    return sizes;
  }

  @Override
  public SharedBuffer read(String name, long offset, int length) {
    SimulatedFile file = files.get(name);
    byte[] bytes = file == null ? new byte[0] : file.read(Math.toIntExact(offset), length);
    if (readFault != null) {
      readFault.apply(name, offset, bytes);
    }
    return SharedBuffer.wrap(ByteBuffer.wrap(bytes));
  }

  @Override
  public Output open(String name) {
    if (!files.containsKey(name)) {
      SimulatedFile file = new SimulatedFile();
      changeDirectory(directory -> directory.put(name, file));
    }
    return new SimulatedOutput(name, getFile(name));
  }

  @Override
  public void rename(String source, String target) {
    SimulatedFile file = getFile(source);
    changeDirectory(
        directory -> {
          directory.values().remove(file);
          directory.put(target, file);
        });
  }

  @Override
  public void delete(String name) {
    changeDirectory(directory -> directory.remove(name));
  }

  @Override
  public void syncIfPresent(String name) {
    if (files.containsKey(name)) {
      try (Output output = open(name)) {
        output.sync();
      }
    }
  }

  @Override
  public void syncDirectory() {
    countOperation();
    persistDirectory();
  }

  @Override
  public long getUsedBytes() {
    long total = 0;
    for (SimulatedFile file : files.values()) {
      total += file.getSize();
    }
    return total;
  }

  @Override
  public long getFreeBytes() {
    return capacityBytes == Long.MAX_VALUE
        ? Long.MAX_VALUE
        : Math.max(0, capacityBytes - getUsedBytes());
  }

  @Override
  public <T> void submit(Queue queue, Supplier<T> task, Consumer<T> callback) {
    if (queue == Queue.READ && nextReadDelayMicros > 0) {
      scheduleUntilCrash(nextReadDelayMicros, () -> submit(queue, task, callback));
      nextReadDelayMicros = 0;
      return;
    }
    TaskQueue tasks =
        queue == Queue.BACKLOG
            ? Collections.min(
                queues.subList(Queue.values().length, queues.size()),
                Comparator.comparingInt(other -> other.pending.size()))
            : queues.get(List.of(Queue.values()).indexOf(queue));
    tasks.pending.add(
        () -> {
          T result = task.get();
          return () -> callback.accept(result);
        });
    tasks.startNext();
  }

  @Override
  public void schedule(long delayMillis, Runnable callback) {
    scheduleUntilCrash(delayMillis * 1_000, callback);
  }

  private void scheduleUntilCrash(long delayMicros, Runnable event) {
    long expectedCrashCount = crashCount;
    scheduler.schedule(
        delayMicros,
        () -> {
          if (crashCount == expectedCrashCount) {
            event.run();
          }
        });
  }

  private void resetQueues() {
    queues.clear();
    for (int index = 0; index < Queue.values().length + MAX_BACKLOG_WRITES; index++) {
      queues.add(new TaskQueue());
    }
  }

  private SimulatedFile getFile(String name) {
    SimulatedFile file = files.get(name);
    if (file == null) {
      throw new DiskException("file " + name + " does not exist");
    }
    return file;
  }

  private void changeDirectory(Consumer<Map<String, SimulatedFile>> change) {
    countOperation();
    change.accept(files);
    unsyncedChanges.add(change);
  }

  private void persistDirectory() {
    unsyncedChanges.clear();
    syncedFiles.clear();
    syncedFiles.putAll(files);
  }

  private void countOperation() {
    if (operationsUntilCrash == 0) {
      throw new CrashException();
    }
    operationsUntilCrash--;
  }

  /** Tasks in submission order. Each returns its completion. */
  private final class TaskQueue {
    private final Deque<Supplier<Runnable>> pending = new ArrayDeque<>();
    private boolean running;

    void startNext() {
      if (!running && !stalled && !pending.isEmpty()) {
        running = true;
        scheduleUntilCrash(random.nextLong(minLatencyMicros, maxLatencyMicros + 1), this::runFirst);
      }
    }

    void interrupt() {
      if (!pending.isEmpty()) {
        operationsUntilCrash = random.nextInt(MAX_OPERATIONS_BEFORE_CRASH);
        try {
          var _ = pending.remove().get();
        } catch (CrashException _) {
          // The task ends partway, as it would in a real process.
        }
      }
    }

    private void runFirst() {
      if (stalled) {
        running = false;
        return;
      }
      Runnable completion = pending.remove().get();
      Runnable finish =
          () -> {
            running = false;
            startNext();
            completion.run();
          };
      // Sometimes other events see a task's effect on the files before its callback has run.
      if (random.nextInt(4) == 0) {
        scheduleUntilCrash(minLatencyMicros, finish);
      } else {
        finish.run();
      }
    }
  }

  private final class SimulatedOutput implements Output {
    private final String name;
    private final SimulatedFile file;

    SimulatedOutput(String name, SimulatedFile file) {
      this.name = name;
      this.file = file;
    }

    @Override
    public void allocate(long size) {
      countOperation();
      if (size - file.getSize() > getFreeBytes()) {
        throw new DiskFullException(name, size);
      }
      file.extend(Math.toIntExact(size));
    }

    @Override
    public void write(long offset, ByteBuffer bytes) {
      countOperation();
      file.write(Math.toIntExact(offset), bytes);
    }

    @Override
    public void sync() {
      countOperation();
      file.sync();
    }

    @Override
    public void close() {}
  }
}

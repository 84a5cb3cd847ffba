package io.meridel.testing.simulation;

import io.meridel.core.node.Node;
import io.meridel.protocol.NodeStatus;
import io.meridel.services.admin.UnsupportedLevelException;
import io.meridel.storage.BatchLocation;
import io.meridel.storage.DiskException;
import io.meridel.storage.simulated.SimulatedDisk;
import io.meridel.wire.Ids;
import io.meridel.wire.Release;
import io.meridel.wire.ServerInfo;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A machine with a disk and a clock, on which a server process starts and fails. */
public final class SimulatedServer {
  private static final long EPOCH_MILLIS = 1_800_000_000_000L;
  private static final long MIN_DISK_LATENCY_MICROS = 100;
  private static final int RECORD_HEADER_BYTES = 48;

  /** The content of a segment around a fault, with one character for each byte. */
  private record Damage(String before, String after) {
    boolean hasChanged(String payload) {
      int offset = before.indexOf(payload) - RECORD_HEADER_BYTES;
      return offset >= 0
          && !before.regionMatches(offset, after, offset, RECORD_HEADER_BYTES + payload.length());
    }
  }

  private final List<Damage> damages = new ArrayList<>();
  private final Cluster cluster;
  private final Environment environment;
  private final ServerInfo info;
  private final int index;
  private final int siteIndex;
  private final SimulatedCpu cpu;
  private SimulatedDisk disk;
  private final ObservedDisk observedDisk;
  private @Nullable ServerProcess process;
  private Release release;
  private boolean hasPower = true;
  private boolean destroyed;
  private boolean dataLost;
  private long raisedBudgetBytes;
  private boolean baselineAdopted;
  private int diskReplacementCount;
  private int diskFillCount;
  private long wallOffsetMillis;
  private long jitterMicros;
  private int diskStallCount;

  SimulatedServer(Cluster cluster, ServerInfo info, int index, int siteIndex) {
    this.cluster = cluster;
    this.environment = cluster.environment();
    this.info = info;
    this.index = index;
    this.release = cluster.settings().release;
    this.siteIndex = siteIndex;
    this.disk = new SimulatedDisk(environment.random().split(), this::scheduleDiskEvent);
    this.cpu = new SimulatedCpu(cluster.settings().cpuModel);
    this.observedDisk = new ObservedDisk(disk, cluster.catalog(), cpu, environment.events());
    restoreDiskLatency();
  }

  /** Starts the process, unless it is running or the machine is destroyed. */
  public void start() {
    if (process == null && !destroyed) {
      trace("starts");
      hasPower = true;
      observedDisk.startProcess();
      ServerProcess started = new ServerProcess(cluster, this);
      process = started;
      try {
        started.start();
      } catch (DiskException | UnsupportedLevelException refusal) {
        started.stop(true);
        process = null;
        disk.killProcess();
        if (refusal instanceof UnsupportedLevelException unsupported) {
          reportRefusal(unsupported);
          return;
        }
        throw refusal;
      }
      cluster.oracle().checkRecovery(this);
    }
  }

  /** Replaces the build, and restarts the process if it is running. */
  public void installRelease(Release newRelease) {
    trace("gets release " + newRelease.version());
    boolean wasRunning = isRunning();
    if (wasRunning) {
      kill();
    }
    release = newRelease;
    if (wasRunning) {
      start();
    }
  }

  public Release getRelease() {
    return release;
  }

  void reportRefusal(UnsupportedLevelException refusal) {
    trace("is refused: " + refusal.getMessage());
    cluster.settings().refusalListener.accept(this, String.valueOf(refusal.getMessage()));
  }

  /** Ends the process as SIGKILL does: its sockets close and its unsynced writes stay. */
  public void kill() {
    trace("is killed");
    stopProcess(true);
    disk.killProcess();
  }

  /** Ends the process silently, and loses or tears its unsynced writes. */
  public void losePower() {
    trace("loses power");
    stopProcess(false);
    hasPower = false;
    disk.losePower();
  }

  /** Removes the machine and its disk for good. It stays on the roster. */
  public void destroy() {
    losePower();
    destroyed = true;
  }

  /** Stops the server and gives it an empty disk. */
  public void wipeDisk() {
    replaceDisk(
        "is wiped", new SimulatedDisk(environment.random().split(), this::scheduleDiskEvent));
  }

  /**
   * Copies the disk as a snapshot does. Running the result stops the server and restores the copy.
   */
  public Runnable createBackup() {
    SimulatedDisk backup = disk.copy(environment.random().split(), this::scheduleDiskEvent);
    return () -> replaceDisk("is restored from an old backup", backup);
  }

  /** Inverts one bit of a segment, while the server may be running. */
  public void flipSegmentBit() {
    drawSegmentFile()
        .ifPresent(
            file -> {
              long offset = environment.random().nextLong(file.getValue());
              trace("has a bit flipped at " + offset + " of " + file.getKey());
              damageFile(
                  file.getKey(),
                  () ->
                      disk.flipBit(file.getKey(), offset, environment.random().nextInt(Byte.SIZE)));
            });
  }

  /** Inverts one bit in the body of the batch at {@code location}. */
  public void flipBatchBit(BatchLocation location) {
    String name =
        disk.listFiles().keySet().stream()
            .filter(
                file ->
                    file.startsWith(Ids.format(location.segment())) && file.endsWith(".segment"))
            .findFirst()
            .orElseThrow();
    damageFile(name, () -> disk.flipBit(name, location.offset() + location.length() / 2, 0));
  }

  /** Stops the server and deletes one of its segments or cuts it short. */
  public void loseSegment() {
    kill();
    drawSegmentFile()
        .ifPresent(
            file -> {
              long size =
                  environment.drawChance(0.5) ? 0 : environment.random().nextLong(file.getValue());
              trace("has " + size + " bytes left of " + file.getKey());
              damageFile(
                  file.getKey(),
                  size == 0
                      ? () -> disk.deleteFile(file.getKey())
                      : () -> disk.truncateFile(file.getKey(), size));
            });
  }

  /** Stops the server and inverts a bit in its oldest file of the retained state. */
  public void damageRetainedFile() {
    kill();
    String name =
        disk.listFiles().keySet().stream()
            .filter(file -> file.endsWith(".retained"))
            .findFirst()
            .orElseThrow();
    disk.flipBit(name, Long.BYTES, 0);
  }

  /** Lets another program take all free space of the file system until the result is run. */
  public Runnable fillDisk() {
    if (process == null) {
      return () -> {};
    }
    diskFillCount++;
    disk.setCapacity(disk.getUsedBytes());
    return traceFault(
        "full disk",
        () -> {
          if (--diskFillCount == 0) {
            disk.setCapacity(Long.MAX_VALUE);
          }
        });
  }

  /** Returns the total size of the server's files. */
  public long getUsedBytes() {
    return disk.getUsedBytes();
  }

  /** Stops the process as SIGSTOP does. Running the result ends this fault, as for those below. */
  public Runnable pause() {
    return traceFault("pause", process == null ? () -> {} : process.pause());
  }

  public Runnable stallDisk() {
    diskStallCount++;
    disk.setStalled(true);
    return traceFault("disk stall", () -> disk.setStalled(--diskStallCount > 0));
  }

  public Runnable failReads(SimulatedDisk.ReadFault fault) {
    disk.setReadFault(fault);
    return traceFault(fault.toString(), () -> disk.setReadFault(null));
  }

  public void delayNextRead(long delayMicros) {
    trace("the next read is delayed by " + delayMicros + " us");
    disk.delayNextRead(delayMicros);
  }

  public Runnable slowDisk(long maxLatencyMicros) {
    disk.setLatency(maxLatencyMicros / 4, maxLatencyMicros);
    return traceFault("disk latency of " + maxLatencyMicros + " us", this::restoreDiskLatency);
  }

  /** Multiplies the costs of {@link Settings#cpuModel} by {@code factor}. */
  public Runnable slowCpu(int factor) {
    changeSlowdown(factor - 1);
    return traceFault("CPU slowdown by a factor of " + factor, () -> changeSlowdown(1 - factor));
  }

  public SimulatedCpu getCpu() {
    return cpu;
  }

  /** Delays each packet from or to this server by up to {@code maxMicros}. */
  public Runnable addJitter(long maxMicros) {
    jitterMicros += maxMicros;
    return traceFault("jitter of " + maxMicros + " us", () -> jitterMicros -= maxMicros);
  }

  public void jumpWallClock(long millis) {
    trace("wall clock jumps by " + millis + " ms");
    wallOffsetMillis += millis;
  }

  /** Resets each of this server's connections with {@code probability}. */
  public void resetConnections(double probability) {
    trace("connections are reset");
    if (process != null) {
      for (Connection connection : process.getTransport().getConnections()) {
        if (environment.drawChance(probability)) {
          connection.reset();
        }
      }
    }
  }

  public boolean isRunning() {
    return process != null;
  }

  /** Returns the node of the running process, for queries. */
  public Node getNode() {
    return Objects.requireNonNull(process, () -> getName() + " is not running").getNode();
  }

  public NodeStatus getStatus() {
    return getNode().getStatus();
  }

  public String getName() {
    return info.name();
  }

  public int getSiteIndex() {
    return siteIndex;
  }

  /** Returns the bytes of the buffers that the running process has not released, by origin. */
  public Map<String, Long> countLiveBytes() {
    return process == null ? Map.of() : process.getBuffers().countLiveBytes();
  }

  @Override
  public String toString() {
    return getName();
  }

  @Nullable ServerProcess getProcess() {
    return process;
  }

  ServerInfo getInfo() {
    return info;
  }

  int getIndex() {
    return index;
  }

  ObservedDisk getObservedDisk() {
    return observedDisk;
  }

  /** Notes that the caller has damaged files through {@link #getObservedDisk}. */
  void markDataLost() {
    dataLost = true;
  }

  /** Gives this server a larger budget than the settings do, as {@code log set-budget} does. */
  void raiseBudget(long budgetBytes) {
    raisedBudgetBytes = budgetBytes;
    getNode().getAdministration().budget.changeBudget(budgetBytes, () -> {});
  }

  long getBudgetBytes() {
    return Math.max(raisedBudgetBytes, cluster.settings().budgetBytes);
  }

  /** Returns whether a fault has ever destroyed synced data of this server. */
  boolean hasLostData() {
    return dataLost;
  }

  void markBaselineAdopted() {
    baselineAdopted = true;
  }

  /** Returns whether damage, or an adoption after a data loss, may have moved the history floor. */
  boolean hasLostHistory() {
    return !damages.isEmpty() || (dataLost && baselineAdopted);
  }

  /** Returns how often the disk was wiped or restored from a backup. */
  int getDiskReplacementCount() {
    return diskReplacementCount;
  }

  /** Returns whether a flipped bit or a lost segment has hit the bytes of {@code record}. */
  boolean isDestroyedOnDisk(String record) {
    return damages.stream().anyMatch(damage -> damage.hasChanged(record));
  }

  boolean hasPower() {
    return hasPower;
  }

  boolean isDestroyed() {
    return destroyed;
  }

  long getJitterMicros() {
    return jitterMicros;
  }

  long getWallMillis() {
    return EPOCH_MILLIS + wallOffsetMillis + environment.getNowMicros() / 1000;
  }

  private void replaceDisk(String event, SimulatedDisk replacement) {
    losePower();
    trace(event);
    dataLost = true;
    diskReplacementCount++;
    disk = replacement;
    observedDisk.replaceDisk(replacement);
    restoreDiskLatency();
  }

  private void damageFile(String name, Runnable fault) {
    String before = readContent(name);
    dataLost = true;
    fault.run();
    damages.add(new Damage(before, readContent(name)));
  }

  private String readContent(String name) {
    int length = Math.toIntExact(disk.listFiles().getOrDefault(name, 0L));
    return StandardCharsets.ISO_8859_1.decode(disk.read(name, 0, length).getView()).toString();
  }

  private Optional<Map.Entry<String, Long>> drawSegmentFile() {
    List<Map.Entry<String, Long>> files =
        disk.listFiles().entrySet().stream()
            .filter(file -> file.getKey().endsWith(".segment") && file.getValue() > 0)
            .toList();
    return files.isEmpty() ? Optional.empty() : Optional.of(environment.drawElement(files));
  }

  private void stopProcess(boolean closeSockets) {
    ServerProcess stopped = process;
    if (stopped != null) {
      cluster.oracle().recordCrash(this);
      stopped.stop(closeSockets);
      process = null;
    }
  }

  private void scheduleDiskEvent(long delayMicros, Runnable event) {
    ServerProcess owner = process;
    if (owner != null) {
      long dueMicros = environment.getNowMicros() + delayMicros;
      environment.schedule(
          delayMicros, () -> owner.executeControl(() -> observedDisk.runEvent(event, dueMicros)));
    }
  }

  private void changeSlowdown(int change) {
    double ratio = cpu.changeSlowdown(change);
    if (process != null) {
      process.scaleRemainingCycle(ratio);
    }
  }

  private void restoreDiskLatency() {
    disk.setLatency(MIN_DISK_LATENCY_MICROS, cluster.settings().maxDiskLatencyMicros);
  }

  private Runnable traceFault(String fault, Runnable end) {
    trace(fault + " begins");
    return () -> {
      trace(fault + " ends");
      end.run();
    };
  }

  private void trace(String event) {
    environment.trace().record(Trace.Level.FAULTS, getName(), () -> "* " + event);
  }
}

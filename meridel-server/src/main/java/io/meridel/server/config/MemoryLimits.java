package io.meridel.server.config;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;
import org.slf4j.LoggerFactory;

/**
 * The sizes of a server's buffers outside the heap. Each follows the cores, up to its share of the
 * memory that the heap and the JVM leave. The shares add up to 80%, and the rest is for the free
 * space in the buffer pool's chunks. See journal/memory-limit.md.
 *
 * @param memoryBytes the memory of the container, or else of the host
 */
public record MemoryLimits(int cores, long memoryBytes, long maxHeapBytes) {
  private static final long MIB = 1 << 20;

  /** Classes, compiled code, the compiler's work space, stacks and compression contexts. */
  private static final long JVM_BYTES = 192 * MIB;

  /** Applies where the maximum heap size leaves less, as a heap need not reach its maximum. */
  private static final long MIN_BUFFER_BYTES = 128 * MIB;

  private static final double CACHE_SHARE = 0.3;
  private static final double BACKLOG_SHARE = 0.15;
  private static final double CLIENT_SHARE = 0.3;
  private static final double IDLE_FRAME_SHARE = 0.05;

  private static final long BACKLOG_BYTES_PER_CORE = 80 * MIB;
  private static final long MAX_BACKLOG_BYTES = 1024 * MIB;
  private static final long CLIENT_BUFFER_BYTES_PER_CORE = 24 * MIB;
  private static final long MAX_CLIENT_BUFFER_BYTES = 128 * MIB;

  /** The limits on clients that are off the heap add up to this many buffers. */
  private static final int CLIENT_BUFFER_COUNT = 7;

  /** Each core adds partly used chunks to the buffer pool. */
  private static final long MIN_POOL_BYTES_PER_CORE = 128 * MIB;

  static MemoryLimits readFromJvm(int cores) {
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    VMOption maxRam =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class).getVMOption("MaxRAM");
    if (maxRam.getOrigin() != VMOption.Origin.DEFAULT) {
      memoryBytes = Math.min(memoryBytes, Long.parseLong(maxRam.getValue()));
    }
    return new MemoryLimits(cores, memoryBytes, Runtime.getRuntime().maxMemory());
  }

  /** Logs a warning if a full heap and the smallest buffers exceed the memory. */
  public void warnIfInsufficient() {
    if (maxHeapBytes + JVM_BYTES + MIN_BUFFER_BYTES > memoryBytes) {
      LoggerFactory.getLogger("server")
          .warn(
              "the memory of {} MiB is less than the maximum heap size of {} MiB plus {} MiB; lower -Xmx or add memory",
              memoryBytes / MIB,
              maxHeapBytes / MIB,
              (JVM_BYTES + MIN_BUFFER_BYTES) / MIB);
    }
  }

  /** Returns the limit on the size of the log's cache. A merge can double that size. */
  public long computeMaxCacheBytes() {
    return computeShareBytes(CACHE_SHARE) / 2;
  }

  /** Returns the limit on backlog that is requested and not yet in the log. */
  public long computeBacklogBytes() {
    return Math.min(
        Math.min(cores * BACKLOG_BYTES_PER_CORE, MAX_BACKLOG_BYTES),
        Math.min(maxHeapBytes / 2, computeShareBytes(BACKLOG_SHARE)));
  }

  /** Returns the unit of the limits on clients, which takes three of the largest messages. */
  public long computeClientBufferBytes(long maxPayloadBytes) {
    return Math.min(
        Math.min(cores * CLIENT_BUFFER_BYTES_PER_CORE, MAX_CLIENT_BUFFER_BYTES),
        Math.max(3 * maxPayloadBytes, computeShareBytes(CLIENT_SHARE) / CLIENT_BUFFER_COUNT));
  }

  /** Returns the limit on released frame buffers that are kept for reuse. */
  public long computeIdleFrameBytes() {
    return Math.min(maxHeapBytes / 4, computeShareBytes(IDLE_FRAME_SHARE));
  }

  /** Returns the number of cores for which the buffer pool's arenas and chunks are sized. */
  public int computePoolCores() {
    return Math.clamp(computeShareBytes(1) / MIN_POOL_BYTES_PER_CORE, 1, cores);
  }

  private long computeShareBytes(double share) {
    return (long) (share * Math.max(MIN_BUFFER_BYTES, memoryBytes - maxHeapBytes - JVM_BYTES));
  }
}

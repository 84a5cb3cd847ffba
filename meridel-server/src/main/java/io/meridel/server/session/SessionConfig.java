package io.meridel.server.session;

import com.sun.management.UnixOperatingSystemMXBean;
import io.meridel.core.node.Node;
import io.meridel.server.config.LocalConfig;
import io.meridel.server.config.Settings;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.message.MessageLimits;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The identity that a server shows to clients, and its limits on them.
 *
 * @param maxConnections native and MQTT connections together. The totals of subscriptions, filters
 *     and pending requests are multiples of it.
 * @param bufferBytes the limit on each of these totals: partly read frames, published bytes without
 *     an outcome, and bytes that are queued for subscribers
 * @param requestBytes the limit on the heap for large tokens and filters
 * @param retainedQuotaBytes the setting that {@link #computeRetainedQuota} starts from
 * @param pageCachedDirectory the data directory, or null if appends bypass the page cache
 */
public record SessionConfig(
    long clusterId,
    ServerInfo server,
    MessageLimits messageLimits,
    int maxConnections,
    long bufferBytes,
    long requestBytes,
    long retainedQuotaBytes,
    @Nullable Path pageCachedDirectory) {
  /** The published bytes of one connection that may lack an outcome. */
  public static final int PUBLISH_WINDOW_BYTES = 16 << 20;

  public static final int MAX_TOKEN_ENTRIES = ClientProtocol.MAX_TOKEN_ENTRIES;
  public static final int MAX_FILTERS_PER_SUBSCRIPTION = 1024;
  public static final int MAX_FILTER_LEVELS = 64;
  static final int MAX_SUBSCRIPTIONS_PER_CONNECTION = 1024;
  static final int MAX_REQUESTS_PER_CONNECTION = 16_384;
  static final int SUBSCRIPTIONS_PER_ALLOWED_CONNECTION = 4;
  static final int FILTERS_PER_ALLOWED_CONNECTION = 16;
  static final int REQUESTS_PER_ALLOWED_CONNECTION = 4;

  /** For the log, peers and HTTP. A log that cannot open a file stops the server. */
  private static final long RESERVED_FILE_DESCRIPTORS = 8192;

  public static SessionConfig from(LocalConfig config) {
    Settings settings = config.settings();
    return new SessionConfig(
        config.cluster().computeClusterId(),
        config.getServerInfo(),
        new MessageLimits(
            Math.toIntExact(settings.maxPayload().bytes()),
            MessageLimits.DEFAULT.maxSubjectBytes()),
        limitConnections(settings.maxConnections(), getFileLimit()),
        config.readMemoryLimits().computeClientBufferBytes(settings.maxPayload().bytes()),
        Runtime.getRuntime().maxMemory() / 8,
        settings.retainedQuota().bytes(),
        settings.directIo() ? null : config.getDataDirectory());
  }

  /**
   * Returns the size beyond which this server's clients may not enlarge the retained state now.
   * Both sides of a split can fill the quota. The files hold up to three times the state while they
   * are rewritten.
   */
  public static long computeRetainedQuota(long configuredBytes, Node node) {
    return Math.min(
        configuredBytes,
        Math.min(node.getLogBudgetBytes() / 16, Runtime.getRuntime().maxMemory() / 4));
  }

  /** Sockets between {@code maxConnections} and this limit get an error that names the cause. */
  public int computeMaxSockets() {
    return Math.clamp(maxConnections * 9L / 8 + 16, 0, Integer.MAX_VALUE);
  }

  /** Returns how many files the process can open beside its client sockets. */
  public int countRemainingFiles() {
    return Math.clamp(getFileLimit() - computeMaxSockets(), 0, Integer.MAX_VALUE);
  }

  private static long getFileLimit() {
    return ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
        .getMaxFileDescriptorCount();
  }

  private static int limitConnections(int configuredCount, long fileLimit) {
    long socketCount = fileLimit - Math.min(RESERVED_FILE_DESCRIPTORS, fileLimit / 2);
    int count = (int) Math.min(configuredCount, socketCount * 8 / 9 - 16);
    if (count < configuredCount) {
      LoggerFactory.getLogger("server")
          .warn(
              "the limit of {} open files (ulimit -n) lowers maxConnections from {} to {}",
              fileLimit,
              configuredCount,
              count);
    }
    return count;
  }
}

package io.meridel.server.config;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.meridel.protocol.NodeConfig;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * The effective settings of one server: {@link #DEFAULTS}, overridden by the cluster's {@code
 * settings} and then by the server's own.
 *
 * @param logBudget the bound on the bytes in the data directory
 * @param cores the cores that size thread pools and buffers
 * @param compression {@code zstd}, {@code lz4} or {@code none}. LZ4 lowers the latency of bursts,
 *     and is not the default because it sends and stores more bytes; choose it where links and
 *     disks have space (journal/design-alternatives.md).
 * @param directIo whether log writes bypass the page cache. It lowers the p99 of small commits, and
 *     is off because it sustains a lower rate; turn it on for light traffic or to spare the page
 *     cache (journal/log-writes.md).
 * @param streamPerServer see {@link NodeConfig}. It saves the hop to a sequencer, and is off
 *     because tokens then grow with the servers and batches shrink; turn it on only in a cluster of
 *     a few servers (journal/design-alternatives.md).
 * @param relayFanout see {@link NodeConfig}. With 1 no server sends a batch twice, but latency
 *     grows with the size of the site; choose it only for a small site with slow network interfaces
 *     (journal/design-alternatives.md).
 * @param pacedMerges see {@link NodeConfig}
 * @param maxPayload the largest payload of a message
 * @param retainedQuota the bound on the retained state, which every server keeps in its heap
 * @param maxConnections the bound on client connections, of all protocols together
 * @param timeScale the factor on every interval and timeout of the protocol. Above 1 it divides the
 *     CPU time of heartbeats. It is 1 because failover is slower by the same factor; raise it on
 *     all servers when they far outnumber the cores that they share
 *     (journal/dense-local-cluster.md).
 * @param allowedOrigins the origins of the web pages that may use the HTTP API
 */
public record Settings(
    ByteSize logBudget,
    int cores,
    String compression,
    boolean directIo,
    boolean streamPerServer,
    int relayFanout,
    boolean pacedMerges,
    ByteSize maxPayload,
    ByteSize retainedQuota,
    int maxConnections,
    int timeScale,
    @JsonFormat(with = JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY)
        List<String> allowedOrigins) {
  private static final NodeConfig NODE_DEFAULTS = NodeConfig.createDefault("", List.of());

  private static final Pattern ORIGIN =
      Pattern.compile("https?://([a-z0-9.-]+|\\[[0-9a-f:]+])(:[1-9][0-9]{0,4})?");

  public static final Settings DEFAULTS =
      new Settings(
          new ByteSize(64L << 30),
          Math.min(8, Runtime.getRuntime().availableProcessors()),
          "zstd",
          false,
          NODE_DEFAULTS.streamPerServer(),
          NODE_DEFAULTS.relayFanout(),
          NODE_DEFAULTS.pacedMerges(),
          new ByteSize(1 << 20),
          new ByteSize(512 << 20),
          20_000,
          1,
          List.of());

  public Settings {
    requireRange("logBudget", logBudget, "64MiB", "1024PiB");
    requireRange("maxPayload", maxPayload, "1KiB", "8MiB");
    requireRange("cores", cores, 1, 256);
    requireRange("relayFanout", relayFanout, 1, 64);
    requireRange("timeScale", timeScale, 1, 100);
    requireRange("maxConnections", maxConnections, 1, 1_000_000);
    if (!List.of("zstd", "lz4", "none").contains(compression)) {
      throw new ConfigException("compression \"" + compression + "\" must be zstd, lz4 or none");
    }
    allowedOrigins = Objects.requireNonNullElse(allowedOrigins, List.of());
    allowedOrigins.forEach(Settings::requireOrigin);
    if (maxPayload.bytes() > logBudget.bytes() / 64) {
      throw new ConfigException(
          "maxPayload " + maxPayload + " must be at most 1/64 of logBudget " + logBudget);
    }
  }

  /**
   * Returns the default log budget, or three quarters of a file system that is too small for it.
   */
  static ByteSize computeDefaultBudget(long diskBytes) {
    long mebibytes = Math.clamp((diskBytes >> 20) / 4 * 3, 64, DEFAULTS.logBudget.bytes() >> 20);
    return new ByteSize(mebibytes << 20);
  }

  /** Returns these settings with the values of {@code overrides}, as a cluster file spells them. */
  public Settings override(Map<String, Object> overrides) {
    return overrides.isEmpty() ? this : JsonFiles.override(this, overrides, Settings.class);
  }

  /** A browser sends exactly this form, so any other would never match. */
  private static void requireOrigin(String origin) {
    if (!ORIGIN.matcher(origin).matches() || origin.matches("http:.*:80|https:.*:443")) {
      throw new ConfigException(
          "allowedOrigins has \"%s\"; expected http(s)://host[:port] in lower case, with no wildcard, path or default port"
              .formatted(origin));
    }
  }

  private static void requireRange(String key, int value, int min, int max) {
    if (value < min || value > max) {
      throw new ConfigException(key + " " + value + " must be in " + min + ".." + max);
    }
  }

  private static void requireRange(String key, ByteSize value, String min, String max) {
    if (value.bytes() < ByteSize.parse(min).bytes()
        || value.bytes() > ByteSize.parse(max).bytes()) {
      throw new ConfigException(key + " " + value + " must be in " + min + ".." + max);
    }
  }
}

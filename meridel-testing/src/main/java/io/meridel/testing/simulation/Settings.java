package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;

import io.meridel.protocol.NodeConfig;
import io.meridel.protocol.Rule;
import io.meridel.wire.Release;
import io.meridel.wire.message.Compression;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The cluster of a run. A scenario assigns the fields that matter to it before the run starts. */
public final class Settings {
  /** The number of servers at each site. */
  public final List<Integer> siteSizes;

  public long minRoundTripMicros = 40 * MILLISECOND;
  public long maxRoundTripMicros = 40 * MILLISECOND;
  public long jitterMicros = MILLISECOND;

  /** The capacity of each direction between two sites. */
  public long bytesPerSecond = Link.UNLIMITED;

  /** The rate at which each server can send, to all others together. */
  public long hostBytesPerSecond = Link.UNLIMITED;

  /** How long a connection retransmits into a cut before it gives up its data. */
  public long stallTimeoutMicros = 30 * SECOND;

  /** Whether a cut of the reverse direction stalls data too, as it does with no proxy. */
  public boolean dataNeedsReturnPath = true;

  /** The parallel connections of each lane other than control. */
  public int dataConnectionCount = 2;

  public CpuModel cpuModel = CpuModel.UNLIMITED;

  public long maxDiskLatencyMicros = MILLISECOND;
  public long budgetBytes = 1L << 30;

  /** Whether history may be trimmed or damaged, so that a subscriber may be told to start later. */
  public boolean trimsHistory;

  public int maxSegmentBytes = 256 << 10;
  public long cacheBytes = 1 << 20;
  public int checkpointRecordCount = 4096;
  public Compression compression = Compression.NONE;

  /** Whether the oracle reads all journals, to know which servers a stability report covers. */
  public boolean changesRoster;

  /** Each check of the byte counters reads all indexes of one server. */
  public long spaceCheckIntervalMicros = 110 * EventQueue.MILLISECOND;

  /** The history checker keeps a counter for each possible client. */
  public int maxClientCount = 64;

  public boolean bootstrap;
  public NodeConfig.Host host = NodeConfig.Host.DEFAULT;

  /** The build that each server has at first. */
  public Release release = Release.EMBEDDED;

  public boolean streamPerServer;
  public int relayFanout = 2;
  public boolean pacedMerges = true;
  public Set<Rule> disabledRules = Set.of();
  public Trace.Level traceLevel = Trace.Level.OFF;

  /** Sees each message before it is sent, and may make it retained. */
  Consumer<SentMessage> messageDecorator = _ -> {};

  /** Gets the reason when a process stops or fails to start because of its feature level. */
  BiConsumer<SimulatedServer, String> refusalListener =
      (server, reason) -> Environment.require(false, () -> server + " is refused: " + reason);

  public Settings(List<Integer> siteSizes) {
    this.siteSizes = List.copyOf(siteSizes);
  }

  public static Settings createUniform(int siteCount, int serversPerSite) {
    return new Settings(Collections.nCopies(siteCount, serversPerSite));
  }

  /** Spreads {@code serverCount} servers over sites that are 20 to 80 ms apart. */
  public static Settings createWideArea(int siteCount, int serverCount) {
    Settings settings =
        new Settings(
            IntStream.range(0, siteCount)
                .mapToObj(site -> (serverCount + site) / siteCount)
                .toList());
    settings.minRoundTripMicros = 20 * MILLISECOND;
    settings.maxRoundTripMicros = 80 * MILLISECOND;
    settings.maxSegmentBytes = 64 << 10;
    return settings;
  }

  /** Sets a budget of 64 segments, the proportion of a real log, which the traffic may exceed. */
  public Settings limitBudget(long bytes) {
    budgetBytes = bytes;
    maxSegmentBytes = Math.toIntExact(bytes / 64);
    trimsHistory = true;
    return this;
  }

  /** Draws a topology and settings. Small clusters are the most likely, as they cost the least. */
  static Settings draw(RandomGenerator random) {
    List<Integer> siteSizes = new ArrayList<>();
    int maxSiteSize = random.nextInt(100) == 0 ? 7 : choose(random, 1, 2, 2, 3, 3, 3, 4);
    int siteCount = random.nextInt(100) == 0 ? 6 : choose(random, 1, 2, 2, 2, 3, 3, 3, 4);
    while (siteSizes.size() < siteCount) {
      siteSizes.add(random.ints(2, 1, maxSiteSize + 1).max().orElseThrow());
    }
    Settings settings = new Settings(siteSizes.equals(List.of(1)) ? List.of(3) : siteSizes);
    settings.minRoundTripMicros = 2 * MILLISECOND;
    settings.maxRoundTripMicros = choose(random, 5, 40, 80, 120) * MILLISECOND;
    settings.jitterMicros = choose(random, 0, 1, 1, 15) * MILLISECOND;
    settings.bytesPerSecond =
        random.nextBoolean() ? Link.UNLIMITED : choose(random, 10_000_000L, 500_000L);
    settings.stallTimeoutMicros = choose(random, 0L, SECOND, 30 * SECOND);
    settings.dataNeedsReturnPath = random.nextBoolean();
    settings.dataConnectionCount = choose(random, 1, 4);
    settings.maxDiskLatencyMicros = choose(random, 1, 1, 5, 20) * MILLISECOND;
    settings.maxSegmentBytes = choose(random, 16 << 10, 32 << 10, 128 << 10);
    settings.cacheBytes = choose(random, 0, 8 << 10, 1 << 20, 1 << 20);
    settings.checkpointRecordCount = choose(random, 30, 200, 4096);
    settings.compression = random.nextInt(8) == 0 ? Compression.LZ4 : Compression.NONE;
    settings.bootstrap = random.nextBoolean();
    settings.streamPerServer = random.nextInt(5) == 0;
    settings.relayFanout = choose(random, 1, 2, 2, 3);
    settings.pacedMerges = random.nextInt(5) != 0;
    return settings;
  }

  @SafeVarargs
  static <T> T choose(RandomGenerator random, T... options) {
    return options[random.nextInt(options.length)];
  }

  @Override
  public String toString() {
    return Arrays.stream(Settings.class.getFields())
        .map(field -> field.getName() + "=" + readField(field))
        .collect(Collectors.joining(" "));
  }

  private Object readField(Field field) {
    try {
      return field.get(this);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("cannot read the public field " + field, e);
    }
  }
}

package io.meridel.devcluster;

import io.meridel.command.Units;
import io.meridel.devcluster.proxy.LinkSettings;
import io.meridel.server.config.ByteSize;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The options that describe a link between sites. An absent option changes nothing. */
final class LinkOptions {
  @Option(names = "--rtt", paramLabel = "DURATION", description = "Round-trip time, such as 40ms.")
  @Nullable Duration rtt;

  @Option(
      names = "--bandwidth",
      paramLabel = "RATE",
      converter = BandwidthConverter.class,
      description = "Cap for each direction of a pair of sites, such as 200Mbit; 0 is unlimited.")
  @Nullable Long bytesPerSecond;

  @Option(
      names = "--queue",
      paramLabel = "DURATION",
      description = "Length of the queue in front of the bandwidth cap (initially 100ms).")
  @Nullable Duration queue;

  @Option(
      names = "--reset-every",
      paramLabel = "SIZE",
      description = "Reset connections at random byte offsets with this mean; 0B is never.")
  @Nullable ByteSize meanBytesBetweenResets;

  LinkSettings applyTo(LinkSettings base) {
    LinkSettings link = rtt == null ? base : base.withRtt(rtt);
    link = bytesPerSecond == null ? link : link.withBandwidth(bytesPerSecond);
    link = queue == null ? link : link.withQueue(queue);
    return meanBytesBetweenResets == null ? link : link.withResets(meanBytesBetweenResets.bytes());
  }

  static final class BandwidthConverter implements CommandLine.ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return Units.parseBandwidth(text);
    }
  }
}

package io.meridel.loadgen;

import io.meridel.command.CommandException;
import io.meridel.loadgen.load.LoadPlan;
import io.meridel.loadgen.workload.Workload;
import io.meridel.server.config.ByteSize;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that shape the traffic, shared by all commands that generate load. */
public final class WorkloadOptions {
  @Option(
      names = "--payload",
      paramLabel = "random|json|feed",
      description =
          "Incompressible bytes (default), dispatch JSON, or JSON like a public rail feed.")
  Workload.PayloadKind payload = Workload.PayloadKind.RANDOM;

  @Option(
      names = "--size",
      paramLabel = "SIZE",
      description =
          "One payload size, such as 2KiB or 32B. Default: 100 B to 256 KiB with a mean of 2 KiB.")
  ByteSize size = new ByteSize(0);

  @Option(
      names = "--hot-site-share",
      paramLabel = "FRACTION",
      description =
          "The first site's part of the traffic; 0 loads all servers equally. Default: ${DEFAULT-VALUE}.")
  double hotSiteShare = 0.5;

  @Option(names = "--no-bursts", description = "Space messages evenly.")
  boolean isEven;

  @Option(
      names = "--keys",
      paramLabel = "N",
      description = "Number of Zipf keys. Default: ${DEFAULT-VALUE}.")
  int keyCount = 10_000;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Repeats an earlier run's traffic. Default: a fresh seed.")
  @Nullable Long seed;

  public Workload createWorkload() {
    return new Workload(
        payload, Math.clamp(size.bytes(), 0, Integer.MAX_VALUE), hotSiteShare, !isEven, keyCount);
  }

  public long chooseSeed() {
    // 48 bits survive JSON readers that use doubles.
    return getSeedOr(new SecureRandom().nextLong() >>> 16);
  }

  public long getSeedOr(long defaultSeed) {
    return Objects.requireNonNullElse(seed, defaultSeed);
  }

  /** Converts the value of {@code option}, which must be a whole number of seconds. */
  public static int convertToSeconds(String option, Duration duration) {
    if (duration.toNanosPart() != 0 || duration.toSeconds() > LoadPlan.MAX_SECONDS) {
      throw new CommandException(
          option + " is " + duration.toMillis() + " ms; expected whole seconds, up to 24h");
    }
    return (int) duration.toSeconds();
  }
}

package io.meridel.audit.recorder;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options of {@code audit record} that set the load for each server. */
final class LoadOptions {
  @Option(
      names = "--rate",
      defaultValue = "100",
      paramLabel = "N",
      description =
          "Messages a second for each server, of 2 KiB on average. Moving sessions and reused names add about a fifth. Default: ${DEFAULT-VALUE}.")
  int rate;

  @Option(
      names = "--held-producers",
      defaultValue = "300",
      paramLabel = "N",
      description =
          "The most new producers for each server and partial view that send after a token from outside that view. Default: ${DEFAULT-VALUE}.")
  int heldProducerCount;

  @Option(
      names = "--overload-at",
      split = ",",
      paramLabel = "DURATION",
      description = "Times after --start at which an overload of 15 s begins.")
  List<Duration> overloadStarts = new ArrayList<>();

  @Option(
      names = "--overload-rate",
      defaultValue = "400",
      paramLabel = "N",
      description =
          "Further messages of 64 KiB a second for each server in an overload. Default: ${DEFAULT-VALUE}.")
  int overloadRate;
}

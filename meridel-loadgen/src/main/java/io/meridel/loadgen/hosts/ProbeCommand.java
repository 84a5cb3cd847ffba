package io.meridel.loadgen.hosts;

import com.fasterxml.jackson.databind.JsonNode;
import io.meridel.client.ClientOptions;
import io.meridel.client.MeridelClient;
import io.meridel.client.PublishOutcome;
import io.meridel.command.CommandException;
import io.meridel.command.CredentialsOption;
import io.meridel.command.StateFiles;
import io.meridel.server.config.ClusterConfig;
import io.meridel.wire.client.Token;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code meridel hosts probe}. */
@Command(
    name = "probe",
    description =
        "Publish one message at this host's first server in each interval, and print a JSON line with its time to stability, its token's size and the server's control traffic.")
final class ProbeCommand implements Callable<Integer> {
  @Spec CommandSpec command;
  @Mixin HostOptions hostOptions;
  @Mixin CredentialsOption credentials;

  @Option(names = "--count", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int sampleCount = 3;

  @Option(
      names = "--interval",
      paramLabel = "DURATION",
      description = "Also the longest wait for stability. Default: 5s.")
  Duration interval = Duration.ofSeconds(5);

  /** {@code stableMillis} is null if the message was not stable within the interval. */
  private record Sample(
      @Nullable Long stableMillis,
      int tokenEntryCount,
      int tokenLength,
      long controlSentBytesPerSecond,
      long controlReceivedBytesPerSecond,
      int viewMemberCount) {}

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    ClusterConfig config = ClusterConfig.read(hostOptions.configFile);
    String address =
        config
            .getServers()
            .get(hostOptions.findServerIndexes(config).getFirst())
            .client()
            .toString();
    PrintWriter output = command.commandLine().getOut();
    try (MeridelClient client =
        MeridelClient.connect(credentials.applyTo(new ClientOptions(List.of(address))))) {
      for (int index = 0; index < sampleCount; index++) {
        JsonNode line = StateFiles.MAPPER.valueToTree(takeSample(client));
        output.println(line);
        output.flush();
      }
    }
    return 0;
  }

  private Sample takeSample(MeridelClient client)
      throws IOException, InterruptedException, ExecutionException {
    JsonNode before = StateFiles.MAPPER.readTree(client.getStatus().get());
    long sentNanos = System.nanoTime();
    PublishOutcome outcome = client.publish("bench/probe", new byte[0]).get();
    if (!(outcome instanceof PublishOutcome.Stored stored)) {
      throw new CommandException("the probe message was not stored: " + outcome);
    }
    Token token = stored.getToken();
    long stableMillis =
        client
            .awaitStable(token)
            .thenApply(_ -> (System.nanoTime() - sentNanos) / 1_000_000)
            .completeOnTimeout(-1L, interval.toMillis(), TimeUnit.MILLISECONDS)
            .get();
    Thread.sleep(interval.minusNanos(System.nanoTime() - sentNanos));
    JsonNode after = StateFiles.MAPPER.readTree(client.getStatus().get());
    return new Sample(
        stableMillis < 0 ? null : stableMillis,
        token.frontier().size(),
        token.toString().length(),
        computeControlRate(before, after, "sentBytes"),
        computeControlRate(before, after, "receivedBytes"),
        after.at("/view/members").size());
  }

  private static long computeControlRate(JsonNode before, JsonNode after, String field) {
    long millis =
        after.at("/process/uptimeMillis").asLong() - before.at("/process/uptimeMillis").asLong();
    return (sumControlBytes(after, field) - sumControlBytes(before, field))
        * 1000
        / Math.max(1, millis);
  }

  private static long sumControlBytes(JsonNode status, String field) {
    return status
        .at("/traffic/links")
        .valueStream()
        .filter(link -> link.path("lane").asText().equals("control"))
        .mapToLong(link -> link.path(field).asLong())
        .sum();
  }
}

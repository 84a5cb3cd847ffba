package io.meridel.audit.recorder;

import io.meridel.audit.record.Event.Reattached;
import io.meridel.audit.record.RecordFile;
import io.meridel.audit.record.ServerName;
import io.meridel.client.ClientSubscription;
import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.client.Message;
import io.meridel.client.PublishOutcome;
import io.meridel.client.SubscriptionOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code audit record-retirement}. The other checks assume a fixed roster, so it runs last. */
@Command(
    name = "record-retirement",
    sortOptions = false,
    description =
        "After 'record': record durable subscriptions across the retirement of their server.")
public final class RetirementCommand implements Callable<Integer> {
  private static final int ACKNOWLEDGED_COUNT = 200;

  /** These take over 2 s to send, in which the server publishes the acknowledged cursors. */
  private static final int UNACKNOWLEDGED_COUNT = 1000;

  private static final int SEND_INTERVAL_MILLIS = 2;
  private static final int TIMEOUT_SECONDS = 20;

  @Mixin ClusterOptions clusterOptions;

  @Option(
      names = "--server",
      required = true,
      paramLabel = "ID",
      description = "The server that COMMAND retires.")
  String serverId;

  @Option(
      names = "--peers",
      required = true,
      split = ",",
      paramLabel = "NAME",
      description = "Servers and sites that remain. One subscription reattaches at each server.")
  List<String> peerNames;

  @Option(
      names = "--output-dir",
      required = true,
      paramLabel = "DIR",
      description = "The directory of the run's records.")
  Path outputDirectory;

  @Parameters(paramLabel = "COMMAND", description = "A shell command that retires the server.")
  String retireCommand;

  private final String subject = "audit-retirement-" + System.currentTimeMillis();
  private int sentCount;

  @Override
  public Integer call() throws IOException, GeneralSecurityException, InterruptedException {
    Cluster cluster = clusterOptions.readCluster();
    int server =
        ServerName.selectServers(cluster.getServerNames(), List.of(serverId)).nextSetBit(0);
    int[] peers = ServerName.selectServers(cluster.getServerNames(), peerNames).stream().toArray();
    try (RecordFile file =
            new RecordFile(outputDirectory.resolve(serverId + "-retirement" + RecordFile.SUFFIX));
        MeridelClient publisher = MeridelClient.connect(cluster.createPinnedOptions(peers[0]))) {
      try (MeridelClient client = MeridelClient.connect(cluster.createPinnedOptions(server))) {
        for (int peer : peers) {
          client.subscribe(createOptions(peer), _ -> {}).close();
        }
        publishWhile(publisher, () -> sentCount < ACKNOWLEDGED_COUNT);
        for (int peer : peers) {
          acknowledgeMessages(client, peer);
        }
      }
      publishWhile(publisher, () -> sentCount < ACKNOWLEDGED_COUNT + UNACKNOWLEDGED_COUNT);
      Process process = new ProcessBuilder("sh", "-c", retireCommand).inheritIO().start();
      publishWhile(publisher, process::isAlive);
      if (process.exitValue() != 0) {
        throw new IOException("COMMAND exited with " + process.exitValue());
      }
      for (int peer : peers) {
        file.writeEvent(reattachSubscription(cluster, peer));
      }
    }
    return 0;
  }

  private String getDurableName(int peer) {
    return subject + "-" + serverId + "-" + peer;
  }

  /** With {@code startAtLatest}, a subscription that the cluster has forgotten gets nothing. */
  private SubscriptionOptions createOptions(int peer) {
    return new SubscriptionOptions()
        .setDurableName(getDurableName(peer))
        .addFilter(subject)
        .startAtLatest();
  }

  private void publishWhile(MeridelClient publisher, BooleanSupplier condition)
      throws InterruptedException, IOException {
    List<CompletableFuture<PublishOutcome>> outcomes = new ArrayList<>();
    while (condition.getAsBoolean()) {
      outcomes.add(
          publisher.publish(
              subject, ByteBuffer.allocate(Integer.BYTES).putInt(++sentCount).array()));
      Thread.sleep(SEND_INTERVAL_MILLIS);
    }
    for (CompletableFuture<PublishOutcome> outcome : outcomes) {
      if (!(outcome.join() instanceof PublishOutcome.Stored)) {
        throw new IOException("a message at a remaining server had the outcome " + outcome.join());
      }
    }
  }

  private void acknowledgeMessages(MeridelClient client, int peer)
      throws InterruptedException, IOException {
    BufferingListener listener = new BufferingListener();
    try (ClientSubscription subscription = client.subscribe(createOptions(peer), listener)) {
      awaitLastMessage(listener);
      List<Message> messages = List.copyOf(listener.messages);
      if (messages.size() != sentCount) {
        throw new IOException(
            serverId + " delivered " + messages.size() + " of " + sentCount + " messages");
      }
      subscription
          .acknowledge(messages.getLast().getCursor())
          .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .join();
    }
  }

  private Reattached reattachSubscription(Cluster cluster, int peer) throws InterruptedException {
    BufferingListener listener = new BufferingListener();
    try (MeridelClient client = MeridelClient.connect(cluster.createPinnedOptions(peer))) {
      try (var _ = client.subscribe(createOptions(peer), listener)) {
        awaitLastMessage(listener);
      }
      client
          .deleteDurableSubscription(getDurableName(peer))
          .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .join();
    } catch (MeridelException error) {
      listener.onError(error);
    }
    return new Reattached(
        getDurableName(peer), ACKNOWLEDGED_COUNT, sentCount, getSerials(listener), listener.error);
  }

  private void awaitLastMessage(BufferingListener listener) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
    while (System.nanoTime() < deadlineNanos
        && !listener.hasFailed()
        && !getSerials(listener).contains(sentCount)) {
      Thread.sleep(Recording.POLL_MILLIS);
    }
  }

  private static List<Integer> getSerials(BufferingListener listener) {
    return listener.messages.stream()
        .map(message -> ByteBuffer.wrap(message.getPayload()).getInt())
        .toList();
  }
}

package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.client.ClientOptions;
import io.meridel.client.FileOutbox;
import io.meridel.client.MeridelClient;
import io.meridel.client.OutboxListener;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.client.SubscriptionOptions;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.NetworkFaults;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** File outboxes at scale: their rate, and the loads that made servers refuse named producers. */
class OutboxRun {
  private static final int APP_COUNT = 10_000;

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();
  @TempDir Path directory;
  private final List<String> refusals = new CopyOnWriteArrayList<>();

  private interface Session<R> {
    R run(MeridelClient client) throws InterruptedException;
  }

  @Test
  void compareRatesWithAndWithoutAnOutbox() throws Exception {
    harness.start(ClusterSpec.create(1, 2).withSettings(Map.of("logBudget", "1GiB")));

    for (int payloadBytes : List.of(2048, 100)) {

      for (int round = 0; round <= 3; round++) {
        double plainRate;
        try (MeridelClient client = MeridelClient.connect(harness.createClientOptions("site1-1"))) {
          plainRate = measureRate(client, payloadBytes);
        }
        double rate = runSession("rate", "site1-1", client -> measureRate(client, payloadBytes));
        System.out.printf(
            "%d bytes%s: %,.0f messages a second, and %,.0f with an outbox (%.0f%%)%n",
            payloadBytes, round == 0 ? ", warm-up" : "", plainRate, rate, 100 * rate / plainRate);
      }
    }
  }

  /** The payloads are text that compresses to about a half. */
  private static double measureRate(MeridelClient client, int payloadBytes)
      throws InterruptedException {
    SplittableRandom random = new SplittableRandom(1);
    byte[][] payloads = new byte[4096][payloadBytes];
    for (byte[] payload : payloads) {
      IntStream.range(0, payloadBytes).forEach(at -> payload[at] = (byte) random.nextInt('a', 'q'));
    }
    AtomicLong storedCount = new AtomicLong();
    long startNanos = System.nanoTime();
    int count = 0;
    for (; count % 256 != 0 || System.nanoTime() - startNanos < 4_000_000_000L; count++) {
      client.publish(
          OutgoingMessage.of("track/17/position", payloads[count % payloads.length]),
          outcome -> storedCount.addAndGet(outcome instanceof PublishOutcome.Stored ? 1 : 0));
    }
    assertThat(client.awaitOutcomes(TIMEOUT)).isTrue();
    assertThat(storedCount).hasValue(count);
    return count * 1e9 / (System.nanoTime() - startNanos);
  }

  @Test
  void aCrowdRestartsOnTheOtherSideOfASplit() throws Exception {
    LocalCluster cluster = harness.start(2, 2);
    Map<String, String> payloadsBySubject = new ConcurrentHashMap<>();
    harness
        .connectClient(harness.createClientOptions("site2-1"))
        .subscribe(
            new SubscriptionOptions().addFilter("crowd/+"),
            message ->
                payloadsBySubject.merge(
                    message.getSubject(), "" + message.getPayload()[0], String::concat));
    cluster.changeNetwork(network -> network.cut("site1", "site2"));

    for (int site = 1; site <= 2; site++) {
      publishFromEachApp(site);
    }
    assertThat(payloadsBySubject).isEmpty();
    long healNanos = System.nanoTime();
    cluster.changeNetwork(NetworkFaults::healAll);
    waitUntil(
        "both messages of each app are delivered",
        () -> payloadsBySubject.values().stream().mapToInt(String::length).sum() >= 2 * APP_COUNT);

    System.out.printf("merge: %.1f s%n", (System.nanoTime() - healNanos) / 1e9);
    assertThat(payloadsBySubject.values()).hasSize(APP_COUNT).containsOnly("12");
    assertThat(refusals).isEmpty();
  }

  private void publishFromEachApp(int site) throws Exception {
    List<Callable<PublishOutcome>> apps = new ArrayList<>();
    for (int index = 0; index < APP_COUNT; index++) {
      String name = "app" + index;
      String server = "site" + site + "-" + (1 + index % 2);
      byte[] payload = {(byte) site};
      apps.add(
          () ->
              runSession(name, server, client -> client.publish("crowd/" + name, payload).join()));
    }
    try (ExecutorService executor = Executors.newFixedThreadPool(100)) {
      for (Future<PublishOutcome> outcome : executor.invokeAll(apps)) {
        assertThat(outcome.get()).isInstanceOf(PublishOutcome.Stored.class);
      }
    }
  }

  @Test
  void aMovedAppLeavesNothingInTheRetainedQuotaWhileAServerIsAbsent() throws Exception {
    LocalCluster cluster =
        harness.start(ClusterSpec.create(2, 3).withSettings(Map.of("logBudget", "64MiB")));
    cluster.killServers("site2-3");
    cluster.changeNetwork(network -> network.cut("site1", "site2"));

    runSession("moved", "site1-1", client -> publishHolds(client, 0, 50));
    runSession("moved", "site2-1", client -> publishHolds(client, 50, 20_000));
    cluster.changeNetwork(NetworkFaults::healAll);
    waitUntil(
        "site1 has delivered all",
        () -> cluster.fetchStatus("site1-1").path("deliveredCount").asLong() == 40_000);

    runSession("other", "site1-1", client -> publishHolds(client, 20_000, 20_010));
    waitUntil(
        "the retained state is empty",
        () -> cluster.fetchStatus("site1-1").at("/retained/bytes").asLong() == 0);
    assertThat(refusals).isEmpty();
  }

  private static boolean publishHolds(MeridelClient client, int firstTrack, int endTrack)
      throws InterruptedException {
    for (int track = firstTrack; track < endTrack; track++) {
      client.publish(OutgoingMessage.of("holds/" + track, new byte[40]).withRetain(), _ -> {});
      client.publish(OutgoingMessage.createDeletion("holds/" + track), _ -> {});
      if (track % 1000 == 0 || track == endTrack - 1) {
        assertThat(client.awaitOutcomes(TIMEOUT)).isTrue();
      }
    }
    return true;
  }

  /** No view of all servers ever forms. */
  @Test
  void sitesThatAreCutOffInTurnRefuseNothing() throws Exception {
    LocalCluster cluster =
        harness.start(ClusterSpec.create(3, 2).withSettings(Map.of("logBudget", "64MiB")));
    List<String> sites = cluster.getTopology().getSites();
    AtomicLong storedCount = new AtomicLong();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<Boolean>> apps = new ArrayList<>();
      for (String site : sites) {
        apps.add(
            executor.submit(
                () -> runSession(site, site, client -> publishSteadily(client, storedCount))));
      }
      for (int turn = 0; !apps.stream().allMatch(Future::isDone); turn++) {
        String site = sites.get(turn % 3);
        String others = sites.get((turn + 1) % 3) + "," + sites.get((turn + 2) % 3);
        cluster.changeNetwork(
            network -> {
              network.healAll();
              network.cut(site, others);
            });
        ProcessCluster.keepFaultFor(Duration.ofSeconds(4));
      }
    }
    assertThat(refusals).isEmpty();
    assertThat(storedCount).hasValue(1_800_000);
  }

  private static boolean publishSteadily(MeridelClient client, AtomicLong storedCount)
      throws InterruptedException {
    for (int tick = 0; tick < 480; tick++) {
      for (int index = 0; index < 1250; index++) {
        client.publish(
            OutgoingMessage.of("crew", new byte[37]),
            outcome -> storedCount.addAndGet(outcome instanceof PublishOutcome.Stored ? 1 : 0));
      }
      Thread.sleep(250);
    }
    return client.awaitOutcomes(TIMEOUT);
  }

  private <R> R runSession(String file, String servers, Session<R> session)
      throws IOException, InterruptedException {
    ClientOptions options =
        harness
            .createClientOptions(servers)
            .setOutboxListener(
                new OutboxListener() {
                  @Override
                  public void onRefused(String entryId, OutgoingMessage message, String reason) {
                    refusals.add(reason);
                  }
                });
    try (FileOutbox outbox = FileOutbox.open(directory.resolve(file));
        MeridelClient client = MeridelClient.connect(options.setOutbox(outbox))) {
      return session.run(client);
    }
  }
}

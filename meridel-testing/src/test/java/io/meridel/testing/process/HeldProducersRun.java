package io.meridel.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.checker.LatencyHistory;
import io.meridel.client.ClientOptions;
import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.client.Message;
import io.meridel.client.PublishOutcome;
import io.meridel.client.SubscriptionListener;
import io.meridel.client.SubscriptionOptions;
import io.meridel.command.Polling;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.LinkSettings;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.devcluster.topology.Topology;
import io.meridel.loadgen.dispatch.DispatchLoad;
import io.meridel.loadgen.dispatch.LatencyWindow;
import io.meridel.wire.client.Token;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * A long run of {@code bin/fault-runs held}. In each round all sites are isolated, and in each of
 * them 1,000 new clients publish one release after the token of a hold from another site. The
 * rounds are repeated while a server of one more site is down.
 */
class HeldProducersRun {
  private static final int SITE_COUNT = Integer.getInteger("meridel.sites", 10);
  private static final int SERVERS_PER_SITE = Integer.getInteger("meridel.servers-per-site", 2);
  private static final int ROUND_COUNT = Integer.getInteger("meridel.rounds", 10);
  private static final int TOKEN_SITE_COUNT = Integer.getInteger("meridel.token-sites", 1);
  private static final long SEED = Long.getLong("meridel.seed", new Random().nextLong());
  private static final int CLIENTS_PER_SITE = 1000;
  private static final int CONNECTIONS_PER_SITE = 100;
  private static final Duration CONVERGENCE_LIMIT = Duration.ofSeconds(10);

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  private final Random random = new Random(SEED);
  private final List<OrderChecker> checkers = new ArrayList<>();
  private final List<MeridelClient> holdPublishers = new ArrayList<>();
  private LocalCluster cluster;
  private List<String> sites;
  private int holdCount;

  private record Hold(int index, Token token) {}

  @Test
  void everyRoundConvergesAndDelaysNoLiveTraffic() throws Exception {
    System.out.println("seed " + SEED);
    assertThat(TOKEN_SITE_COUNT).as("--token-sites").isLessThan(SITE_COUNT);
    cluster =
        harness.start(
            ClusterSpec.create(SITE_COUNT + 1, SERVERS_PER_SITE)
                .withLink(LinkSettings.UNIMPAIRED.withRtt(Duration.ofMillis(40)))
                .withSettings(Map.of("logBudget", ProcessCluster.LONG_RUN_LOG_BUDGET)));
    sites = cluster.getTopology().getSites().subList(0, SITE_COUNT);
    for (String site : sites) {
      holdPublishers.add(harness.connectClient(harness.createClientOptions(site)));
      for (String server : cluster.getTopology().resolveServers(site)) {
        checkers.add(new OrderChecker(server));
        harness
            .connectClient(harness.createClientOptions(server))
            .subscribe(new SubscriptionOptions().addFilter("crowd/#"), checkers.getLast());
      }
    }
    DispatchLoad workload = harness.startWorkload();
    String absentServer = cluster.getTopology().getServers().getLast();

    List<Duration> durations = new ArrayList<>();
    for (int round = 1; round <= 2 * ROUND_COUNT; round++) {
      if (round == ROUND_COUNT + 1) {
        cluster.killServers(absentServer);
        System.out.println(absentServer + " is down");
      }
      durations.add(runRound("round " + round, workload));
      LatencyWindow merged =
          harness.expectPromisedLatency("round " + round + ", merged", String.join(",", sites));
      workload.waitForProgress(String.join(",", sites));
      ProcessCluster.keepFaultFor(Duration.ofSeconds(2));
      merged.end();
      System.out.printf(
          "  the longest cursor had %d entries, and a new token has %d%n",
          checkers.stream().mapToInt(OrderChecker::takeMaxCursorSize).max().orElseThrow(),
          DispatchLoad.requireStored(workload.getApp("site1-1").publishHold())
              .getToken()
              .frontier()
              .size());
    }

    cluster.startServers(absentServer);
    harness.finishAndCheck();
    checkers.forEach(checker -> checker.checkHistory(holdCount));
    assertThat(durations)
        .allSatisfy(duration -> assertThat(duration).isLessThan(CONVERGENCE_LIMIT));
  }

  /** Returns the time from the heal until every server has delivered every release. */
  private Duration runRound(String name, DispatchLoad workload)
      throws InterruptedException, ExecutionException {
    Topology topology = cluster.getTopology();
    LatencyWindow local =
        harness.expectLatency(
            name + ", inside the sites",
            false,
            LatencyHistory.PROMISED_LIMIT,
            (sender, receiver, _, _) ->
                sites.contains(topology.getSite(sender))
                    && topology.getSite(sender).equals(topology.getSite(receiver)));
    // Each message that is in flight at the cut must belong to this window, not to the previous
    // one.
    workload.waitForProgress(String.join(",", sites));
    cluster.changeNetwork(
        faults -> {
          for (int index = 1; index <= SITE_COUNT; index++) {
            faults.cut(topology.getSites().get(index), String.join(",", sites.subList(0, index)));
          }
        });
    long cutNanos = System.nanoTime();
    publishReleases(publishHolds());

    long healNanos = System.nanoTime();
    cluster.changeNetwork(NetworkFaults::healAll);
    Polling.waitUntil(
        ProcessCluster.TIMEOUT,
        () -> checkers.stream().allMatch(checker -> checker.countReleases() == holdCount));
    Duration duration = Duration.ofNanos(System.nanoTime() - healNanos);
    local.end();
    System.out.printf(
        "%s: %d releases stored as held in %d ms, and delivered %d ms after the heal%n",
        name,
        SITE_COUNT * CLIENTS_PER_SITE,
        (healNanos - cutNanos) / 1_000_000,
        duration.toMillis());
    checkers.forEach(checker -> checker.checkHistory(holdCount));
    return duration;
  }

  /** Returns, for each site, the holds of other sites that it releases, in random order. */
  private List<List<Hold>> publishHolds() {
    List<List<Hold>> holdsBySite = new ArrayList<>();
    sites.forEach(_ -> holdsBySite.add(new ArrayList<>()));
    List<CompletableFuture<PublishOutcome>> outcomes = new ArrayList<>();
    for (int offset = 0; offset < SITE_COUNT * CLIENTS_PER_SITE; offset++) {
      outcomes.add(
          holdPublishers
              .get(offset / CLIENTS_PER_SITE)
              .publish("crowd/hold", encodeIndex(holdCount + offset)));
    }
    for (int offset = 0; offset < outcomes.size(); offset++) {
      int releasingSite = (offset / CLIENTS_PER_SITE + 1 + offset % TOKEN_SITE_COUNT) % SITE_COUNT;
      holdsBySite
          .get(releasingSite)
          .add(new Hold(holdCount++, requireStored(outcomes.get(offset).join()).getToken()));
    }
    holdsBySite.forEach(holds -> Collections.shuffle(holds, random));
    return holdsBySite;
  }

  private void publishReleases(List<List<Hold>> holdsBySite)
      throws InterruptedException, ExecutionException {
    List<Callable<PublishOutcome>> tasks = new ArrayList<>();
    for (int siteIndex = 0; siteIndex < SITE_COUNT; siteIndex++) {
      ClientOptions options = harness.createClientOptions(sites.get(siteIndex));
      Semaphore connections = new Semaphore(CONNECTIONS_PER_SITE);
      for (Hold hold : holdsBySite.get(siteIndex)) {
        tasks.add(
            () -> {
              connections.acquire();
              try (MeridelClient client = MeridelClient.connect(options)) {
                client.includeToken(hold.token());
                return client.publish("crowd/release", encodeIndex(hold.index())).join();
              } finally {
                connections.release();
              }
            });
      }
    }
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<PublishOutcome> outcome : executor.invokeAll(tasks)) {
        assertThat(requireStored(outcome.get()).isHeld()).isTrue();
      }
    }
  }

  private static PublishOutcome.Stored requireStored(PublishOutcome outcome) {
    assertThat(outcome).isInstanceOf(PublishOutcome.Stored.class);
    return (PublishOutcome.Stored) outcome;
  }

  private static byte[] encodeIndex(int index) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(index).array();
  }

  /** Checks that one server delivers each hold and each release once, and in that order. */
  private static final class OrderChecker implements SubscriptionListener {
    private final String server;
    private final BitSet holds = new BitSet();
    private final BitSet releases = new BitSet();
    private final List<String> violations = new ArrayList<>();
    private int maxCursorSize;

    OrderChecker(String server) {
      this.server = server;
    }

    @Override
    public synchronized void onMessage(Message message) {
      int index = ByteBuffer.wrap(message.getPayload()).getInt();
      BitSet delivered = message.getSubject().equals("crowd/hold") ? holds : releases;
      if (delivered.get(index)) {
        violations.add(message.getSubject() + " " + index + " is repeated");
      }
      delivered.set(index);
      if (!holds.get(index)) {
        violations.add("release " + index + " precedes its hold");
      }
      maxCursorSize = Math.max(maxCursorSize, message.getCursor().frontier().size());
    }

    @Override
    public synchronized void onError(MeridelException error) {
      violations.add("the subscription ended: " + error.getMessage());
    }

    synchronized int countReleases() {
      return releases.cardinality();
    }

    synchronized int takeMaxCursorSize() {
      int size = maxCursorSize;
      maxCursorSize = 0;
      return size;
    }

    synchronized void checkHistory(int expectedCount) {
      assertThat(violations).as("violations at %s", server).isEmpty();
      assertThat(countReleases()).as("releases at %s", server).isEqualTo(expectedCount);
    }
  }
}

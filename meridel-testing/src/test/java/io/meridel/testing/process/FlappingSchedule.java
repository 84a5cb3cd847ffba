package io.meridel.testing.process;

import io.meridel.cli.dev.Topology;
import io.meridel.cli.dev.proxy.NetworkFaults;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Draws random cuts between sites, and remembers which sites were connected at what time. */
final class FlappingSchedule {
  /** Servers count as having stayed connected once a view and its backlog have had this long. */
  private static final long CONNECTED_BEFORE_SEND_MICROS = 5_000_000;

  private static final long CONNECTED_AFTER_SEND_MICROS = 1_000_000;
  private static final double SPLIT_PROBABILITY = 0.2;
  private static final double SINGLE_CUT_PROBABILITY = 0.1;

  private final Topology topology;
  private final List<String> sites;
  private final RandomGenerator random;
  private final NavigableMap<Long, Map<String, Integer>> componentsByStartMicros =
      new ConcurrentSkipListMap<>();

  FlappingSchedule(Topology topology, long seed) {
    this.topology = topology;
    sites = topology.getSites();
    random = new SplittableRandom(seed);
    recordHeal(Long.MIN_VALUE);
  }

  Duration drawInterval() {
    return Duration.ofMillis(random.nextInt(1_000, 5_001));
  }

  /** Replaces all cuts: some sites split off into up to three groups, and single links break. */
  void drawCuts(NetworkFaults network, long nowMicros) {
    int[] groups = new int[sites.size()];
    Arrays.setAll(groups, _ -> random.nextDouble() < SPLIT_PROBABILITY ? random.nextInt(1, 4) : 0);
    Map<String, Integer> componentBySite = new HashMap<>();
    sites.forEach(site -> componentBySite.put(site, componentBySite.size()));
    network.healAll();
    for (int first = 0; first < sites.size(); first++) {
      for (int second = 0; second < first; second++) {
        if (groups[first] != groups[second] || random.nextDouble() < SINGLE_CUT_PROBABILITY) {
          network.cut(sites.get(first), sites.get(second));
        } else {
          int merged = componentBySite.get(sites.get(first));
          int kept = componentBySite.get(sites.get(second));
          componentBySite.replaceAll((_, component) -> component == merged ? kept : component);
        }
      }
    }
    componentsByStartMicros.put(nowMicros, componentBySite);
  }

  void recordHeal(long nowMicros) {
    componentsByStartMicros.put(
        nowMicros, sites.stream().collect(Collectors.toMap(site -> site, _ -> 0)));
  }

  /** A {@link LatencyWindow.Filter} for servers between which some path existed throughout. */
  boolean hasStayedConnected(String sender, String receiver, long sendMicros, long deliveryMicros) {
    String senderSite = topology.getSite(sender);
    String receiverSite = topology.getSite(receiver);
    long startMicros = componentsByStartMicros.floorKey(sendMicros - CONNECTED_BEFORE_SEND_MICROS);
    long endMicros = Math.min(deliveryMicros, sendMicros + CONNECTED_AFTER_SEND_MICROS);
    return componentsByStartMicros.subMap(startMicros, true, endMicros, true).values().stream()
        .allMatch(components -> components.get(senderSite).equals(components.get(receiverSite)));
  }
}

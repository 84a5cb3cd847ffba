package io.meridel.testing.process;

import io.meridel.cli.dev.Topology;
import io.meridel.cli.dev.proxy.NetworkFaults;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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
  private final NavigableMap<Long, Epoch> epochByStartMicros = new ConcurrentSkipListMap<>();

  /** The network between two changes. */
  private record Epoch(Map<String, Integer> componentBySite, Set<Set<String>> cutLinks) {}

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
    Set<Set<String>> cutLinks = new HashSet<>();
    network.healAll();
    for (int first = 0; first < sites.size(); first++) {
      for (int second = 0; second < first; second++) {
        if (groups[first] != groups[second] || random.nextDouble() < SINGLE_CUT_PROBABILITY) {
          network.cut(sites.get(first), sites.get(second));
          cutLinks.add(Set.of(sites.get(first), sites.get(second)));
        } else {
          int merged = componentBySite.get(sites.get(first));
          int kept = componentBySite.get(sites.get(second));
          componentBySite.replaceAll((_, component) -> component == merged ? kept : component);
        }
      }
    }
    epochByStartMicros.put(nowMicros, new Epoch(componentBySite, cutLinks));
  }

  void recordHeal(long nowMicros) {
    Map<String, Integer> componentBySite =
        sites.stream().collect(Collectors.toMap(site -> site, _ -> 0));
    epochByStartMicros.put(nowMicros, new Epoch(componentBySite, Set.of()));
  }

  /** A {@link LatencyWindow.Filter} for servers between which some path existed throughout. */
  boolean hasStayedConnected(String sender, String receiver, long sendMicros, long deliveryMicros) {
    String senderSite = topology.getSite(sender);
    String receiverSite = topology.getSite(receiver);
    return findEpochs(sendMicros, deliveryMicros)
        .map(Epoch::componentBySite)
        .allMatch(components -> components.get(senderSite).equals(components.get(receiverSite)));
  }

  /** Narrows {@link #hasStayedConnected} to servers whose traffic needed no other route. */
  boolean hasStayedLinked(String sender, String receiver, long sendMicros, long deliveryMicros) {
    Set<String> link = Set.copyOf(List.of(topology.getSite(sender), topology.getSite(receiver)));
    return findEpochs(sendMicros, deliveryMicros)
        .noneMatch(epoch -> epoch.cutLinks().contains(link));
  }

  private Stream<Epoch> findEpochs(long sendMicros, long deliveryMicros) {
    long startMicros = epochByStartMicros.floorKey(sendMicros - CONNECTED_BEFORE_SEND_MICROS);
    long endMicros = Math.min(deliveryMicros, sendMicros + CONNECTED_AFTER_SEND_MICROS);
    return epochByStartMicros.subMap(startMicros, true, endMicros, true).values().stream();
  }
}

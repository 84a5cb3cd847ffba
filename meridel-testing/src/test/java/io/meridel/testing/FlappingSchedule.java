package io.meridel.testing;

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
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Draws random cuts between sites, and remembers which sites were connected at what time. */
public final class FlappingSchedule {
  /** Servers count as having stayed connected once a view and its backlog have had this long. */
  private static final long CONNECTED_BEFORE_SEND_MICROS = 5_000_000;

  private static final long CONNECTED_AFTER_SEND_MICROS = 1_000_000;
  private static final double SPLIT_PROBABILITY = 0.2;
  private static final double SINGLE_CUT_PROBABILITY = 0.1;

  private final List<String> sites;
  private final RandomGenerator random;
  private final NavigableMap<Long, Epoch> epochByStartMicros = new ConcurrentSkipListMap<>();

  /**
   * The network between two changes. {@code overlapComponents} are those of the links that were up
   * before the change too.
   */
  private record Epoch(
      Set<Set<String>> cutLinks,
      Map<String, Integer> components,
      Map<String, Integer> overlapComponents) {}

  public FlappingSchedule(List<String> sites, long seed) {
    this.sites = sites;
    random = new SplittableRandom(seed);
    recordHeal(Long.MIN_VALUE);
  }

  public Duration drawInterval() {
    return Duration.ofMillis(random.nextInt(1_000, 5_001));
  }

  /**
   * Draws the cuts that replace all earlier ones: some sites split off into up to three groups, and
   * single links break.
   */
  public void drawCuts(BiConsumer<String, String> cutAction, long nowMicros) {
    int[] groups = new int[sites.size()];
    Arrays.setAll(groups, _ -> random.nextDouble() < SPLIT_PROBABILITY ? random.nextInt(1, 4) : 0);
    Set<Set<String>> cutLinks = new HashSet<>();
    for (int first = 0; first < sites.size(); first++) {
      for (int second = 0; second < first; second++) {
        if (groups[first] != groups[second] || random.nextDouble() < SINGLE_CUT_PROBABILITY) {
          cutAction.accept(sites.get(first), sites.get(second));
          cutLinks.add(Set.of(sites.get(first), sites.get(second)));
        }
      }
    }
    recordEpoch(cutLinks, nowMicros);
  }

  public void recordHeal(long nowMicros) {
    // Another class of set would deoptimize every subscriber's filter, and delay their callbacks.
    recordEpoch(new HashSet<>(), nowMicros);
  }

  /** Returns whether some path joined the two sites at every moment. */
  public boolean hasStayedConnected(
      String senderSite, String receiverSite, long sendMicros, long deliveryMicros) {
    return matchesAllEpochs(
        sendMicros,
        deliveryMicros,
        true,
        epoch -> epoch.components().get(senderSite).equals(epoch.components().get(receiverSite)));
  }

  /**
   * Narrows {@link #hasStayedConnected} to sites whose next path was up before their last one
   * broke.
   */
  public boolean hasOverlappingPaths(
      String senderSite, String receiverSite, long sendMicros, long deliveryMicros) {
    return matchesAllEpochs(
            sendMicros,
            deliveryMicros,
            false,
            epoch ->
                epoch
                    .overlapComponents()
                    .get(senderSite)
                    .equals(epoch.overlapComponents().get(receiverSite)))
        && hasStayedConnected(senderSite, receiverSite, sendMicros, deliveryMicros);
  }

  /** Narrows {@link #hasStayedConnected} to sites whose traffic needed no other route. */
  public boolean hasStayedLinked(
      String senderSite, String receiverSite, long sendMicros, long deliveryMicros) {
    if (senderSite.equals(receiverSite)) {
      return true;
    }
    Set<String> link = Set.of(senderSite, receiverSite);
    return matchesAllEpochs(
        sendMicros, deliveryMicros, true, epoch -> !epoch.cutLinks().contains(link));
  }

  private void recordEpoch(Set<Set<String>> cutLinks, long nowMicros) {
    Set<Set<String>> recentCuts = new HashSet<>(cutLinks);
    if (!epochByStartMicros.isEmpty()) {
      recentCuts.addAll(epochByStartMicros.lastEntry().getValue().cutLinks());
    }
    epochByStartMicros.put(
        nowMicros, new Epoch(cutLinks, findComponents(cutLinks), findComponents(recentCuts)));
  }

  private Map<String, Integer> findComponents(Set<Set<String>> cutLinks) {
    Map<String, Integer> componentBySite = new HashMap<>();
    sites.forEach(site -> componentBySite.put(site, componentBySite.size()));
    for (int first = 0; first < sites.size(); first++) {
      for (int second = 0; second < first; second++) {
        if (!cutLinks.contains(Set.of(sites.get(first), sites.get(second)))) {
          int merged = componentBySite.get(sites.get(first));
          int kept = componentBySite.get(sites.get(second));
          componentBySite.replaceAll((_, component) -> component == merged ? kept : component);
        }
      }
    }
    return componentBySite;
  }

  private boolean matchesAllEpochs(
      long sendMicros, long deliveryMicros, boolean includesFirst, Predicate<Epoch> condition) {
    long startMicros = epochByStartMicros.floorKey(sendMicros - CONNECTED_BEFORE_SEND_MICROS);
    long endMicros = Math.min(deliveryMicros, sendMicros + CONNECTED_AFTER_SEND_MICROS);
    for (Epoch epoch :
        epochByStartMicros.subMap(startMicros, includesFirst, endMicros, true).values()) {
      if (!condition.test(epoch)) {
        return false;
      }
    }
    return true;
  }
}

package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.peer.Lane;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Site 1 was alone for longer than its logs hold, and each host's sending rate is limited. */
class SiteTreeScenarioTest {
  private static final int PAYLOAD_BYTES = 4000;
  private static final int BACKLOG_BYTES = 12_000_000;
  private static final long HOST_BYTES_PER_SECOND = 8_000_000;

  /** The time in which a host sends the backlog once. */
  private static final long COPY_MICROS = BACKLOG_BYTES * SECOND / HOST_BYTES_PER_SECOND;

  /** Finding the healed links, and opening the windows on each level of the tree. */
  private static final long START_MICROS = 2 * SECOND;

  @Test
  @Tag("long")
  void noServerSendsMuchMoreThanTwoCopiesToThirteenSites() {
    Merge merge = new Merge(Collections.nCopies(13, 1));

    assertThat(merge.measureMicros(merge.receivers)).isLessThan(START_MICROS + 5 * COPY_MICROS / 2);

    assertThat(merge.simulation.getServers())
        .map(merge::countSentCopies)
        .allMatch(copyCount -> copyCount < 2.5);
    assertThat(merge.simulation.getServers().stream().mapToDouble(merge::countSentCopies).sum())
        .as("one copy for each site, and two from the custodians to their forwarders")
        .isLessThan(1.1 * (13 + 2));
    merge.scenario.finish();
  }

  @Test
  @Tag("long")
  void childrenOfAFailedSiteAskItsParent() {
    Merge merge = new Merge(Collections.nCopies(7, 1));
    merge.scenario.runFor(START_MICROS);
    SimulatedServer parent =
        Collections.max(merge.receivers, Comparator.comparingDouble(merge::countSentCopies));
    assertThat(merge.countSentCopies(parent)).isBetween(0.1, 1.5);

    parent.losePower();

    assertThat(
            merge.measureMicros(merge.receivers.stream().filter(s -> !s.equals(parent)).toList()))
        .isLessThan(START_MICROS + 3 * COPY_MICROS + SECOND);
    parent.start();
    merge.scenario.finish();
  }

  @Test
  @Tag("long")
  void smallSitesAreLeaves() {
    Merge merge = new Merge(List.of(1, 3, 1, 1, 3, 1));

    merge.measureMicros(merge.receivers);

    assertThat(merge.receivers)
        .filteredOn(server -> merge.simulation.getSite(server.getSiteIndex() + 1).size() == 1)
        .map(merge::countSentCopies)
        .allMatch(copyCount -> copyCount < 0.1);
    merge.scenario.finish();
  }

  /** A heal between site 1 and the other sites. */
  private static final class Merge {
    final Scenario scenario;
    final Simulation simulation;
    final List<SimulatedServer> receivers;
    private final SentMessage lastMessage;
    private final long healedMicros;

    Merge(List<Integer> receivingSiteSizes) {
      List<Integer> siteSizes = new ArrayList<>(receivingSiteSizes);
      siteSizes.addFirst(6);
      Settings settings = new Settings(siteSizes).limitBudget(7 << 20);
      settings.minRoundTripMicros = 20 * MILLISECOND;
      settings.maxRoundTripMicros = 80 * MILLISECOND;
      settings.hostBytesPerSecond = HOST_BYTES_PER_SECOND;
      settings.spaceCheckIntervalMicros = SECOND;
      scenario = new Scenario(settings);
      simulation = scenario.simulation;
      receivers = simulation.getServersExcept(simulation.getSite(1));
      Runnable heal = scenario.isolate(simulation.getSite(1));
      scenario.runFor(SECOND);
      SimulatedClient client =
          scenario.startTraffic(
              scenario.getServer("site1-1"),
              50,
              BACKLOG_BYTES / PAYLOAD_BYTES / 200,
              PAYLOAD_BYTES);
      scenario.runFor(4 * SECOND);
      scenario.stopTraffic();
      scenario.runFor(SECOND);
      lastMessage = client.getMessages().getLast();
      scenario.network.getStatistics().startMeasurement();
      heal.run();
      healedMicros = simulation.getNowMicros();
    }

    /** Returns the time from the heal until {@code servers} have the backlog. */
    long measureMicros(List<SimulatedServer> servers) {
      scenario.waitForDelivery(lastMessage, servers, 60 * SECOND);
      long mergeMicros = simulation.getNowMicros() - healedMicros;
      System.out.printf(
          Locale.ROOT,
          "site tree: %.2f s; copies sent: %s%n",
          mergeMicros / 1e6,
          simulation.getServers().stream()
              .map(server -> String.format(Locale.ROOT, "%.1f", countSentCopies(server)))
              .toList());
      return mergeMicros;
    }

    double countSentCopies(SimulatedServer server) {
      return (double) scenario.network.getStatistics().getSentBytes(server, Lane.BACKLOG)
          / BACKLOG_BYTES;
    }
  }
}

package io.meridel.protocol.progress;

import static io.meridel.wire.peer.GrantBasis.NO_SUBSCRIBER;
import static io.meridel.wire.peer.GrantBasis.ONE_SUBSCRIBER;
import static io.meridel.wire.peer.GrantBasis.SEVERAL_SUBSCRIBERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.peer.GrantBasis;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class PacingQuantileTest {
  private static final long AVAILABLE = 1000;

  private final PacingQuantile selector = new PacingQuantile();

  @Test
  void siteFollowsTheMedianOfItsServers() {
    addServers(ONE_SUBSCRIBER, LongStream.rangeClosed(1, 23).toArray());
    assertThat(selector.selectSiteLimit()).isEqualTo(12);
  }

  @Test
  void lowerThirdSkipsNoServerOfThreeAndOneOfFour() {
    addServers(NO_SUBSCRIBER, 10, 20, 30);
    assertThat(selector.selectLowerThirdLimit()).isEqualTo(10);
    addServers(NO_SUBSCRIBER, 40);
    assertThat(selector.selectLowerThirdLimit()).isEqualTo(20);
  }

  @Test
  void serversThatDoNotGrantCountAsTheSlowest() {
    addServers(SEVERAL_SUBSCRIBERS, 30, 40, 50);
    selector.addSource(900, AVAILABLE, false, ONE_SUBSCRIBER, 1);
    selector.addSource(900, AVAILABLE, true, GrantBasis.BLOCKED, 1);
    assertThat(selector.selectSiteLimit()).isEqualTo(30);
  }

  @Test
  void siteOfTwoWaitsForBothServers() {
    addServers(SEVERAL_SUBSCRIBERS, 10, 20);
    assertThat(selector.selectSiteLimit()).isEqualTo(10);
  }

  @Test
  void serversWithoutSubscribersDoNotRaiseTheMedian() {
    addServers(NO_SUBSCRIBER, 900, 900, 900, 900, 900);
    addServers(SEVERAL_SUBSCRIBERS, 10, 20, 30);
    assertThat(selector.selectSiteLimit()).isEqualTo(20);
  }

  @Test
  void viewSkipsOnlySitesWithAnEighthOfItsServers() {
    addSite(10, AVAILABLE, 2);
    addSite(20, AVAILABLE, 4);
    addSite(30, AVAILABLE, 23);
    assertThat(selector.selectViewLimit()).isEqualTo(20);
  }

  @Test
  void viewWaitsForTheLinksOfSkippedSite() {
    addSite(10, 15, 2);
    addSite(30, AVAILABLE, 23);
    assertThat(selector.selectViewLimit()).isEqualTo(15);
  }

  private void addServers(GrantBasis basis, long... grants) {
    for (long granted : grants) {
      selector.addSource(granted, AVAILABLE, true, basis, 1);
    }
  }

  private void addSite(long granted, long available, int serverCount) {
    selector.addSource(granted, available, true, SEVERAL_SUBSCRIBERS, serverCount);
  }
}

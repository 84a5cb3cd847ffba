package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.client.MeridelClient;
import io.meridel.client.SubscriptionOptions;
import io.meridel.devcluster.LocalCluster;
import io.meridel.wire.RefusalReason;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The status page of a running cluster, in Chromium with the screen of a phone. */
class StatusPageTest {
  private static final String PANEL_OFFSETS =
      "[...document.querySelectorAll('.tile, section')].map((panel) => panel.offsetTop - document.querySelector('main').offsetTop).join()";
  private static final String CLIPPED_CELL_COUNT =
      "[...document.querySelectorAll('#subscriptions td, dd .badges')].filter((cell) => cell.scrollWidth > cell.clientWidth).length";

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();
  @TempDir Path directory;
  private LocalCluster cluster;
  private MeridelClient client;
  private Browser browser;

  @Test
  void pageFollowsAHealthyClusterThroughItsFaults() throws IOException {
    cluster = harness.start(3, 1);
    client = harness.connectClient(harness.createClientOptions("site1-1"));
    try (Browser opened = new Browser(directory)) {
      browser = opened;
      browser.emulatePhone();
      browser.openPage("http://" + cluster.describeServer("site1-1").http() + "/");
      checkHealthyCluster();
      checkStalledSubscriber();
      checkPaths();
      checkStaleValues();
      checkRemedies();
    }
  }

  private void checkHealthyCluster() {
    waitUntil(
        "the page shows a latency, and no amber or red",
        () -> {
          Operator.publishStored(client, "healthy");
          return browser.getText(".tile.ok").startsWith("Delivery p99")
              && browser.getText(".warning, .error").isEmpty();
        });
    browser.evaluateScript(
        "getSelection().selectAllChildren(document.querySelector('#components code'))");
    String offsets = browser.evaluateScript(PANEL_OFFSETS);
    for (int refreshCount = 0; refreshCount < 3; refreshCount++) {
      String tiles = browser.getText("#tiles");
      Operator.publishStored(client, "refresh");
      waitUntil("the page refreshes", () -> !browser.getText("#tiles").equals(tiles));
      assertThat(browser.evaluateScript(PANEL_OFFSETS)).isEqualTo(offsets);
    }
    assertThat(browser.evaluateScript("getSelection().toString()")).hasSize(16);
    assertThat(browser.evaluateScript("document.documentElement.scrollWidth")).isEqualTo("360");
    assertThat(browser.getText("body")).doesNotContain("undefined", "NaN", "null");
  }

  private void checkStalledSubscriber() {
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    MeridelClient reader = harness.connectClient(harness.createClientOptions("site1-1"));
    reader.subscribe(
        new SubscriptionOptions()
            .addFilter("yard/#")
            .setDurableName("signal-box-of-the-north-yard-7")
            .startAtLatest(),
        _ -> resumed.join());
    try {
      waitUntil(
          "the banner warns of the subscriber",
          () -> {
            client.publish("yard/1", new byte[512 << 10]).join();
            return browser.getText("#summary").contains("lag of a live subscription");
          });
      assertThat(browser.getText("#subscriptions")).contains("signal-box", "yard/#");
      assertThat(browser.evaluateScript(CLIPPED_CELL_COUNT)).isEqualTo("0");
    } finally {
      resumed.complete(true);
    }
    reader.close();
  }

  private void checkPaths() {
    cluster.changeNetwork(network -> network.cut("site1", "site3"));
    browser.waitForText("#sites", "via site2");
    browser.waitForText("#summary", "the only one left");
    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    browser.waitForText("#sites", "none since");
    browser.waitForText("#summary", "1 of 3 servers are in this view");
    browser.waitForText("#summary.error", "Sends are refused: no_second_server");
  }

  private void checkStaleValues() {
    cluster.pauseServers("site1-1");
    waitUntil(
        "the banner shows the age of the values",
        () -> browser.getText("#summary").matches(".* are \\d+ s old.*"));
    cluster.resumeServers("site1-1");
    browser.waitForText("#summary", "no_second_server");
  }

  private void checkRemedies() {
    browser.openPage(browser.evaluateScript("document.querySelector('#summary a').href"));
    browser.waitForText("article.selected", "Start or reconnect a server");
    for (RefusalReason reason : RefusalReason.values()) {
      assertThat(browser.getText("#" + reason.getCode())).isEqualTo(reason.getCode());
    }
  }
}

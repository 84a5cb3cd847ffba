package io.meridel.testing.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.testing.process.ProcessCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An app that has only curl, through a split and the crash of its server. */
class CurlScenarioTest {
  @RegisterExtension final ProcessCluster processes = new ProcessCluster();

  private LocalCluster cluster;

  @Test
  void resendsAndResumesAtOtherServersAndFindsTheConflict() throws IOException {
    cluster = processes.start(2, 2);
    Curl first = createCurl("site1-1");
    Curl north = createCurl("site1-2");
    Curl south = createCurl("site2-1");
    String query = "subject=tracks/%23&views=true";
    try (Curl.Stream console = first.subscribe(query)) {
      JsonNode free = first.publish(createValue("free", "")).at("/0/token");
      assertThat(awaitStable(first, free, 60_000)).isTrue();

      cluster.changeNetwork(faults -> faults.cut("site1", "site2"));
      cluster.waitForView("site1", ProcessCluster.TIMEOUT);
      cluster.waitForView("site2", ProcessCluster.TIMEOUT);
      JsonNode producer = first.post("/v1/producers", "").requireSuccess();
      String numbering =
          ",'producer':%s,'firstToken':%s,'sequence':"
              .formatted(producer.get("producer"), producer.get("token"));
      JsonNode coal = first.publish(createValue("coal", numbering + 1)).get(0);
      JsonNode express = south.publish(createValue("express", "")).at("/0/token");
      assertThat(awaitStable(south, express, 100)).isFalse();
      JsonNode held =
          south
              .publish(
                  "{'subject':'tracks/8','payload':'reply','after':%s}"
                      .formatted(coal.get("token")))
              .get(0);
      assertThat(held.get("held").asBoolean()).isTrue();
      assertThat(
              south
                  .publish("{'subject':'tracks/8','payload':'unrelated'}")
                  .at("/0/held")
                  .asBoolean())
          .isFalse();
      console.waitForPayload("coal");
      cluster.killServers("site1-1");
      console.waitForEnd();

      // The app resends as if it had missed the outcome, with a message that it never transmitted.
      String[] resends = {
        createValue("coal", numbering + "1,'resend':true"),
        "{'subject':'tracks/9','payload':'second'" + numbering + "2,'resend':true}"
      };
      Curl.Response alone = north.post("/v1/messages?timeoutMillis=500", "[" + resends[0] + "]");
      assertThat(alone.status()).isEqualTo(409);
      assertThat(alone.body().at("/0/status").asText()).isEqualTo("unknown");
      JsonNode resent = south.publish(resends);
      assertThat(resent.at("/0/id")).isEqualTo(coal.get("id"));

      try (Curl.Stream resumed =
          south.subscribe(query, "-H", "Last-Event-ID: " + console.getLastEventId())) {
        assertThat(resumed.waitForType("waiting").getText("reason")).isNotEmpty();
        cluster.changeNetwork(NetworkFaults::healAll);
        cluster.waitForView("site1-2,site2", ProcessCluster.TIMEOUT);
        List.of("reply", "second", "unrelated").forEach(resumed::waitForPayload);
        north.publish(resends);
        JsonNode last = north.publish("{'subject':'tracks/9','payload':'last'}").at("/0/token");
        resumed.waitForPayload("last");

        List<String> payloads = new ArrayList<>(console.getPayloads());
        payloads.addAll(resumed.getPayloads());
        assertThat(payloads)
            .containsExactlyInAnyOrder(
                "free", "coal", "express", "unrelated", "reply", "second", "last")
            .containsSubsequence("free", "coal", "second", "last")
            .containsSubsequence("coal", "reply")
            .containsSubsequence("express", "unrelated");
        assertThat(console.getEvents())
            .filteredOn(event -> event.getText("kind").equals("regular"))
            .extracting(event -> event.data().get("members").size())
            .containsSubsequence(4, 2);
        resolveConflict(north, south, last);
      }
    }
  }

  private static void resolveConflict(Curl north, Curl south, JsonNode after) {
    JsonNode state =
        south.get("/v1/retained?subject=tracks/+&after=" + after.asText()).requireSuccess();
    JsonNode values = state.get("messages");
    assertThat(values.findValuesAsText("payload")).containsExactlyInAnyOrder("coal", "express");
    assertThat(south.compareTokens(values.at("/0/token"), values.at("/1/token")))
        .isEqualTo("CONCURRENT");

    JsonNode decision =
        north.publish(createValue("decided", ",'after':" + state.get("cursor"))).at("/0/token");
    assertThat(south.compareTokens(values.at("/0/token"), decision)).isEqualTo("BEFORE");
    assertThat(
            south.get("/v1/retained?after=" + decision.asText()).body().findValuesAsText("payload"))
        .containsExactly("decided");
  }

  private static boolean awaitStable(Curl server, JsonNode token, int timeoutMillis) {
    return server
        .post("/v1/tokens/await-stable?timeoutMillis=" + timeoutMillis, "{'token':" + token + "}")
        .requireSuccess()
        .get("stable")
        .asBoolean();
  }

  private static String createValue(String payload, String furtherFields) {
    return "{'subject':'tracks/7','retain':true,'payload':'" + payload + "'" + furtherFields + "}";
  }

  private Curl createCurl(String server) {
    return new Curl("http://" + cluster.describeServer(server).http());
  }
}

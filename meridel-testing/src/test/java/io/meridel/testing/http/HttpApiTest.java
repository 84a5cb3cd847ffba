package io.meridel.testing.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.TemporaryCluster;
import io.meridel.server.config.Address;
import io.meridel.testing.process.ProcessCluster;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.Token;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two servers without security. Each test has its own subjects. */
class HttpApiTest {
  private static final String ALLOWED_ORIGIN = "https://console.example";
  private static final String FOREIGN_TOKEN = new Token(7, Frontier.EMPTY).toString();

  private static TemporaryCluster temporaryCluster;
  private static Address address;
  private static Curl server;
  private static Curl peer;

  @BeforeAll
  static void startCluster() throws IOException {
    temporaryCluster =
        TemporaryCluster.start(
            ClusterSpec.create(1, 2)
                .withSettings(Map.of("allowedOrigins", ALLOWED_ORIGIN))
                .addJvmOptions(List.of("-XX:TieredStopAtLevel=1")));
    LocalCluster cluster = temporaryCluster.getCluster();
    cluster.waitForView("site1", ProcessCluster.TIMEOUT);
    address = Address.parse(cluster.describeServer("site1-1").http());
    server = new Curl("http://" + address);
    peer = new Curl("http://" + cluster.describeServer("site1-2").http());
  }

  @AfterAll
  static void stopCluster() {
    temporaryCluster.close();
  }

  @Test
  void deliversContentUnchangedAndResumesAfterAnyEvent() {
    String text = "Köln\\n\\nid: forged\\r\\ndata: {}";
    JsonNode outcomes =
        server.publish(
            "{'subject':'content/ü','payload':'" + text + "','headers':{'k':'v'}}",
            "{'subject':'content/b','payloadBase64':'/wA='}",
            "{'subject':'content/c','payload':{'km': 1.10}}");
    try (Curl.Stream stream = server.subscribe("subject=content/+")) {
      stream.waitForPayload("{\"km\": 1.10}");
      List<Curl.Event> events =
          stream.getEvents().stream().filter(event -> event.hasType("message")).toList();
      assertThat(events).allMatch(event -> event.id().equals(event.getText("cursor")));
      assertThat(events.stream().map(event -> event.getText("token")))
          .containsExactlyElementsOf(outcomes.findValuesAsText("token"));
      assertThat(events.get(0).getText("payload")).isEqualTo("Köln\n\nid: forged\r\ndata: {}");
      assertThat(events.get(0).data().at("/headers/k").asText()).isEqualTo("v");
      assertThat(events.get(1).getText("payloadBase64")).isEqualTo("/wA=");

      try (Curl.Stream resumed =
          peer.subscribe(
              "subject=content/%23&from=latest", "-H", "Last-Event-ID: " + events.get(1).id())) {
        resumed.waitForType("message");
        assertThat(resumed.getPayloads()).containsExactly("{\"km\": 1.10}");
      }
    }
  }

  @Test
  void startsAtTheStateAndContinuesLive() {
    server.publish(
        "{'subject':'state/z','payload':'1','retain':true}",
        "{'subject':'state/a','payload':'2','retain':true}",
        "{'subject':'state/deleted','payload':'3','retain':true}",
        "{'subject':'state/deleted','payload':'','retain':true}");
    try (Curl.Stream stream = peer.subscribe("subject=state/%23&from=state")) {
      stream.waitForType("state");
      server.publish("{'subject':'state/a','payload':'live'}");
      stream.waitForPayload("live");
      assertThat(stream.getPayloads()).containsExactly("1", "2", "live");
      assertThat(stream.getEvents().subList(0, 3))
          .extracting(event -> event.id() != null)
          .containsExactly(false, false, true);
    }
  }

  @Test
  void startsAtATime() throws InterruptedException {
    server.publish("{'subject':'timed','payload':'before'}");
    Thread.sleep(5);
    String time =
        OffsetDateTime.now(ZoneOffset.ofHours(1)).truncatedTo(ChronoUnit.MILLIS).toString();
    Thread.sleep(100);
    server.publish("{'subject':'timed','payload':'after'}");
    try (Curl.Stream stream = server.subscribe("subject=timed&from=" + time)) {
      stream.waitForPayload("after");
      assertThat(stream.getPayloads()).containsExactly("after");
      assertThat(stream.getEvents().getFirst().id()).as("id of the opening event").isNull();
    }
  }

  @Test
  void aNumberNamesOneMessage() {
    JsonNode producer = server.post("/v1/producers", "").requireSuccess();
    JsonNode original = server.publish(createNumbered(producer, 1, "one", false));
    expectFailure(
        server, createNumbered(producer, 1, "reused", false), "refused", "sequence_conflict");
    expectFailure(server, createNumbered(producer, 3, "skips", false), "refused", "sequence_gap");
    expectFailure(
        peer, createNumbered(producer, 2, "elsewhere", false), "refused", "sequence_conflict");
    expectFailure(peer, createNumbered(producer, 9, "skips", true), "unknown", "sequence_gap");
    expectFailure(
        peer,
        createNumbered(producer, 1, "forged", true)
            .replace(producer.get("producer").asText(), "0".repeat(40)),
        "unknown",
        "sequence_conflict");
    assertThat(peer.publish(createNumbered(producer, 1, "one", true)).at("/0/token"))
        .isEqualTo(original.at("/0/token"));

    Curl.Response partial =
        server.post(
            "/v1/messages",
            "[%s,%s,%s,{'subject':'numbered','payload':'successor'}]"
                .formatted(
                    createNumbered(producer, 1, "one", true),
                    createNumbered(producer, 2, "two", false),
                    createNumbered(producer, 2, "reused", false)));
    assertThat(partial.body().findValuesAsText("status"))
        .containsExactly("stored", "stored", "refused", "refused");
    server.publish("{'subject':'numbered','payload':'last'}");
    try (Curl.Stream stream = peer.subscribe("subject=numbered")) {
      stream.waitForPayload("last");
      assertThat(stream.getPayloads()).containsExactly("one", "two", "last");
    }
  }

  @Test
  void aResendReplacesOnlyWhatItsFirstTokenCovers() {
    JsonNode producer = server.post("/v1/producers", "").requireSuccess();
    JsonNode later = server.publish("{'subject':'late','payload':'later','retain':true}");
    server.publish(
        createNumbered(producer, 1, "earlier", true).replace("'numbered'", "'late','retain':true"));
    assertThat(
            peer.get("/v1/retained?subject=late&after=" + later.at("/0/token").asText())
                .body()
                .findValuesAsText("payload"))
        .containsExactly("later", "earlier");
  }

  @Test
  void separateRequestsShareTheServersProducers() {
    assertThat(
            IntStream.range(0, 20)
                .mapToObj(_ -> peer.publish("{'subject':'shared','payload':''}").at("/0/id"))
                .map(id -> id.asText().replaceAll(":.*", ""))
                .distinct())
        .hasSizeLessThan(10);
  }

  @Test
  void joinsTokensAndServesItsDescription() {
    JsonNode first = server.publish("{'subject':'join','payload':''}").at("/0/token");
    JsonNode second = server.publish("{'subject':'join','payload':''}").at("/0/token");
    JsonNode joined =
        peer.post("/v1/tokens/join", "{'tokens':[%s,%s]}".formatted(second, first))
            .requireSuccess();
    assertThat(peer.compareTokens(joined.get("token"), second)).isEqualTo("EQUAL");
    assertThat(peer.compareTokens(server.get("/v1/tokens/current").body().get("token"), first))
        .isEqualTo("AFTER");
    assertThat(server.get("/v1/openapi.json").body()).isEqualTo(ApiContract.DESCRIPTION);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      {'subject':'bad' | 400 | invalid_input | invalid JSON
      7 | 400 | invalid_input | index 1: expected a JSON object
      {'subject':'bad'} | 400 | invalid_input | "payload" is missing
      {'subject':'bad','payload':'','afer':''} | 400 | invalid_input | unknown field "afer"
      {'subject':'bad/#','payload':''} | 400 | invalid_message | subject
      {'subject':'bad','payload':'','after':'m1AAAAAAAA'} | 400 | invalid_token | checksum
      {'subject':'bad','payload':'','after':'FOREIGN'} | 400 | wrong_cluster | another cluster
      {'subject':'bad','payload':'','resend':true} | 400 | invalid_input | producer, sequence and firstToken
      {'subject':'bad','payload':'','sequence':0} | 400 | invalid_input | integer in 1..
      {'subject':'bad','payload':'','sequence':1e99} | 400 | invalid_input | integer in 1..
      {'subject':'bad','payload':'OVERSIZED'} | 413 | too_large | payload of 1048577 bytes
      {'subject':'bad','payload':''}][ | 400 | invalid_input | end of the body
      """)
  void anInvalidMessageFailsItsWholeRequest(
      String message, int status, String reason, String detail) {
    String body =
        "[{'subject':'bad','payload':'valid','retain':true},"
            + message
                .replace("FOREIGN", FOREIGN_TOKEN)
                .replace("OVERSIZED", "x".repeat((1 << 20) + 1))
            + "]";
    server.post("/v1/messages", body).expectError(status, reason, detail);
    assertThat(server.get("/v1/retained?subject=bad").body().get("messages")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      /v1/mesages | 404 | not_found | /v1/messages
      /v1/producers | 405 | invalid_request | POST
      /v1/messages?subjects=a | 400 | invalid_request | unknown parameter "subjects"
      /v1/messages?subject=a/#&from=latest | 400 | invalid_request | %23
      /v1/messages?subject=a%23 | 400 | invalid_request | #
      /v1/messages?subject=%zz | 400 | invalid_request | malformed query
      /v1/messages?views=yes | 400 | invalid_request | true or false
      /v1/messages?from=newest | 400 | invalid_token | earliest, latest
      /v1/messages?from=2027-01-10T08:00:00 | 400 | invalid_request | with an offset
      /v1/messages?from=FOREIGN | 400 | wrong_cluster | another cluster
      /v1/retained?timeoutMillis=0 | 400 | invalid_request | 1..300000
      /v1/messages?from=OVERSIZED | 413 | too_large | 16384
      """)
  void namesTheCauseOfAnInvalidUrl(String path, int status, String reason, String detail) {
    server
        .get(path.replace("FOREIGN", FOREIGN_TOKEN).replace("OVERSIZED", "x".repeat(20_000)))
        .expectError(status, reason, detail);
  }

  @Test
  void refusesOtherBodiesAndOversizedOnes() throws IOException {
    server.post("/v1/messages", "").expectError(400, "invalid_input", "JSON array");
    server.post("/v1/tokens/compare", "{}").expectError(400, "invalid_input", "[first, second]");
    server
        .post("/v1/tokens/await-stable", "{'token':'" + FOREIGN_TOKEN + "'}")
        .expectError(400, "wrong_cluster", "another cluster");
    server
        .post(
            "/v1/messages", Collections.nCopies(10_001, "{'subject':'a','payload':''}").toString())
        .expectError(413, "too_large", "10000 messages");
    server
        .post("/v1/messages", " ".repeat(7 << 20), "-H", "Transfer-Encoding: chunked")
        .expectError(413, "too_large", "the body exceeds");
    assertThat(exchangeRaw("POST /v1/messages HTTP/1.1\r\nContent-Length: 9000000000\r\n\r\n"))
        .contains("413", "the body exceeds");
    assertThat(
            exchangeRaw("POST /v1/messages HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n"))
        .contains("400", "malformed HTTP request");
  }

  @Test
  void answersOnlyTheFirstOfPipelinedRequests() throws IOException {
    String body = "[{\"subject\":\"pipelined\",\"payload\":\"\"}]";
    String request =
        "POST /v1/messages HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
    assertThat(exchangeRaw(request + request))
        .containsOnlyOnce("\"stored\"")
        .contains("connection: close");
  }

  @Test
  void refusesPagesThatTheClusterFileDoesNotList() {
    String body = "[{'subject':'page','payload':'x','retain':true}]";
    for (String origin : List.of("https://other.example", "http://localhost:8000", "null")) {
      Curl.Response response = server.post("/v1/messages", body, "-H", "Origin: " + origin);
      response.expectError(403, "not_authorized", "allowedOrigins");
      assertThat(response.getHeader("access-control-allow-origin")).isEmpty();
    }
    server
        .get("/v1/retained", "-H", "Host: rebound.example:" + address.port())
        .expectError(403, "not_authorized", "Host");
    assertThat(server.get("/v1/retained?subject=page").body().get("messages")).isEmpty();

    String origin = "Origin: " + ALLOWED_ORIGIN;
    assertThat(
            server
                .get("/v1/messages", "-X", "OPTIONS", "-H", origin)
                .getHeader("access-control-allow-headers"))
        .contains("Authorization", "Last-Event-ID");
    for (String anyBody : List.of(body, "invalid")) {
      assertThat(
              server
                  .post("/v1/messages", anyBody, "-H", origin)
                  .getHeader("access-control-allow-origin"))
          .isEqualTo(ALLOWED_ORIGIN);
    }
  }

  /** The messages exceed the subscriber's queue and the buffers of its socket. */
  @Test
  void aStreamThatIsNotReadDelaysNoOtherAndLosesNothing() throws IOException {
    int count = 120;
    try (Socket stalled = openSocket("GET /v1/messages?subject=bulk HTTP/1.0\r\n\r\n");
        Curl.Stream reader = server.subscribe("subject=bulk")) {
      for (int first = 0; first < count; first += 20) {
        server.publish(
            IntStream.range(first, first + 20)
                .mapToObj(
                    index -> "{'subject':'bulk','payload':'" + index + " ".repeat(200_000) + "'}")
                .toArray(String[]::new));
      }
      server.publish("{'subject':'bulk','payload':'end'}");
      reader.waitForPayload("end");

      List<String> payloads = new ArrayList<>();
      new BufferedReader(new InputStreamReader(stalled.getInputStream(), StandardCharsets.UTF_8))
          .lines()
          .filter(line -> line.startsWith("data: {\"type\":\"message\""))
          .map(line -> ApiContract.parseJson(line.substring("data: ".length())).get("payload"))
          .limit(count + 1)
          .forEach(payload -> payloads.add(payload.asText()));
      assertThat(payloads.equals(reader.getPayloads())).isTrue();
      assertThat(payloads.stream().limit(count).map(payload -> Integer.parseInt(payload.strip())))
          .containsExactlyElementsOf(IntStream.range(0, count).boxed().toList());
    }
  }

  private static void expectFailure(Curl target, String message, String status, String reason) {
    Curl.Response response = target.post("/v1/messages", "[" + message + "]");
    assertThat(response.status()).isEqualTo(409);
    assertThat(response.body().at("/0/status").asText()).isEqualTo(status);
    assertThat(response.body().at("/0/reason").asText()).isEqualTo(reason);
  }

  private static String createNumbered(
      JsonNode producer, int sequence, String payload, boolean resend) {
    return "{'subject':'numbered','payload':'%s','producer':%s,'sequence':%d,'firstToken':[%s],'resend':%b}"
        .formatted(payload, producer.get("producer"), sequence, producer.get("token"), resend);
  }

  /** Returns all that the server sends before it closes the connection. */
  private static String exchangeRaw(String request) throws IOException {
    try (Socket socket = openSocket(request)) {
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private static Socket openSocket(String request) throws IOException {
    Socket socket = new Socket();
    socket.setSoTimeout((int) ProcessCluster.TIMEOUT.toMillis());
    socket.connect(address.resolve());
    socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
    return socket;
  }
}

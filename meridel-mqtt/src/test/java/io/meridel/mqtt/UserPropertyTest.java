package io.meridel.mqtt;

import static io.meridel.mqtt.RawMqttClient.createConnect;
import static io.meridel.mqtt.RawMqttClient.createEnabledConnect;
import static io.meridel.mqtt.RawMqttClient.createProperties;
import static io.meridel.mqtt.RawMqttClient.createPublish;
import static io.meridel.mqtt.RawMqttClient.createSubscribe;
import static io.meridel.mqtt.RawMqttClient.getUserProperties;
import static io.netty.handler.codec.mqtt.MqttMessageType.PUBACK;
import static io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect.IMPLEMENTATION_SPECIFIC_ERROR;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.server.session.FakeNode;
import io.meridel.server.session.SessionFixture;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.Token;
import io.netty.handler.codec.mqtt.MqttConnAckVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttProperties;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which user properties have a meaning. In the parameters, TOKEN stands for a valid token. */
class UserPropertyTest {
  private static final String TOKEN =
      new Token(SessionFixture.CLUSTER_ID, Frontier.of(99, 5)).toString();

  @RegisterExtension final MqttFixture server = new MqttFixture();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ownPropertiesOfAnAppAreHeaders(boolean enabled) throws IOException {
    RawMqttClient subscriber = connect(createConnect("subscriber"));
    subscriber.subscribe("#", 0);
    RawMqttClient client =
        connect(
            enabled
                ? createEnabledConnect("a")
                : createConnect("a", "sequence", "4", "after", "lunch"));
    List<String> texts =
        new ArrayList<>(
            List.of(
                "after=lunch,first-token=x,from=north",
                "id=1,token=2,cursor=3,lost=4",
                "producer=acme,sequence=1",
                "producer=acme,sequence=1",
                "producer=acme,sequence=900",
                "producer=acme,sequence=x"));
    if (enabled) {
      texts.add("after=TOKEN,first-token=TOKEN");
    }
    for (String text : texts) {
      client.send(createPublish("a", 1, 1, false, parseProperties(text)));
      client.receiveReply(PUBACK, 1);
      assertThat(getUserProperties(subscriber.receivePublish("a").variableHeader().properties()))
          .isEqualTo(getUserProperties(createProperties(parseProperties(text))));
    }
    assertThat(listRuns()).extracting(FakeNode.StoredRun::run).doesNotHaveDuplicates();
    assertThat(listRuns()).allMatch(run -> run.token().get(99) == 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"producer=desk", "from=earliest", "after=", "after=TOKEN"})
  void connectOfAProgramForRelease030NamesTheUpgrade(String text) throws IOException {
    MqttConnAckVariableHeader ack =
        new RawMqttClient(server).connect(createConnect("a", parseProperties(text)));
    assertThat(ack.connectReturnCode().byteValue())
        .isEqualTo(IMPLEMENTATION_SPECIFIC_ERROR.byteValue());
    assertThat((String) ack.properties().getProperty(MqttProperties.REASON_STRING).value())
        .contains("0.4.0", "meridel-enable");
  }

  @ParameterizedTest
  @ValueSource(strings = {"from=earliest", "after=TOKEN", "progress=$meridel/cursor"})
  void subscribeOfAProgramForRelease030NamesTheUpgrade(String text) throws IOException {
    RawMqttClient client = connect(createConnect("a"));
    client.send(createSubscribe("a", 1, parseProperties(text)));
    client.expectDisconnect(IMPLEMENTATION_SPECIFIC_ERROR, "0.4.0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"after=TOKEN", "first-token=TOKEN", "producer=desk,sequence=1,after="})
  void publishOfAProgramForRelease030NamesTheUpgradeAlsoInAResend(String text) throws IOException {
    for (boolean duplicate : List.of(false, true)) {
      RawMqttClient client = connect(createConnect("a"));
      client.send(createPublish("a", 1, 1, duplicate, parseProperties(text)));
      client.expectDisconnect(IMPLEMENTATION_SPECIFIC_ERROR, "0.4.0");
    }
    assertThat(listRuns()).isEmpty();
  }

  /** A stock client resends the rejected packet first in its next connection. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "false; meridel-after=TOKEN; meridel-enable",
        "true; meridel-after=x; meridel-after",
        "true; meridel-afer=TOKEN; meridel-afer",
        "true; meridel-from=earliest; PUBLISH",
        "true; meridel-sequence=1; meridel-first-token",
        "true; meridel-resend=true; meridel-first-token",
        "true; meridel-resend=yes; true or false",
        "true; meridel-producer=a,meridel-sequence=1,meridel-first-token=; meridel-first-token",
        "true; meridel-producer=a,meridel-sequence=1,meridel-first-token=x; meridel-first-token",
        "true; meridel-producer=a,meridel-sequence=0,meridel-first-token=TOKEN; positive"
      })
  void invalidPropertyIsRejectedAndSoIsItsResend(boolean enabled, String text, String reason)
      throws IOException {
    for (boolean duplicate : List.of(false, true)) {
      RawMqttClient client = connect(enabled ? createEnabledConnect("a") : createConnect("a"));
      client.send(
          createPublish("a", 1, 1, duplicate, parseProperties(text)),
          createPublish("a", 0, 0, false));
      client.expectDisconnect(IMPLEMENTATION_SPECIFIC_ERROR, reason);
    }
    assertThat(listRuns()).isEmpty();
  }

  @Test
  void malformedTokenOfASubscribeIsRejected() throws IOException {
    RawMqttClient client = connect(createEnabledConnect("a"));
    client.send(createSubscribe("b", 0, "meridel-after", TOKEN + "\n"));
    client.expectDisconnect(IMPLEMENTATION_SPECIFIC_ERROR, "meridel-after");
  }

  private static String[] parseProperties(String text) {
    return text.replace("TOKEN", TOKEN).split("[,=]", -1);
  }

  private RawMqttClient connect(MqttMessageBuilders.ConnectBuilder connect) throws IOException {
    RawMqttClient client = new RawMqttClient(server);
    client.connect(connect);
    return client;
  }

  private List<FakeNode.StoredRun> listRuns() {
    return server.queryNode(node -> List.copyOf(node.runs));
  }
}

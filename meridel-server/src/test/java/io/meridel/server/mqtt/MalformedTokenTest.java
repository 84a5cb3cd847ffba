package io.meridel.server.mqtt;

import static io.meridel.server.mqtt.RawMqttClient.createConnect;
import static io.meridel.server.mqtt.RawMqttClient.createPublish;
import static io.meridel.server.mqtt.RawMqttClient.createSubscribe;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.server.session.SessionFixture;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.Token;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A malformed token is no header for a client that asks for the properties after CONNECT. */
class MalformedTokenTest {
  @RegisterExtension final SessionFixture server = new SessionFixture();
  private RawMqttClient client;

  @BeforeEach
  void connectWithoutRequest() throws IOException {
    client = new RawMqttClient(server);
    client.connect(createConnect("a"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"after", "first-token"})
  void requestInTheSamePacketRejectsIt(String key) throws IOException {
    client.send(createPublish("a", 1, 1, false, "after", "", key, "x"));
    client.expectDisconnect(Disconnect.IMPLEMENTATION_SPECIFIC_ERROR, key);
  }

  @ParameterizedTest
  @ValueSource(strings = {"after", "first-token"})
  void requestInAnEarlierPublishRejectsIt(String key) throws IOException {
    client.send(createPublish("a", 1, 1, false, "after", ""));
    client.receiveReply(MqttMessageType.PUBACK, 1);
    client.send(createPublish("a", 1, 2, false, key, "x"));
    client.expectDisconnect(Disconnect.IMPLEMENTATION_SPECIFIC_ERROR, key);
  }

  @Test
  void requestInASubscribeRejectsIt() throws IOException {
    client.subscribe("b", 0, "after", "");
    client.send(createPublish("a", 1, 1, false, "after", "x"));
    client.expectDisconnect(Disconnect.IMPLEMENTATION_SPECIFIC_ERROR, "after");
  }

  @Test
  void subscribeWithARequestAndAMalformedTokenIsRejected() throws IOException {
    client.send(createSubscribe("b", 0, "after", "", "after", "x"));
    client.expectDisconnect(Disconnect.IMPLEMENTATION_SPECIFIC_ERROR, "after");
  }

  /** A stock client resends the rejected packet first in its next connection. */
  @ParameterizedTest
  @ValueSource(strings = {"after", "first-token"})
  void resendWithWhitespaceAroundItsTokenIsNotStored(String key) throws IOException {
    String token = new Token(SessionFixture.CLUSTER_ID, Frontier.of(99, 5)) + "\n";
    client.send(createPublish("a", 1, 1, true, key, token), createPublish("a", 0, 0, false));
    client.expectDisconnect(Disconnect.IMPLEMENTATION_SPECIFIC_ERROR, key);
    assertThat(server.<Integer>queryNode(node -> node.runs.size())).isZero();
  }
}

package io.meridel.mqtt;

import io.meridel.server.session.SessionFixture;
import io.netty.channel.Channel;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.junit.jupiter.api.extension.ExtensionContext;

/** A {@link SessionFixture} with an MQTT listener. */
final class MqttFixture extends SessionFixture {
  private MqttServer mqtt;
  private Channel listener;

  @Override
  public void beforeEach(ExtensionContext context) throws IOException {
    super.beforeEach(context);
    mqtt = new MqttServer(getServices());
    listener = listen(channel -> mqtt.initializeChannel(channel, OriginPolicy.ANY));
  }

  @Override
  protected void awaitAdapterResources() {
    waitUntil("no MQTT bytes are charged", () -> mqtt.getUnsentBytes() == 0);
  }

  Socket connectMqtt() throws IOException {
    return connect(listener);
  }

  String getMqttUri() {
    return "tcp://" + NetUtil.toSocketAddressString((InetSocketAddress) listener.localAddress());
  }

  long getUnsentMqttBytes() {
    return mqtt.getUnsentBytes();
  }
}

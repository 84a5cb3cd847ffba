package io.meridel.mqtt;

import io.meridel.core.node.Node;
import io.meridel.server.ClientAdapter;
import io.meridel.server.config.Address;
import io.meridel.server.config.LocalConfig;
import io.meridel.server.security.Tls;
import io.meridel.server.session.ClientChannel;
import io.meridel.server.session.SessionServices;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/** Adds MQTT to a server. */
public final class MqttAdapter implements ClientAdapter {
  /** Without the decoder, the first tick would drop the pins of the stored sessions. */
  @Override
  public void initializeNode(Node node) {
    node.getSessions().setPositionDecoder(StoredSession::decodePosition);
  }

  @Override
  public Endpoint open(SessionServices services, LocalConfig config, @Nullable Tls tls) {
    MqttServer server = new MqttServer(services);
    Address address = config.server().mqtt();
    OriginPolicy originPolicy =
        tls != null || address == null ? OriginPolicy.ANY : OriginPolicy.createLocal(address);
    return new Endpoint() {
      @Override
      public @Nullable Address getAddress() {
        return address;
      }

      @Override
      public void initializeChannel(Channel channel) {
        if (tls != null) {
          channel.pipeline().addLast(tls.createMqttAcceptorHandler(ClientChannel.MAX_UNSENT_BYTES));
        }
        server.initializeChannel(channel, originPolicy);
      }

      @Override
      public void shutDown() {
        server.shutDown();
      }
    };
  }
}

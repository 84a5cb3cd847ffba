package io.meridel.http;

import io.meridel.server.ClientAdapter;
import io.meridel.server.config.Address;
import io.meridel.server.config.LocalConfig;
import io.meridel.server.security.Tls;
import io.meridel.server.session.SessionServices;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/** Adds the HTTP API to a server's {@code http} address. */
public final class HttpAdapter implements ClientAdapter {
  @Override
  public Endpoint open(SessionServices services, LocalConfig config, @Nullable Tls tls) {
    HttpApi api = new HttpApi(services, config, tls != null);
    return new Endpoint() {
      @Override
      public @Nullable Address getAddress() {
        return config.server().http();
      }

      @Override
      public void initializeChannel(Channel channel) {
        channel.pipeline().addLast(new HttpConnection(api));
      }
    };
  }
}

package io.meridel.http;

import io.meridel.server.session.ClientChannel;
import io.netty.channel.Channel;

/** What the requests of one connection share. Behind a proxy they come from different apps. */
final class ApiClient {
  final ClientChannel channel;
  final BodyWriter writer;
  final RunPublisher publisher;
  private boolean admitted;

  ApiClient(HttpApi api, Channel socket) {
    channel = new ClientChannel(socket, api.services, null);
    writer = new BodyWriter(channel, api.services);
    publisher = new RunPublisher(api, socket.eventLoop());
  }

  /** Throws at the first request if the server has too many connections. */
  void admit(String user) {
    if (!admitted) {
      channel.admitClient(user);
      admitted = true;
    }
  }
}

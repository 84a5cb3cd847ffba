package io.meridel.server.session;

import io.meridel.server.net.FrameEncoder;
import io.meridel.wire.client.ServerFrame;
import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;

/** Encodes the frames of one native connection. */
final class NativeOutput {
  private final FrameEncoder encoder;
  private final Consumer<ByteBuf> writer;

  NativeOutput(ClientChannel client) {
    this.encoder = new FrameEncoder(client.getChannel().alloc());
    this.writer = client::write;
  }

  /** Borrows the frame's attachment. */
  void send(ServerFrame frame) {
    encoder.encode(ServerFrame.CODEC, frame, writer);
  }
}

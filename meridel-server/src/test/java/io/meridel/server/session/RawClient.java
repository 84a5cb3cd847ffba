package io.meridel.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.server.net.FrameEncoder;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.message.Header;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.MessageLimits;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Exchanges single native frames over a blocking socket. */
record RawClient(Socket socket) {
  static RawClient connect(SessionFixture server, String user) throws IOException {
    RawClient client = new RawClient(server.connectNative());
    client.send(createHello(user));
    client.receive(ServerFrame.Welcome.class);
    return client;
  }

  static ClientFrame createHello(String user) {
    return new ClientFrame.Hello(
        ClientProtocol.VERSION, SessionFixture.CLUSTER_ID, new ProducerId(2, 2), user, "");
  }

  static ClientFrame createPublish(long session, long sequence, String subject, int payloadBytes) {
    MessageBlockBuilder builder = new MessageBlockBuilder();
    builder.add(subject, List.of(new Header("name", "value")), new byte[payloadBytes]);
    return new ClientFrame.Publish(session, sequence, 1, Frontier.EMPTY, builder.build());
  }

  static ClientFrame createSubscribe(
      long id, long afterSequence, long creditBytes, String... filters) {
    return new ClientFrame.Subscribe(
        id,
        List.of(filters),
        ClientFrame.StartPosition.AFTER_CURSOR,
        Frontier.of(FakeNode.STREAM, afterSequence),
        false,
        "",
        Frontier.EMPTY,
        creditBytes);
  }

  static byte[] encode(ClientFrame... frames) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (ClientFrame frame : frames) {
      new FrameEncoder(UnpooledByteBufAllocator.DEFAULT)
          .encode(
              ClientFrame.CODEC,
              frame,
              buffer -> {
                bytes.writeBytes(ByteBufUtil.getBytes(buffer));
                buffer.release();
              });
    }
    return bytes.toByteArray();
  }

  void send(ClientFrame... frames) throws IOException {
    socket.getOutputStream().write(encode(frames));
  }

  <T extends ServerFrame> T receive(Class<T> type) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    ServerFrame frame = ServerFrame.CODEC.decode(input.readNBytes(input.readInt()));
    assertThat(frame).isInstanceOf(type);
    return type.cast(frame);
  }

  void expectFailure(long id, ErrorCode code, String text) throws IOException {
    ServerFrame.Failure failure = receive(ServerFrame.Failure.class);
    assertThat(failure.id()).isEqualTo(id);
    assertThat(failure.code()).isEqualTo(code);
    assertThat(failure.message()).contains(text);
    if (id == ClientProtocol.CONNECTION_ID) {
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  /** Returns the stream sequences of the next {@code count} or more delivered messages. */
  List<Long> receiveSequences(int count) throws IOException {
    List<Long> sequences = new ArrayList<>();
    while (sequences.size() < count) {
      switch (receive(ServerFrame.class)) {
        case ServerFrame.FilteredDelivery delivery -> {
          // The batch's timestamp follows the messages.
          MessageBlock.validate(
              delivery.block().slice(0, delivery.block().size() - Long.BYTES),
              delivery.messages().size(),
              MessageLimits.DEFAULT);
          delivery.messages().forEach(message -> sequences.add(message.streamSequence()));
        }
        case ServerFrame.BatchDelivery delivery -> {
          assertThat(delivery.batch().header().stream()).isEqualTo(FakeNode.STREAM);
          LongStream.range(0, delivery.count())
              .forEach(index -> sequences.add(delivery.firstSequence() + index));
        }
        case ServerFrame.Subscribed _, ServerFrame.Progress _ -> {}
        case ServerFrame other -> throw new AssertionError("unexpected " + other);
      }
    }
    return sequences;
  }
}

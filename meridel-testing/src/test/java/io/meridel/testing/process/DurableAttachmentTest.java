package io.meridel.testing.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.client.ClientSubscription;
import io.meridel.client.MeridelClient;
import io.meridel.client.SubscriptionOptions;
import io.meridel.devcluster.LocalCluster;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.ProducerId;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.client.Token;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The requests that attach a client to a durable subscription, at real servers. */
class DurableAttachmentTest {
  private static final String SERVER = "site1-1";

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();
  private LocalCluster cluster;
  private MeridelClient client;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = harness.start(1, 2);
    client = harness.connectClient(harness.createClientOptions(SERVER));
  }

  @Test
  void creditThatArrivesBeforeTheAttachmentIsDurableCounts() throws IOException {
    Operator.publishStored(client, "hold");
    URI address = URI.create("tcp://" + cluster.describeServer(SERVER).client());
    try (Socket socket = new Socket(address.getHost(), address.getPort())) {
      socket.setSoTimeout((int) ProcessCluster.TIMEOUT.toMillis());
      sendFrames(
          socket,
          new ClientFrame.Hello(ClientProtocol.VERSION, Ids.NONE, new ProducerId(2, 2), "", ""));
      receiveFrame(socket, ServerFrame.Welcome.class);

      sendFrames(
          socket,
          new ClientFrame.Subscribe(
              1,
              List.of(),
              ClientFrame.StartPosition.EARLIEST,
              Frontier.EMPTY,
              false,
              "board",
              Frontier.EMPTY,
              0),
          new ClientFrame.Credit(1, 1000));

      assertThat(receiveFrame(socket, ServerFrame.BatchDelivery.class).count()).isOne();
    }
  }

  @Test
  void refusedRequestCreatesNothingAndOldAppAcknowledgesNothing() {
    SubscriptionOptions refused = new SubscriptionOptions().setDurableName("board");
    for (int index = 0; index < 1100; index++) {
      refused.addFilter("t/" + index);
    }
    assertThatThrownBy(() -> client.subscribe(refused, _ -> {})).hasMessageContaining("filters");

    SubscriptionOptions options = new SubscriptionOptions().setDurableName("board");
    ClientSubscription old = client.subscribe(options, _ -> {});
    Token cursor = Operator.publishStored(client, "hold");
    new Operator(cluster).run(SERVER, "subscriptions delete board");
    new RecordingSubscriber(client, options).close();

    assertThatThrownBy(() -> old.acknowledge(cursor).join()).hasMessageContaining("was deleted");
    assertThat(new RecordingSubscriber(client, options).awaitEvents(1)).containsExactly("hold");
  }

  @Test
  void acknowledgementOfUnknownMessagesWaitsWithoutEndingTheConnection() throws IOException {
    new RecordingSubscriber(client, new SubscriptionOptions().setDurableName("board")).close();
    Token cursor = Operator.publishStored(client, "hold");
    URI address = URI.create("tcp://" + cluster.describeServer(SERVER).client());
    try (Socket socket = new Socket(address.getHost(), address.getPort())) {
      socket.setSoTimeout((int) ProcessCluster.TIMEOUT.toMillis());
      sendFrames(
          socket,
          new ClientFrame.Hello(ClientProtocol.VERSION, Ids.NONE, new ProducerId(2, 2), "", ""));
      receiveFrame(socket, ServerFrame.Welcome.class);

      sendFrames(
          socket,
          new ClientFrame.Acknowledge(1, "board", Frontier.of(7, 100)),
          new ClientFrame.Acknowledge(2, "board", cursor.frontier()));

      assertThat(receiveFrame(socket, ServerFrame.Reply.class)).isEqualTo(new ServerFrame.Done(2));
    }
  }

  static void sendFrames(Socket socket, ClientFrame... frames) throws IOException {
    DataOutputStream output =
        new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    for (ClientFrame frame : frames) {
      byte[] bytes = ClientFrame.CODEC.encode(frame);
      output.writeInt(bytes.length);
      output.write(bytes);
    }
    output.flush();
  }

  /** Skips the frames of other types. */
  static <T> T receiveFrame(Socket socket, Class<T> type) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    while (true) {
      ServerFrame frame = ServerFrame.CODEC.decode(input.readNBytes(input.readInt()));
      if (type.isInstance(frame)) {
        return type.cast(frame);
      }
    }
  }
}

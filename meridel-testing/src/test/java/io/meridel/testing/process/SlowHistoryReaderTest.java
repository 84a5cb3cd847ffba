package io.meridel.testing.process;

import static io.meridel.testing.process.DurableAttachmentTest.receiveFrame;
import static io.meridel.testing.process.DurableAttachmentTest.sendFrames;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.client.MeridelClient;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.client.SubscriptionOptions;
import io.meridel.command.Polling;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.testing.ExpectedFailure;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.ProducerId;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ServerFrame;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Many slow subscriptions read different parts of a history that exceeds the server's cache. */
@Tag("long")
class SlowHistoryReaderTest {
  private static final String SERVER = "site1-1";
  private static final int MESSAGE_COUNT = 200;
  private static final int PAYLOAD_BYTES = 1_000_000;
  private static final int SLOW_READER_COUNT = 150;
  private static final int ROUND_COUNT = 5;

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  @Test
  @ExpectedFailure(bug = "logfix-7", message = "the messages of the fast reader")
  void slowReadersOfHistoryDoNotThrottleAFastOne() throws IOException {
    LocalCluster cluster =
        harness.start(
            ClusterSpec.create(1, 2).withSettings(Map.of("cores", 1, "logBudget", "1GiB")));
    MeridelClient client = harness.connectClient(harness.createClientOptions(SERVER));
    List<Frontier> cursors = publishHistory(client);
    URI address = URI.create("tcp://" + cluster.describeServer(SERVER).client());
    try (Socket socket = new Socket(address.getHost(), address.getPort())) {
      sendFrames(
          socket,
          new ClientFrame.Hello(ClientProtocol.VERSION, Ids.NONE, new ProducerId(2, 2), "", ""));
      receiveFrame(socket, ServerFrame.Welcome.class);
      Thread.ofPlatform().daemon().start(() -> discardInput(socket));
      for (int index = 0; index < SLOW_READER_COUNT; index++) {
        sendFrames(socket, createSubscribe(index + 1, cursors.get(index)));
      }
      grantOneMessageEach(socket);

      AtomicInteger receivedCount = new AtomicInteger();
      client.subscribe(new SubscriptionOptions(), _ -> receivedCount.incrementAndGet());
      for (int round = 0; round < ROUND_COUNT; round++) {
        grantOneMessageEach(socket);
      }

      assertThat(receivedCount.get())
          .as("the messages of the fast reader while each slow one may read %d", ROUND_COUNT)
          .isEqualTo(MESSAGE_COUNT);
    }
  }

  private static List<Frontier> publishHistory(MeridelClient client) {
    Random random = new Random(1);
    List<Frontier> cursors = new ArrayList<>();
    for (int index = 0; index < MESSAGE_COUNT; index++) {
      byte[] payload = new byte[PAYLOAD_BYTES];
      random.nextBytes(payload);
      PublishOutcome outcome = client.publish(OutgoingMessage.of("bulk", payload)).join();
      cursors.add(((PublishOutcome.Stored) outcome).getToken().frontier());
    }
    return cursors;
  }

  private static ClientFrame createSubscribe(long id, Frontier cursor) {
    return new ClientFrame.Subscribe(
        id,
        List.of(),
        ClientFrame.StartPosition.AFTER_CURSOR,
        cursor,
        false,
        "",
        Frontier.EMPTY,
        0);
  }

  private static void grantOneMessageEach(Socket socket) throws IOException {
    for (int id = 1; id <= SLOW_READER_COUNT; id++) {
      sendFrames(socket, new ClientFrame.Credit(id, PAYLOAD_BYTES));
      Polling.sleep(Duration.ofSeconds(2).dividedBy(SLOW_READER_COUNT));
    }
  }

  private static void discardInput(Socket socket) {
    try {
      socket.getInputStream().transferTo(OutputStream.nullOutputStream());
    } catch (IOException _) {
      // The test has closed the socket.
    }
  }
}

package io.meridel.client;

import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.message.BatchAssembler;
import io.meridel.wire.message.Compression;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.MessageLimits;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Measures one client against a loopback sink that stores nothing, with 2,048-byte messages.
 * Arguments: {@code publish THREADS}, {@code subscribe copy} or {@code subscribe borrow}.
 */
public final class ClientBenchmark {
  private static final int PAYLOAD_BYTES = 2048;
  private static final int MESSAGES_PER_BATCH = 120;
  private static final long WARMUP_MILLIS = 2_000;
  private static final long MEASUREMENT_MILLIS = 3_000;
  private static final String SUBJECT = "track/site1/1234/hold";

  private ClientBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    ServerSocketChannel listener =
        ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    ClientOptions.createDaemonThread(() -> runSink(listener)).start();
    MeridelClient client = MeridelClient.connect("127.0.0.1:" + listener.socket().getLocalPort());
    LongAdder messageCount = new LongAdder();
    if (arguments[0].equals("publish")) {
      for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
        ClientOptions.createDaemonThread(() -> publishForever(client, messageCount)).start();
      }
    } else {
      client.subscribe(
          new SubscriptionOptions().setBorrowMessages(arguments[1].equals("borrow")),
          message -> messageCount.add(message.getPayloadView().remaining() / PAYLOAD_BYTES));
    }
    Thread.sleep(WARMUP_MILLIS);
    long countBefore = messageCount.sum();
    Duration cpuBefore = getCpuTime();
    Thread.sleep(MEASUREMENT_MILLIS);
    long count = messageCount.sum() - countBefore;
    System.out.printf(
        "%s: %d msg/s, %d ns of CPU a message (sink included)%n",
        String.join(" ", arguments),
        count * 1000 / MEASUREMENT_MILLIS,
        getCpuTime().minus(cpuBefore).toNanos() / count);
  }

  private static Duration getCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  private static void publishForever(MeridelClient client, LongAdder storedCount) {
    ByteBuffer payload = ByteBuffer.allocate(PAYLOAD_BYTES);
    Consumer<PublishOutcome> callback =
        outcome -> storedCount.add(outcome instanceof PublishOutcome.Stored ? 1 : 0);
    while (client.isConnected()) {
      for (int index = 0; index < MESSAGES_PER_BATCH; index++) {
        client.publish(OutgoingMessage.of(SUBJECT, payload), callback);
      }
    }
  }

  private static void runSink(ServerSocketChannel listener) {
    ByteBuffer input = ByteBuffer.allocateDirect(1 << 20);
    Batch batch = createBatch();
    long creditBytes = 0;
    long subscriptionId = 0;
    try (SocketChannel channel = listener.accept()) {
      channel.socket().setTcpNoDelay(true);
      while (true) {
        ClientFrame frame =
            ClientFrame.CODEC.decode(
                SharedBuffer.wrap(
                    readBytes(channel, input, readBytes(channel, input, Integer.BYTES).getInt())));
        if (frame instanceof ClientFrame.Hello) {
          writeFrame(
              channel,
              new ServerFrame.Welcome(
                  ClientProtocol.VERSION, 1, "sink", "site", MessageLimits.DEFAULT, 16 << 20));
        } else if (frame instanceof ClientFrame.GetFrontier query) {
          writeFrame(
              channel, new ServerFrame.SessionFrontier(query.session(), Frontier.EMPTY, true));
        } else if (frame instanceof ClientFrame.Publish run) {
          writeFrame(
              channel,
              new ServerFrame.Stored(
                  run.session(),
                  run.firstSequence(),
                  run.count(),
                  1,
                  run.firstSequence(),
                  Frontier.EMPTY,
                  List.of("a", "b"),
                  false));
        } else if (frame instanceof ClientFrame.Subscribe subscribe) {
          subscriptionId = subscribe.id();
          creditBytes = subscribe.creditBytes();
          writeFrame(channel, new ServerFrame.Subscribed(subscriptionId, Frontier.EMPTY));
        } else if (frame instanceof ClientFrame.Credit credit) {
          creditBytes += credit.bytes();
        } else {
          writeFrame(channel, new ServerFrame.Pong());
        }
        while (creditBytes > 0) {
          ServerFrame.BatchDelivery delivery =
              new ServerFrame.BatchDelivery(
                  subscriptionId, 1, 1, MESSAGES_PER_BATCH, Frontier.EMPTY, 1, 1, batch);
          writeFrame(channel, delivery);
          creditBytes -= delivery.computeCostBytes();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Batch createBatch() {
    MessageBlockBuilder block = new MessageBlockBuilder();
    IntStream.range(0, MESSAGES_PER_BATCH)
        .forEach(index -> block.add(SUBJECT, List.of(), new byte[PAYLOAD_BYTES]));
    BatchHeader header =
        new BatchHeader(
            1,
            1,
            1,
            "site",
            false,
            1,
            List.of(),
            0,
            Frontier.EMPTY,
            List.of(),
            0,
            List.of(new ProducerRun(new ProducerId(1, 1), 1, MESSAGES_PER_BATCH)),
            List.of());
    try (BatchAssembler assembler = new BatchAssembler(Compression.NONE)) {
      return Batch.parse(
          SharedBuffer.wrap(
              assembler.assemble(header, List.of(block.build()), ByteBuffer::allocateDirect)));
    }
  }

  private static ByteBuffer readBytes(SocketChannel channel, ByteBuffer target, int length)
      throws IOException {
    target.clear().limit(length);
    while (target.hasRemaining()) {
      if (channel.read(target) < 0) {
        throw new EOFException("the client closed the connection");
      }
    }
    return target.flip();
  }

  private static void writeFrame(SocketChannel channel, ServerFrame frame) throws IOException {
    byte[] fields = ServerFrame.CODEC.encode(frame);
    ByteBuffer attachment =
        frame.getAttachment() == null ? ByteBuffer.allocate(0) : frame.getAttachment().getView();
    ByteBuffer[] buffers = {
      ByteBuffer.allocate(Integer.BYTES + fields.length)
          .putInt(fields.length + attachment.remaining())
          .put(fields)
          .flip(),
      attachment
    };
    while (buffers[0].hasRemaining() || attachment.hasRemaining()) {
      channel.write(buffers);
    }
  }
}

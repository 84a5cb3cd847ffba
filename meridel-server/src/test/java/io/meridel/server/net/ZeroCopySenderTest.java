package io.meridel.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThatCode;

import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.peer.PeerFrame;
import io.meridel.wire.peer.ReplicationFrame;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.epoll.Epoll;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ZeroCopySenderTest {
  private static final int SMALL_BYTES = 1000;
  private static final int LARGE_BYTES = 40_000;

  private final IoThreads threads = new IoThreads(1);
  private final Socket receiver = new Socket();
  private final List<ByteBuf> buffers = new ArrayList<>();
  private Channel channel;

  @BeforeAll
  static void requireSplicing() {
    Epoll.ensureAvailability();
    assumeThatCode(() -> new SplicePipe().close()).doesNotThrowAnyException();
  }

  @BeforeEach
  void connect() throws IOException {
    CompletableFuture<Channel> accepted = new CompletableFuture<>();
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    receiver.connect(threads.listen(address, accepted::complete).localAddress());
    receiver.setSoTimeout(20_000);
    channel = accepted.join();
  }

  @AfterEach
  void disconnect() throws IOException {
    receiver.close();
    threads.close();
    ZeroCopySender.getSender(channel).releaseBatches(Long.MAX_VALUE);
    assertThat(buffers).allMatch(ByteBuf::release);
  }

  @Test
  void retainsBatchesOnlyBetweenTheFirstReceiptAndTheirOwn() throws IOException {
    sendBatches(LARGE_BYTES).syncUninterruptibly();
    assertThat(listReferenceCounts()).containsExactly(1);
    confirmBytes(LARGE_BYTES);

    sendBatches(LARGE_BYTES, SMALL_BYTES, LARGE_BYTES).syncUninterruptibly();
    receiveAllBatches();
    assertThat(listReferenceCounts()).containsExactly(1, 2, 1, 2);
    confirmBytes(2 * LARGE_BYTES - 1);
    assertThat(listReferenceCounts()).containsExactly(1, 1, 1, 2);
    confirmBytes(1);
    assertThat(listReferenceCounts()).containsOnly(1);
  }

  @Test
  void framesLargerThanThePipeAndTheSocketArriveWholeAndInOrder() throws IOException {
    enableSplicing();
    var _ = sendBatches(3_000_001, SMALL_BYTES, LARGE_BYTES, 9_000_000, SMALL_BYTES, 1 << 20);
    receiveAllBatches();
  }

  @Test
  void theReceiverRejectsMemoryThatIsReusedAfterAClose() throws IOException {
    enableSplicing();
    assertThat(receiveBatch().header().firstSequence()).isEqualTo(1);
    sendBatches(LARGE_BYTES).syncUninterruptibly();
    channel.close().syncUninterruptibly();
    assertThat(listReferenceCounts()).containsExactly(1, 2);
    ZeroCopySender.getSender(channel).releaseBatches(Long.MAX_VALUE);
    assertThat(listReferenceCounts()).containsOnly(1);

    // The first batch is valid, and has the same length.
    buffers.getLast().setBytes(0, buffers.getFirst(), 0, LARGE_BYTES);
    assertThatThrownBy(this::receiveBatch)
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("checksum mismatch");
  }

  @Test
  void rejectsAReceiptForUnsentBytes() {
    enableSplicing();
    assertThatThrownBy(() -> confirmBytes(1)).isInstanceOf(MalformedDataException.class);
  }

  private void enableSplicing() {
    sendBatches(LARGE_BYTES).syncUninterruptibly();
    confirmBytes(LARGE_BYTES);
  }

  private void confirmBytes(int byteCount) {
    channel
        .eventLoop()
        .submit(() -> ZeroCopySender.getSender(channel).recordReceipt(byteCount))
        .syncUninterruptibly();
  }

  /** Reads the counts on the event loop, which releases a buffer before it completes its write. */
  private List<Integer> listReferenceCounts() {
    return channel
        .eventLoop()
        .submit(() -> buffers.stream().map(ByteBuf::refCnt).toList())
        .syncUninterruptibly()
        .getNow();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The inner future is returned.
  private ChannelFuture sendBatches(int... lengths) {
    OutboundFrames frames = new OutboundFrames();
    FrameEncoder encoder = new FrameEncoder(channel.alloc());
    for (int length : lengths) {
      Batch batch = createBatch(length);
      frames.add(encoder, PeerFrame.CODEC, new ReplicationFrame.Transfer(1, batch), batch);
    }
    return channel.eventLoop().submit(() -> frames.writeTo(channel)).syncUninterruptibly().getNow();
  }

  private Batch createBatch(int length) {
    long sequence = buffers.size() + 1L;
    List<ProducerRun> runs = List.of(new ProducerRun(new ProducerId(1, 1), sequence, 1));
    BatchHeader header =
        new BatchHeader(
            7,
            sequence,
            1,
            "site",
            false,
            0,
            List.of(),
            0,
            Frontier.EMPTY,
            List.of(),
            0,
            runs,
            List.of());
    byte[] bytes = new byte[length];
    new SplittableRandom(sequence).nextBytes(bytes);
    Batch.writeEnvelope(ByteBuffer.wrap(bytes), BatchHeader.CODEC.encode(header));
    buffers.add(channel.alloc().directBuffer(length, length).writeBytes(bytes));
    return new Batch(header, NettyBuffer.wrap(buffers.getLast()));
  }

  private void receiveAllBatches() throws IOException {
    for (ByteBuf expected : buffers) {
      assertThat(receiveBatch().bytes().getView()).isEqualTo(expected.nioBuffer());
    }
  }

  private Batch receiveBatch() throws IOException {
    DataInputStream input = new DataInputStream(receiver.getInputStream());
    byte[] frame = input.readNBytes(input.readInt());
    return ((ReplicationFrame.Transfer) PeerFrame.CODEC.decode(frame)).batch();
  }
}

package io.meridel.server.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.client.ServerFrame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StripeWriterTest {
  private static final Batch BATCH = createBatch();

  private final List<ServerFrame> mainFrames = new ArrayList<>();
  private final List<StripeWriter> offers = new ArrayList<>();
  private final List<EmbeddedChannel> stripes =
      List.of(new EmbeddedChannel(), new EmbeddedChannel());
  private final Quota quota = new Quota("bytes", 32 << 20);
  private final StripeWriter writer =
      new StripeWriter(mainFrames::add, UnpooledByteBufAllocator.DEFAULT, quota, offers::add);

  @Test
  void offersStripesOnceAndOnlyToAFastClient() {
    sendBatches(200, 10_000_000);
    assertThat(offers).isEmpty();
    sendBatches(200, 1_000_000);
    assertThat(offers).hasSize(1);
  }

  @Test
  void followingTheMainConnectionGivesTheOriginalOrder() {

    writer.addStripe(1, stripes.get(1));
    writer.addStripe(0, stripes.get(0));
    sendBatches(50, 1_000_000);

    assertThat(mainFrames).contains(new ServerFrame.Striped(0), new ServerFrame.Striped(1));
    assertThat(mainFrames)
        .map(
            frame ->
                frame instanceof ServerFrame.Striped(int index)
                    ? readFrame(stripes.get(index))
                    : frame)
        .map(frame -> ((ServerFrame.BatchDelivery) frame).firstSequence())
        .isEqualTo(LongStream.rangeClosed(1, 50).boxed().toList());
    assertThat(quota.getUsed()).isZero();
  }

  @Test
  void aStalledStripeHoldsBoundedMemoryUntilItCloses() {
    EmbeddedChannel stalled =
        new EmbeddedChannel(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {}
            });
    writer.addStripe(0, stalled);
    sendBatches(50, 0);
    assertThat(mainFrames).filteredOn(ServerFrame.Striped.class::isInstance).hasSize(4);
    assertThat(quota.getUsed()).isPositive();
    stalled.finishAndReleaseAll();
    assertThat(quota.getUsed()).isZero();
  }

  @Test
  void aKeyWorksOnceAndTheConnectionsCloseTogether() {
    StripeOffers table = new StripeOffers();
    EmbeddedChannel main = new EmbeddedChannel();
    EmbeddedChannel first = new EmbeddedChannel();
    EmbeddedChannel second = new EmbeddedChannel();
    String usedKey = table.createOffer(main, writer, 0).key();
    String unusedKey = table.createOffer(main, writer, 2).key();
    table.acceptOffer(usedKey, first);
    assertThatThrownBy(() -> table.acceptOffer(usedKey, second))
        .isInstanceOf(SessionException.class);
    table.acceptOffer(table.createOffer(main, writer, 1).key(), second);

    first.finishAndReleaseAll();
    assertThat(List.of(main, second)).noneMatch(EmbeddedChannel::isOpen);
    assertThatThrownBy(() -> table.acceptOffer(unusedKey, new EmbeddedChannel()))
        .isInstanceOf(SessionException.class);
  }

  private void sendBatches(int count, long intervalNanos) {
    for (long sequence = 1; sequence <= count; sequence++) {
      writer.send(
          new ServerFrame.BatchDelivery(1, 7, sequence, 1, Frontier.EMPTY, 0, 0, BATCH),
          sequence * intervalNanos);
      stripes.forEach(EmbeddedChannel::runPendingTasks);
    }
  }

  private static ServerFrame readFrame(EmbeddedChannel channel) {
    ByteBuf frame =
        Unpooled.wrappedBuffer(channel.<ByteBuf>readOutbound(), channel.<ByteBuf>readOutbound());
    byte[] bytes = ByteBufUtil.getBytes(frame.skipBytes(Integer.BYTES));
    frame.release();
    return ServerFrame.CODEC.decode(bytes);
  }

  private static Batch createBatch() {
    List<ProducerRun> runs = List.of(new ProducerRun(new ProducerId(1, 1), 1, 1));
    BatchHeader header =
        new BatchHeader(
            7, 1, 1, "site", false, 0, List.of(), 0, Frontier.EMPTY, List.of(), 0, runs, List.of());
    ByteBuffer bytes = ByteBuffer.allocate(1 << 20);
    Batch.writeEnvelope(bytes, BatchHeader.CODEC.encode(header));
    return new Batch(header, SharedBuffer.wrap(bytes));
  }
}

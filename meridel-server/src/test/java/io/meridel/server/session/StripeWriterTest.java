package io.meridel.server.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.core.log.FileBackedBuffer;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.MalformedDataException;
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
import io.netty.channel.FileRegion;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StripeWriterTest {
  private static final int FILE_OFFSET = 48;
  private static final Batch BATCH = createBatch(0);

  private final List<ServerFrame> mainFrames = new ArrayList<>();
  private final List<StripeWriter> offers = new ArrayList<>();
  private final List<EmbeddedChannel> stripes =
      List.of(new EmbeddedChannel(), new EmbeddedChannel());
  private final Quota quota = new Quota("bytes", 32 << 20);
  private final StripeWriter writer =
      new StripeWriter(null, mainFrames::add, UnpooledByteBufAllocator.DEFAULT, quota, offers::add);

  @Test
  void offersStripesOnceAndOnlyToAFastClient() {
    sendBatches(200, 10_000_000);
    assertThat(offers).isEmpty();
    sendBatches(200, 1_000_000);
    assertThat(offers).hasSize(1);
  }

  @Test
  void followingTheMainConnectionGivesTheOriginalOrder() {

    writer.addStripe(1, stripes.get(1), true);
    writer.addStripe(0, stripes.get(0), true);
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
    writer.addStripe(0, stalled, true);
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
    table.acceptOffer(usedKey, first, true);
    assertThatThrownBy(() -> table.acceptOffer(usedKey, second, true))
        .isInstanceOf(SessionException.class);
    table.acceptOffer(table.createOffer(main, writer, 1).key(), second, true);

    first.finishAndReleaseAll();
    assertThat(List.of(main, second)).noneMatch(EmbeddedChannel::isOpen);
    assertThatThrownBy(() -> table.acceptOffer(unusedKey, new EmbeddedChannel(), true))
        .isInstanceOf(SessionException.class);
  }

  @Test
  void aVerifiedStripeGetsTheBodyOfARecentBatchFromItsFile(@TempDir Path directory)
      throws IOException {
    Batch batch = createBatch(System.currentTimeMillis() + 3_600_000);
    byte[] content = new byte[FILE_OFFSET + batch.bytes().size()];
    batch.bytes().getView().get(content, FILE_OFFSET, batch.bytes().size());
    Files.write(directory.resolve("segment"), content);
    assertThat(sendFromFile(directory, batch, true).batch().bytes().getView())
        .isEqualTo(batch.bytes().getView());

    content[content.length - 1]++;
    Files.write(directory.resolve("segment"), content);
    assertThatThrownBy(() -> sendFromFile(directory, batch, true))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("checksum");
    assertThat(sendFromFile(directory, batch, false).batch().header()).isEqualTo(batch.header());
    assertThat(sendFromFile(directory, BATCH, true).batch().header()).isEqualTo(BATCH.header());
    assertThat(quota.getUsed()).isZero();
  }

  /** Returns the first delivery that a stripe carries, as its client decodes it. */
  private ServerFrame.BatchDelivery sendFromFile(Path directory, Batch batch, boolean verified)
      throws IOException {
    StripeWriter fileWriter =
        new StripeWriter(
            directory, mainFrames::add, UnpooledByteBufAllocator.DEFAULT, quota, offers::add);
    EmbeddedChannel stripe = new EmbeddedChannel();
    fileWriter.addStripe(0, stripe, verified);
    Batch stored =
        new Batch(batch.header(), new FileBackedBuffer(batch.bytes(), "segment", FILE_OFFSET));
    while (stripe.outboundMessages().isEmpty()) {
      fileWriter.send(new ServerFrame.BatchDelivery(1, 7, 1, 1, Frontier.EMPTY, 0, 0, stored), 0);
      stripe.runPendingTasks();
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    for (Object message : stripe.outboundMessages()) {
      if (message instanceof FileRegion region) {
        while (region.transferred() < region.count()) {
          region.transferTo(Channels.newChannel(output), region.transferred());
        }
      } else {
        output.write(ByteBufUtil.getBytes((ByteBuf) message));
      }
    }
    stripe.finishAndReleaseAll();
    return (ServerFrame.BatchDelivery)
        ServerFrame.CODEC.decode(
            Arrays.copyOfRange(output.toByteArray(), Integer.BYTES, output.size()));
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

  private static Batch createBatch(long timestampMillis) {
    List<ProducerRun> runs = List.of(new ProducerRun(new ProducerId(1, 1), 1, 1));
    BatchHeader header =
        new BatchHeader(
            7,
            1,
            1,
            "site",
            false,
            0,
            List.of(),
            timestampMillis, Frontier.EMPTY, List.of(), 0,
            runs,
            List.of());
    ByteBuffer bytes = ByteBuffer.allocate(1 << 20);
    Batch.writeEnvelope(bytes, BatchHeader.CODEC.encode(header));
    return new Batch(header, SharedBuffer.wrap(bytes));
  }
}

package io.meridel.server.session;

import io.meridel.server.net.FrameEncoder;
import io.meridel.server.net.OutboundFrames;
import io.meridel.wire.client.ServerFrame;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the batches of a fast client over additional connections, its stripes, because one I/O
 * thread sends less than a server delivers (journal/striped-delivery.md). A small frame on the main
 * connection takes the position of each striped one, so the order of frames does not change.
 */
final class StripeWriter {
  /** A smaller frame costs less to send than to pass to another thread. */
  private static final int MIN_STRIPED_BYTES = 32 << 10;

  /** The main connection alone carries up to about 200 MB/s. */
  private static final long MAIN_BYTES_PER_INTERVAL = 4 << 20;

  private static final long INTERVAL_NANOS = 20_000_000;
  private static final long EXCESS_BYTES_BEFORE_OFFER = 64 << 20;
  private static final long MAX_UNWRITTEN_BYTES = 4 << 20;

  private final Consumer<ServerFrame> mainOutput;
  private final FrameEncoder encoder;
  private final Quota totalUnwrittenBytes;
  private final Consumer<StripeWriter> offerAction;
  private final List<Stripe> stripes = new CopyOnWriteArrayList<>();
  private long intervalIndex;
  private long intervalBytes;
  private long previousIntervalBytes;
  private long excessBytes;
  private int rotationCount;

  private record Stripe(int index, Channel channel, AtomicLong unwrittenBytes) {}

  /** {@code offerAction} runs once, when the client has proved fast enough to need stripes. */
  StripeWriter(
      Consumer<ServerFrame> mainOutput,
      ByteBufAllocator allocator,
      Quota totalUnwrittenBytes,
      Consumer<StripeWriter> offerAction) {
    this.mainOutput = mainOutput;
    this.encoder = new FrameEncoder(allocator);
    this.totalUnwrittenBytes = totalUnwrittenBytes;
    this.offerAction = offerAction;
  }

  /** Thread-safe. */
  void addStripe(int index, Channel channel) {
    OutboundFrames.configureChannel(channel);
    stripes.add(new Stripe(index, channel, new AtomicLong()));
  }

  /** Borrows the delivery's batch. Called on the main connection's thread. */
  void send(ServerFrame.BatchDelivery delivery, long nowNanos) {
    Stripe stripe = recordBatch(delivery.batch().bytes().size(), nowNanos) ? selectStripe() : null;
    if (stripe == null) {
      mainOutput.accept(delivery);
      return;
    }
    OutboundFrames frames = new OutboundFrames();
    frames.add(encoder, ServerFrame.CODEC, delivery, delivery.batch());
    stripe.unwrittenBytes.addAndGet(frames.getByteCount());
    totalUnwrittenBytes.charge(frames.getByteCount());
    Tasks.post(stripe.channel.eventLoop(), () -> writeFrames(stripe, frames));
    mainOutput.accept(new ServerFrame.Striped(stripe.index));
  }

  /** Returns whether the batch is large, and the rate exceeds what the main connection carries. */
  private boolean recordBatch(int bytes, long nowNanos) {
    if (nowNanos / INTERVAL_NANOS != intervalIndex) {
      previousIntervalBytes = nowNanos / INTERVAL_NANOS == intervalIndex + 1 ? intervalBytes : 0;
      intervalIndex = nowNanos / INTERVAL_NANOS;
      intervalBytes = 0;
    }
    intervalBytes += bytes;
    if (bytes < MIN_STRIPED_BYTES) {
      return false;
    }
    if (intervalBytes <= MAIN_BYTES_PER_INTERVAL) {
      // The markers of striped batches would wait behind this one.
      return previousIntervalBytes > MAIN_BYTES_PER_INTERVAL;
    }
    boolean offered = excessBytes >= EXCESS_BYTES_BEFORE_OFFER;
    excessBytes += bytes;
    if (!offered && excessBytes >= EXCESS_BYTES_BEFORE_OFFER) {
      offerAction.accept(this);
    }
    return true;
  }

  /** Returns the least loaded stripe. With null, the main connection applies backpressure. */
  private @Nullable Stripe selectStripe() {
    Stripe selected = null;
    long minBytes = totalUnwrittenBytes.isExhausted() ? 0 : MAX_UNWRITTEN_BYTES;
    // Rotation breaks ties, since the client's threads need an even load as well.
    int count = stripes.size();
    rotationCount++;
    for (int offset = 0; offset < count; offset++) {
      Stripe stripe = stripes.get(Math.floorMod(rotationCount + offset, count));
      long bytes = stripe.unwrittenBytes.get();
      if (bytes < minBytes) {
        selected = stripe;
        minBytes = bytes;
      }
    }
    return selected;
  }

  private void writeFrames(Stripe stripe, OutboundFrames frames) {
    frames
        .writeTo(stripe.channel)
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
        .addListener(
            _ -> {
              stripe.unwrittenBytes.addAndGet(-frames.getByteCount());
              totalUnwrittenBytes.release(frames.getByteCount());
            });
  }
}

package io.meridel.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.meridel.server.session.ClientChannel;
import io.meridel.server.session.SessionServices;
import io.meridel.server.session.Tasks;
import io.meridel.server.session.UnsentLimiter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpServerCodec;
import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Encodes one connection's {@link JsonBody} in pages, as fast as the connection takes them. */
final class BodyWriter {
  private static final Logger LOG = LoggerFactory.getLogger("http");
  private static final JsonFactory JSON = new JsonFactory().setRootValueSeparator(null);
  private static final int PAGE_BYTES = 64 << 10;
  private static final int MIN_BUFFER_BYTES = 512;

  private final ClientChannel client;
  private final UnsentLimiter unsentLimiter;
  private @Nullable Transfer transfer;
  private boolean scheduled;

  /** Takes ownership of each page of a body. */
  interface PageConsumer {
    void acceptPage(ByteBuf page, boolean last);
  }

  private static final class Transfer {
    final JsonBody body;
    final PageConsumer consumer;
    final long keptBytes;
    int nextIndex;

    Transfer(JsonBody body, PageConsumer consumer, long keptBytes) {
      this.body = body;
      this.consumer = consumer;
      this.keptBytes = keptBytes;
    }
  }

  BodyWriter(ClientChannel client, SessionServices services) {
    this.client = client;
    unsentLimiter = services.createUnsentLimiter(client, this::resume);
    ChannelPipeline pipeline = client.getChannel().pipeline();
    pipeline.addBefore(pipeline.context(HttpServerCodec.class).name(), "unsent", unsentLimiter);
  }

  boolean isIdle() {
    return transfer == null;
  }

  /**
   * Starts {@code body} in place of an unfinished one.
   *
   * @param keptBytes the memory that {@code body} keeps alive, and that no other limit counts
   */
  void startBody(JsonBody body, long keptBytes, PageConsumer consumer) {
    transfer = new Transfer(body, consumer, keptBytes);
    writePage();
  }

  /** Each page is a task of its own, so that the thread's other connections get their turns. */
  void resume() {
    if (transfer != null && !scheduled && client.isWritable()) {
      scheduled = true;
      Tasks.post(
          client.getChannel().eventLoop(),
          () -> {
            scheduled = false;
            writePage();
          });
    }
  }

  /** The escapes of one payload can exceed the bound of {@link ClientChannel#write}. */
  void write(Object message, int byteCount) {
    if (byteCount < ClientChannel.MAX_UNSENT_BYTES / 2) {
      client.write(message);
    } else {
      client
          .getChannel()
          .writeAndFlush(message)
          .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }
  }

  private void writePage() {
    Transfer current = transfer;
    if (current == null) {
      return;
    }
    unsentLimiter.setUnwrittenBytes(current.keptBytes);
    if (!client.isWritable() || !unsentLimiter.hasSpaceFor(current.body.estimatedBytes())) {
      return;
    }
    ByteBuf page =
        client
            .getChannel()
            .alloc()
            .directBuffer(Math.clamp(current.body.estimatedBytes(), MIN_BUFFER_BYTES, PAGE_BYTES));
    try (JsonGenerator json = JSON.createGenerator((OutputStream) new ByteBufOutputStream(page))) {
      while (current.nextIndex < current.body.pieceCount() && page.readableBytes() < PAGE_BYTES) {
        current.body.writer().writePiece(json, current.nextIndex++);
      }
    } catch (IOException | RuntimeException e) {
      LOG.error("cannot encode a response to {}", client.formatAddress(), e);
      page.release();
      client.abort();
      return;
    }
    boolean last = current.nextIndex == current.body.pieceCount();
    if (last) {
      transfer = null;
      unsentLimiter.setUnwrittenBytes(0);
    }
    client.recordPacket();
    current.consumer.acceptPage(page, last);
    resume();
  }
}

package io.meridel.http;

import io.meridel.server.session.ClientChannel;
import io.meridel.server.session.FrameBudget;
import io.meridel.server.session.Tasks;
import io.meridel.wire.client.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects a request's body. A large one is read only with a reservation from the budget. */
final class RequestBody {
  private final Exchange exchange;
  private final ClientChannel client;
  private final Consumer<ByteBuffer> onComplete;
  private final int maxBytes;
  private final long declaredBytes;
  private ByteBuf bytes = Unpooled.buffer(0);
  private FrameBudget.@Nullable Reservation reservation;
  private boolean expectsContinue;
  private boolean waiting;
  private boolean complete;

  RequestBody(Exchange exchange, HttpRequest request, Consumer<ByteBuffer> onComplete) {
    this.exchange = exchange;
    this.client = exchange.client;
    this.onComplete = onComplete;
    maxBytes = exchange.api.maxBodyBytes;
    declaredBytes = HttpUtil.getContentLength(request, 0L);
    expectsContinue = HttpUtil.is100ContinueExpected(request);
    checkLength(declaredBytes);
    if (declaredBytes > FrameBudget.MAX_UNRESERVED_BYTES) {
      reserveMemory((int) declaredBytes);
    } else {
      continueReading();
    }
  }

  boolean isComplete() {
    return complete;
  }

  void addContent(HttpContent content) {
    long byteCount = (long) bytes.readableBytes() + content.content().readableBytes();
    checkLength(byteCount);
    bytes.writeBytes(content.content());
    complete = content instanceof LastHttpContent;
    if (reservation == null && byteCount > FrameBudget.MAX_UNRESERVED_BYTES) {
      // A chunked body has no declared length.
      reserveMemory(complete ? (int) byteCount : maxBytes);
    } else {
      finishIfComplete();
    }
  }

  private void checkLength(long byteCount) {
    if (byteCount > maxBytes) {
      throw HttpError.createTooLarge("the body exceeds the limit of " + maxBytes + " bytes");
    }
  }

  private void reserveMemory(int byteCount) {
    reservation =
        exchange
            .api
            .bodyBudget
            .getShare(exchange.getLogin().getUser())
            .reserve(
                byteCount,
                () ->
                    Tasks.post(
                        client.getChannel().eventLoop(),
                        () -> exchange.runStep(this::continueAfterWait)));
    exchange.addEndAction(reservation::release);
    if (reservation.isGranted()) {
      continueReading();
    } else {
      waiting = true;
      client.setPaused(ClientChannel.PauseReason.FRAME_BUDGET, true);
    }
  }

  private void continueAfterWait() {
    if (waiting) {
      waiting = false;
      client.setPaused(ClientChannel.PauseReason.FRAME_BUDGET, false);
      continueReading();
    }
  }

  private void continueReading() {
    if (declaredBytes > bytes.capacity()) {
      bytes.capacity((int) declaredBytes);
    }
    if (expectsContinue) {
      expectsContinue = false;
      client.write(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
    if (reservation != null && !complete) {
      scheduleRateCheck(reservation);
    }
    finishIfComplete();
  }

  private void finishIfComplete() {
    if (complete && !waiting) {
      ByteBuffer body = bytes.nioBuffer();
      bytes = Unpooled.EMPTY_BUFFER;
      onComplete.accept(body);
    }
  }

  private void scheduleRateCheck(FrameBudget.Reservation granted) {
    long expectedBytes = (long) bytes.readableBytes() + FrameBudget.MIN_BYTES_PER_SECOND;
    var _ =
        client
            .getChannel()
            .eventLoop()
            .schedule(
                () -> exchange.runStep(() -> checkRate(granted, expectedBytes)),
                1,
                TimeUnit.SECONDS);
  }

  private void checkRate(FrameBudget.Reservation granted, long expectedBytes) {
    if (complete) {
      return;
    }
    if (bytes.readableBytes() < expectedBytes && granted.isBlockingOthers()) {
      bytes = Unpooled.EMPTY_BUFFER;
      throw new HttpError(
          ErrorCode.LIMIT_EXCEEDED,
          "the body arrives at under %d bytes a second, and the memory for bodies is full"
              .formatted(FrameBudget.MIN_BYTES_PER_SECOND));
    }
    scheduleRateCheck(granted);
  }
}

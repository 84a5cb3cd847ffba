package io.meridel.client;

import io.meridel.client.protocol.CausalContext;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.RetainedMessage;
import io.meridel.wire.message.RetainedPage;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Collects the pages of one server's retained state. A new connection starts again. */
final class RetainedRequest implements Exchange {
  private final List<String> filters;
  private final ArrayDeque<byte[]> pages = new ArrayDeque<>();
  private final CompletableFuture<Frontier> cursor = new CompletableFuture<>();

  /** The first server's view. The next server may have left it because it is behind. */
  private List<Long> viewMembers = List.of();

  /** The most pages that one connection has delivered. */
  private volatile int maxPageCount;

  private RetainedRequest(List<String> filters) {
    this.filters = List.copyOf(filters);
  }

  /** Blocks until all pages have arrived. It fails after {@code timeout} without a further page. */
  static RetainedRequest fetchPages(ExchangeTable table, List<String> filters, Duration timeout) {
    RetainedRequest request = new RetainedRequest(filters);
    long id = table.open(request);
    try {
      request.awaitLastPage(timeout);
      return request;
    } finally {
      table.cancel(id);
    }
  }

  Frontier getCursor() {
    return cursor.join();
  }

  /** Consumes the pages, and adds the state to {@code context}. */
  RetainedState decodeState(long clusterId, CausalContext context) {
    List<RetainedMessage> values = new ArrayList<>();
    Map<RetainedMessage.Origin, RetainedMessage.Origin> origins = new HashMap<>();
    while (!pages.isEmpty()) {
      values.addAll(RetainedPage.decodeMessages(pages.remove(), origins));
    }
    values.sort(Comparator.comparingLong(RetainedMessage::deliveryRank));
    List<Message> messages = new ArrayList<>(values.size());
    for (RetainedMessage value : values) {
      boolean last = messages.size() == values.size() - 1;
      messages.add(new Message(clusterId, value, last ? getCursor() : Frontier.EMPTY));
    }
    context.include(getCursor());
    return new RetainedState(
        Collections.unmodifiableList(messages), new Token(clusterId, getCursor()));
  }

  @Override
  public ClientFrame createOpeningFrame(long id) {
    pages.clear();
    ClientFrame.GetRetained request = new ClientFrame.GetRetained(id, filters);
    return viewMembers.isEmpty() ? request : new ClientFrame.RepeatRetained(request, viewMembers);
  }

  @Override
  public boolean onReply(ServerFrame.Reply reply, ByteBuffer frameBuffer) {
    if (reply instanceof ServerFrame.RetainedView view) {
      viewMembers = viewMembers.isEmpty() ? view.members() : viewMembers;
      return false;
    }
    ServerFrame.RetainedValues values =
        Exchange.requireType(reply, ServerFrame.RetainedValues.class);
    pages.add(values.page());
    maxPageCount = Math.max(maxPageCount, pages.size());
    return values.last() && cursor.complete(values.cursor());
  }

  @Override
  public void onFailure(MeridelException error) {
    cursor.completeExceptionally(error);
  }

  private void awaitLastPage(Duration timeout) {
    while (true) {
      int previousCount = maxPageCount;
      try {
        MeridelException.awaitResult(
            cursor,
            timeout,
            () -> "no server sent its retained state within " + timeout.toMillis() + " ms");
        return;
      } catch (MeridelException e) {
        if (e.getCode() != ErrorCode.UNAVAILABLE || maxPageCount == previousCount) {
          throw e;
        }
      }
    }
  }
}

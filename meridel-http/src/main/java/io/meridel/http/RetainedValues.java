package io.meridel.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.meridel.json.DeliveredMessage;
import io.meridel.json.JsonOutput;
import io.meridel.server.session.Quota;
import io.meridel.server.session.SessionServices;
import io.meridel.server.session.Subscriber;
import io.meridel.server.session.Tasks;
import io.meridel.services.retained.RetainedSnapshot;
import io.meridel.services.retained.StateScan;
import io.meridel.wire.Frontier;
import io.meridel.wire.message.Header;
import io.meridel.wire.message.RetainedMessage;
import io.meridel.wire.message.SubjectFilter;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The matching messages of the retained state, in causal order. They are shared with the state. */
final class RetainedValues {
  private static final int SCAN_STEP_BYTES = 4 << 20;

  /** A reference in a list that has grown, and in the buffer of its sort. */
  private static final int REFERENCE_BYTES = 16;

  private final Exchange exchange;
  private final Frontier cursor;
  private final Quota quota;
  private List<RetainedMessage> messages = new ArrayList<>();
  private long contentBytes;
  private long chargedBytes;

  private RetainedValues(Exchange exchange, Frontier cursor) {
    this.exchange = exchange;
    this.cursor = cursor;
    this.quota = exchange.api.services.getRequestBytes();
    exchange.addEndAction(this::release);
  }

  static void handle(Exchange exchange) {
    List<SubjectFilter> filters = parseFilters(exchange);
    Frontier after = Frontier.EMPTY;
    for (String text : exchange.getQuery().getValues("after")) {
      after = after.join(exchange.api.checkToken("after", Query.parseToken("\"after\"", text)));
    }
    exchange.failAtTimeout("this server has not delivered \"after\", or is behind its view");
    exchange.awaitResult(
        exchange.api.services.awaitDelivered(after),
        _ -> readValues(exchange, filters, RetainedValues::respond));
  }

  static List<SubjectFilter> parseFilters(Exchange exchange) {
    return Subscriber.parseFilters(
        exchange.getQuery().getValues("subject"),
        exchange.api.services.getConfig(),
        exchange.getLogin().getPermissions());
  }

  /** Passes {@code action} a state that covers what the view's members have acknowledged by now. */
  static void readValues(
      Exchange exchange, List<SubjectFilter> filters, Consumer<RetainedValues> action) {
    SessionServices services = exchange.api.services;
    CompletableFuture<RetainedSnapshot> snapshot =
        services
            .getQueries()
            .awaitBarrier((node, passed) -> node.awaitViewSites(List.of(), passed))
            .thenCompose(_ -> services.readRetainedSnapshot());
    exchange.awaitResult(
        snapshot,
        result ->
            new RetainedValues(exchange, result.cursor())
                .scanSubjects(new StateScan(result.state(), filters), action));
  }

  Frontier getCursor() {
    return cursor;
  }

  int getCount() {
    return messages.size();
  }

  long getContentBytes() {
    return contentBytes;
  }

  /** No cursor lies inside a state, so each message but the last has the empty one. */
  void writeMessage(JsonGenerator json, int index) throws IOException {
    RetainedMessage message = messages.get(index);
    JsonOutput.writeMessage(
        json,
        new DeliveredMessage(
            message.id(),
            message.subject(),
            message.payload(),
            Header.decodeAll(ByteBuffer.wrap(message.encodedHeaders())),
            message.origin().site(),
            message.origin().timestampMillis(),
            message.user(),
            null,
            false,
            exchange.api.createToken(message.computeToken()),
            exchange.api.createToken(index == messages.size() - 1 ? cursor : Frontier.EMPTY)));
  }

  void release() {
    quota.release(chargedBytes);
    chargedBytes = 0;
    messages = List.of();
  }

  /** Each step is a task of its own, and the sort has another thread. */
  private void scanSubjects(StateScan scan, Consumer<RetainedValues> action) {
    List<RetainedMessage> matches =
        scan.readSubjects(SCAN_STEP_BYTES).stream().flatMap(List::stream).toList();
    quota.acquire((long) REFERENCE_BYTES * matches.size());
    chargedBytes += (long) REFERENCE_BYTES * matches.size();
    contentBytes += matches.stream().mapToLong(RetainedMessage::computeBytes).sum();
    messages.addAll(matches);
    if (scan.isFinished()) {
      List<RetainedMessage> unsorted = messages;
      exchange.awaitResult(
          CompletableFuture.runAsync(
              () -> unsorted.sort(Comparator.comparingLong(RetainedMessage::deliveryRank))),
          _ -> action.accept(this));
    } else {
      Tasks.post(
          exchange.client.getChannel().eventLoop(),
          () -> exchange.runStep(() -> scanSubjects(scan, action)));
    }
  }

  private void respond() {
    exchange.respond(
        HttpResponseStatus.OK,
        JsonBody.createList(
            "{\"messages\":[",
            messages.size(),
            index -> json -> writeMessage(json, index),
            "],\"cursor\":\"" + exchange.api.createToken(cursor) + "\"}",
            contentBytes));
  }
}

package io.meridel.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.meridel.json.DeliveredMessage;
import io.meridel.json.JsonOutput;
import io.meridel.protocol.Subscription;
import io.meridel.server.session.ClientChannel;
import io.meridel.server.session.Delivery;
import io.meridel.server.session.SessionException;
import io.meridel.server.session.SessionServices;
import io.meridel.server.session.Subscriber;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.Header;
import io.meridel.wire.message.SubjectFilter;
import io.meridel.wire.message.Timestamps;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Sends one subscription as server-sent events. An event's id is the cursor after it. */
final class EventStream implements Subscriber.Sink {
  private static final long HEARTBEAT_INTERVAL_MILLIS = 1_000;

  /** The delay before an {@code EventSource} reconnects. */
  private static final JsonBody PREAMBLE = JsonBody.createRaw("retry: 500\n\n");

  private static final JsonBody HEARTBEAT = JsonBody.createRaw(":\n\n");

  private final Exchange exchange;
  private final SessionServices services;
  private final ClientChannel client;
  private final BodyWriter writer;
  private final long subscriberId;
  private final Subscription.Start start;
  private final Subscriber subscriber;

  /** The output that does not wait for {@link #isReady}, and so can arrive during another. */
  private final ArrayDeque<Output> outputs = new ArrayDeque<>(2);

  private final Opening opening;

  private boolean hasWritten;
  private boolean failed;

  /** The event that marks the start. */
  private enum Opening {
    CURSOR,
    /** It is already queued when the subscriber opens. */
    STATE,
    /** It has no id. If the time is trimmed here, its cursor is too early for another server. */
    TIME
  }

  private record Output(JsonBody body, long keptBytes, boolean last) {}

  /** The parameters of a request, apart from its start. */
  private record Options(List<SubjectFilter> filters, boolean withViews, long subscriberId) {}

  private EventStream(
      Exchange exchange, Options options, Subscription.Start start, Opening opening) {
    this.exchange = exchange;
    this.services = exchange.api.services;
    this.client = exchange.client;
    this.writer = exchange.apiClient.writer;
    this.subscriberId = options.subscriberId;
    this.start = start;
    this.opening = opening;
    subscriber =
        new Subscriber(
            services,
            client.getChannel().eventLoop(),
            start,
            options.filters,
            options.withViews,
            this);
  }

  static void open(Exchange exchange) {
    Query query = exchange.getQuery();
    String name = query.getValue("subscriberId", "");
    Options options =
        new Options(
            RetainedValues.parseFilters(exchange),
            query.getFlag("views"),
            name.isEmpty() ? Ids.NONE : Ids.hashName(exchange.getLogin().getOwner() + "\0" + name));
    String lastEventId = exchange.request.headers().get("last-event-id", "");
    String from = query.getValue("from", "earliest");
    if (lastEventId.isEmpty() && from.equals("state")) {
      RetainedValues.readValues(
          exchange,
          options.filters,
          values ->
              new EventStream(
                      exchange,
                      options,
                      new Subscription.Start.After(values.getCursor()),
                      Opening.STATE)
                  .begin(values));
    } else if (lastEventId.isEmpty() && Timestamps.isTime(from)) {
      exchange.awaitResult(
          exchange.api.services.getQueries().findCursorAt(Query.parseTime("from", from)),
          cursor ->
              new EventStream(exchange, options, new Subscription.Start.After(cursor), Opening.TIME)
                  .begin(null));
    } else {
      new EventStream(
              exchange, options, parseStart(exchange.api, lastEventId, from), Opening.CURSOR)
          .begin(null);
    }
  }

  @Override
  public boolean isReady() {
    return writer.isIdle() && client.isWritable();
  }

  @Override
  public void accept(Delivery delivery) {
    switch (delivery) {
      case Delivery.Selection selection ->
          addOutput(
              new JsonBody(
                  selection.messages().size(),
                  (json, index) -> writeMessage(json, selection, selection.messages().get(index)),
                  selection.computeBytes()),
              selection.computeBytes());
      case Delivery.Opened(Frontier cursor) -> {
        if (opening == Opening.CURSOR) {
          sendCursor(start.isGap(cursor) ? "gap" : "progress", cursor);
        } else if (opening == Opening.TIME) {
          sendNotice("waiting", "");
        }
      }
      case Delivery.Progress(Frontier cursor) -> sendCursor("progress", cursor);
      case Delivery.View(Subscription.ViewChange view) -> {
        Token cursor = exchange.api.createToken(view.cursor());
        sendEvent(
            cursor,
            json ->
                JsonOutput.writeView(
                    json,
                    view.transitional(),
                    Ids.format(view.viewId()),
                    view.members(),
                    view.partial(),
                    cursor));
      }
      case Delivery.Lost(Subscription.Lost loss) -> {
        Token cursor = exchange.api.createToken(loss.cursor());
        sendEvent(cursor, json -> JsonOutput.writeLoss(json, loss.range(), cursor));
      }
      case Delivery.Waiting(String reason) -> sendNotice("waiting", reason);
      case Delivery.Failure(SessionException cause) -> fail(cause);
      case Delivery.WholeBatch _ ->
          throw new IllegalStateException("a subscriber with filters got a whole batch");
    }
  }

  @Override
  public String describeClient() {
    return client.formatAddress();
  }

  @Override
  public boolean hasFixedFilters() {
    return true;
  }

  @Override
  public long getSubscriberId() {
    return subscriberId;
  }

  private static Subscription.Start parseStart(HttpApi api, String lastEventId, String from) {
    if (!lastEventId.isEmpty()) {
      return new Subscription.Start.After(
          api.checkToken("Last-Event-ID", Query.parseToken("Last-Event-ID", lastEventId)));
    }
    return switch (from) {
      case "earliest" -> new Subscription.Start.Earliest();
      case "latest" -> new Subscription.Start.Latest();
      default ->
          new Subscription.Start.After(
              api.checkToken(
                  "from",
                  Query.parseToken(
                      "\"from\" is not earliest, latest, state, a time or a cursor", from)));
    };
  }

  private void begin(@Nullable RetainedValues state) {
    Future<?> heartbeats =
        client
            .getChannel()
            .eventLoop()
            .scheduleWithFixedDelay(
                this::checkLiveness,
                HEARTBEAT_INTERVAL_MILLIS,
                HEARTBEAT_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    exchange.addEndAction(() -> heartbeats.cancel(false));
    exchange.addEndAction(subscriber::close);
    exchange.beginEventStream(subscriber::resume);
    client.watchLogin(exchange.getLogin(), this::handleRevocation);
    addOutput(PREAMBLE, 0);
    if (state != null) {
      sendState(state);
    }
  }

  /** The values have no id, so a client that reconnects among them gets a whole state again. */
  private void sendState(RetainedValues state) {
    Token cursor = exchange.api.createToken(state.getCursor());
    int count = state.getCount();
    addOutput(
        new JsonBody(
            count + 1,
            (json, index) -> {
              if (index < count) {
                writeEvent(json, null, fields -> state.writeMessage(fields, index));
              } else {
                writeEvent(json, cursor, fields -> JsonOutput.writeCursor(fields, "state", cursor));
                state.release();
              }
            },
            state.getContentBytes()),
        0);
  }

  /**
   * A heartbeat states that the node runs, so that clients leave a server whose node has stopped.
   */
  private void checkLiveness() {
    String moveReason = services.getMoveAdvisor().getReason();
    if (moveReason != null && isReady()) {
      sendNotice("move", moveReason);
    } else if (!hasWritten && services.getLoop().hasCycledRecently()) {
      sendHeartbeat();
    } else if (!hasWritten) {
      client.runAfterNodeCycle(this::sendHeartbeat);
    }
    hasWritten = false;
  }

  private void sendHeartbeat() {
    if (isReady()) {
      addOutput(HEARTBEAT, 0);
    }
  }

  /** Messages that are not yet written must not follow a revocation. */
  private void handleRevocation(SessionException cause) {
    if (isReady()) {
      fail(cause);
    } else {
      client.abort();
    }
  }

  private void fail(SessionException cause) {
    subscriber.close();
    addOutput(new Output(createEvent(null, HttpError.convert(cause)::writeFields), 0, true));
    failed = true;
  }

  private void sendCursor(String type, Frontier frontier) {
    Token cursor = exchange.api.createToken(frontier);
    sendEvent(cursor, json -> JsonOutput.writeCursor(json, type, cursor));
  }

  private void sendNotice(String type, String reason) {
    sendEvent(
        null,
        json -> {
          json.writeStringField("type", type);
          json.writeStringField("reason", reason);
        });
  }

  private void sendEvent(@Nullable Token id, JsonBody.Fields fields) {
    addOutput(createEvent(id, fields), 0);
  }

  private void addOutput(JsonBody body, long keptBytes) {
    addOutput(new Output(body, keptBytes, false));
  }

  private void addOutput(Output output) {
    if (!failed) {
      outputs.add(output);
      writeNextOutput();
    }
  }

  private void writeNextOutput() {
    if (!writer.isIdle() || outputs.isEmpty()) {
      return;
    }
    Output output = outputs.remove();
    writer.startBody(
        output.body,
        output.keptBytes,
        (page, last) -> {
          hasWritten = true;
          exchange.writeContent(page, last && output.last);
          if (last) {
            writeNextOutput();
            subscriber.resume();
          }
        });
  }

  private void writeMessage(
      JsonGenerator json, Delivery.Selection selection, Delivery.Message message)
      throws IOException {
    BatchHeader header = selection.header();
    Subscription.Messages range = selection.range();
    DeliveredMessage delivered =
        new DeliveredMessage(
            message.id(),
            message.subject(),
            message.payload(),
            Header.decodeAll(ByteBuffer.wrap(message.encodedHeaders())),
            header.site(),
            header.timestampMillis(),
            message.user(),
            Ids.format(range.viewId()),
            selection.isRecovered(),
            exchange.api.createToken(header.getToken(message.streamSequence())),
            exchange.api.createToken(
                range.cursorBefore().advance(range.stream(), message.streamSequence())));
    writeEvent(json, delivered.cursor(), fields -> JsonOutput.writeMessage(fields, delivered));
  }

  private static JsonBody createEvent(@Nullable Token id, JsonBody.Fields fields) {
    return new JsonBody(1, (json, _) -> writeEvent(json, id, fields), 0);
  }

  /** JSON escapes all line breaks, so no content can end the event or add a field to it. */
  private static void writeEvent(JsonGenerator json, @Nullable Token id, JsonBody.Fields fields)
      throws IOException {
    json.writeRaw(id == null ? "data: " : "id: " + id + "\ndata: ");
    fields.writeObject(json);
    json.writeRaw("\n\n");
  }
}

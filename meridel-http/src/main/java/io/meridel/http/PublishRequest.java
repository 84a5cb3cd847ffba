package io.meridel.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.meridel.http.RunPublisher.Refusal;
import io.meridel.json.InvalidInputException;
import io.meridel.json.JsonInput;
import io.meridel.json.JsonOutput;
import io.meridel.protocol.Publisher;
import io.meridel.server.session.IssuedProducer;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.message.InvalidMessageException;
import io.meridel.wire.message.MessageId;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Validates all messages of a request, gives them ids, publishes them and writes the outcomes. */
final class PublishRequest {
  static final int MAX_MESSAGE_COUNT = 10_000;

  private static final int ESTIMATED_OUTCOME_BYTES = 256;

  private final Exchange exchange;
  private final Producers producers;
  private final RunPublisher publisher;
  private final String user;
  private final int messageCount;
  private final List<InboundRun> runs = new ArrayList<>();

  /** The run of each message that has an id. */
  private final List<InboundRun> runsByIndex = new ArrayList<>();

  private final int[] offsetsInRuns;
  private final BitSet resendIndexes = new BitSet();

  /** Checks the order of this request's resends. */
  private @Nullable IssuedProducer resendChecker;

  private @Nullable MessageId nextServerId;

  /** Applies to the first message without an id. */
  private @Nullable Refusal numberingRefusal;

  private PublishRequest(Exchange exchange, int messageCount) {
    this.exchange = exchange;
    this.producers = exchange.api.producers;
    this.publisher = exchange.apiClient.publisher;
    this.user = exchange.getLogin().getUser();
    this.messageCount = messageCount;
    this.offsetsInRuns = new int[messageCount];
  }

  static void handle(Exchange exchange) throws IOException, InvalidInputException {
    List<InboundMessage> messages = readMessages(exchange);
    new PublishRequest(exchange, messages.size()).publishMessages(messages);
  }

  private static List<InboundMessage> readMessages(Exchange exchange)
      throws IOException, InvalidInputException {
    List<InboundMessage> messages = new ArrayList<>();
    try (JsonInput input = new JsonInput(exchange.getBody())) {
      JsonParser parser = input.getParser();
      if (parser.nextToken() != JsonToken.START_ARRAY) {
        throw new InvalidInputException("expected a JSON array of messages");
      }
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        if (messages.size() == MAX_MESSAGE_COUNT) {
          throw HttpError.createTooLarge(
              "the array exceeds the limit of " + MAX_MESSAGE_COUNT + " messages");
        }
        try {
          messages.add(
              InboundMessage.read(exchange.api, exchange.getLogin().getPermissions(), input));
        } catch (IOException | InvalidInputException | RuntimeException e) {
          throw HttpError.convert(e).withPrefix("message at index " + messages.size() + ": ");
        }
      }
      if (parser.nextToken() != null) {
        throw new InvalidInputException("expected the end of the body after the array");
      }
    }
    return messages;
  }

  private void publishMessages(List<InboundMessage> messages) {
    exchange.setTimeoutStep(
        () -> {
          publisher.abandonRequest();
          respond(null);
        });
    exchange.addEndAction(this::settleProducers);
    for (int index = 0; index < messageCount; index++) {
      IssuedProducer.Numbering numbering = messages.get(index).numbering();
      resendIndexes.set(index, numbering != null && numbering.resend());
    }
    try {
      messages.forEach(this::addMessage);
    } catch (InvalidMessageException e) {
      numberingRefusal = new Refusal(e.getReason(), String.valueOf(e.getMessage()));
    }
    publisher.publishRuns(
        runs,
        exchange.getLogin(),
        refusal -> respond(refusal != null ? addDetail(refusal) : numberingRefusal));
  }

  private void addMessage(InboundMessage message) {
    IssuedProducer.Numbering numbering = message.numbering();
    MessageId id = numbering == null ? assignServerId() : acceptNumbering(numbering);
    if (runs.isEmpty() || !runs.getLast().tryAdd(id, message)) {
      runs.add(new InboundRun(id, message));
    }
    offsetsInRuns[runsByIndex.size()] = runs.getLast().getCount() - 1;
    runsByIndex.add(runs.getLast());
  }

  private MessageId assignServerId() {
    MessageId id = nextServerId != null ? nextServerId : publisher.acquireId(user);
    nextServerId = new MessageId(id.producer(), id.sequence() + 1);
    return id;
  }

  private MessageId acceptNumbering(IssuedProducer.Numbering numbering) {
    MessageId resentId = null;
    if (numbering.resend()) {
      resendChecker = resendChecker != null ? resendChecker : Producers.createUnlisted(user);
      resentId = resendChecker.acceptMessage(numbering);
    }
    IssuedProducer issued = producers.findIssued(user, numbering.producer());
    if (issued != null) {
      synchronized (issued) {
        return issued.acceptMessage(numbering);
      }
    }
    if (resentId == null) {
      throw new InvalidMessageException(
          RefusalReason.SEQUENCE_CONFLICT,
          "this server takes only resends of the producer: another server or process issued it, or it has ended; new messages need an id from this server's POST /v1/producers");
    }
    return resentId;
  }

  /** Ends the producers with a message that is not stored, and lets the server's own be reused. */
  private void settleProducers() {
    publisher.abandonRequest();
    boolean allDelivered = true;
    for (InboundRun run : runs) {
      allDelivered &= run.stored != null && !run.stored.held();
      if (run.stored == null && run.numbering != null) {
        producers.retireIssued(user, run.numbering.producer());
      }
    }
    if (allDelivered && nextServerId != null) {
      publisher.releaseId(user, nextServerId);
    }
  }

  /** {@code refusal} applies to the messages that are not stored. With null they are unknown. */
  private void respond(@Nullable Refusal refusal) {
    int storedCount =
        runs.stream().filter(run -> run.stored != null).mapToInt(InboundRun::getCount).sum();
    exchange.respond(
        storedCount == messageCount ? HttpResponseStatus.OK : HttpResponseStatus.CONFLICT,
        JsonBody.createList(
            "[",
            messageCount,
            index ->
                index < storedCount
                    ? json -> writeStored(json, index)
                    : json -> writeFailure(json, index, storedCount, refusal),
            "]",
            (long) ESTIMATED_OUTCOME_BYTES * messageCount));
  }

  private void writeStored(JsonGenerator json, int index) throws IOException {
    Publisher.Stored stored = Objects.requireNonNull(runsByIndex.get(index).stored);
    long sequence = stored.firstSequence() + offsetsInRuns[index];
    JsonOutput.writeStored(
        json,
        new MessageId(stored.run().producer(), sequence),
        exchange.api.createToken(stored.getToken(sequence)),
        stored.storedOn(),
        stored.held());
  }

  /** A resend is never refused, since an earlier transmission may have been stored. */
  private void writeFailure(
      JsonGenerator json, int index, int firstIndex, @Nullable Refusal refusal) throws IOException {
    if (refusal == null) {
      JsonOutput.writeUnknown(json, "timeout");
      return;
    }
    String detail =
        index == firstIndex ? refusal.detail() : "follows the message at index " + firstIndex;
    if (resendIndexes.get(index)) {
      JsonOutput.writeUnknown(json, refusal.reason().getCode());
      json.writeStringField("detail", detail);
    } else {
      JsonOutput.writeRefused(json, refusal.reason().getCode(), detail);
    }
  }

  private static Refusal addDetail(Refusal refusal) {
    if (!refusal.detail().isEmpty()) {
      return refusal;
    }
    return new Refusal(
        refusal.reason(),
        refusal.reason() == RefusalReason.SEQUENCE_GAP
            ? "this server lacks the producer's previous message; resend it first, or give the token of its outcome in \"after\""
            : "the server refused the message");
  }
}

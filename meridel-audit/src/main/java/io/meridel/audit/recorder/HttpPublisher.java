package io.meridel.audit.recorder;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.meridel.audit.record.Event.Result;
import io.meridel.audit.record.MessageKey;
import io.meridel.audit.record.PublisherKind;
import io.meridel.client.OutgoingMessage;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Publishes numbered messages over HTTP, each burst under a new producer id at a random server. It
 * discards some answers, and resends the unconfirmed messages at another random server.
 */
final class HttpPublisher extends Publisher {
  private static final double DISCARDED_ANSWER_FRACTION = 0.2;

  private record Entry(MessageKey key, ObjectNode fields) {}

  private final NativeSubscriber tokenSource;
  private final Deque<Entry> unconfirmed = new ArrayDeque<>();
  private List<String> lastOutcomeTokens = List.of();

  HttpPublisher(Recording recording, NativeSubscriber tokenSource) {
    super(recording, PublisherKind.HTTP);
    this.tokenSource = tokenSource;
  }

  @Override
  void maintainConnection() {
    if (unconfirmed.isEmpty()) {
      return;
    }
    unconfirmed.forEach(entry -> entry.fields.put("resend", true));
    try {
      confirmMessages(sendUnconfirmed(random.nextInt(recording.cluster.getServerCount())));
    } catch (IOException error) {
      recording.logError(kind + " publisher", error);
    }
  }

  @Override
  void sendBurst() {
    if (!unconfirmed.isEmpty()) {
      return;
    }
    int server = random.nextInt(recording.cluster.getServerCount());
    try {
      JsonNode producer = recording.cluster.postJson(server, "/v1/producers", List.of());
      for (Outgoing outgoing : createBurst(0, null, tokenSource.getLastReceived())) {
        unconfirmed.add(new Entry(outgoing.key(), encodeMessage(outgoing.message(), producer)));
      }
      JsonNode outcomes = sendUnconfirmed(server);
      if (random.nextDouble() >= DISCARDED_ANSWER_FRACTION) {
        confirmMessages(outcomes);
      }
    } catch (IOException error) {
      recording.logError(kind + " publisher", error);
    }
  }

  private ObjectNode encodeMessage(OutgoingMessage message, JsonNode producer) {
    byte[] payload = new byte[message.payload().remaining()];
    message.payload().get(0, payload);
    List<String> firstTokens =
        Stream.concat(
                Stream.of(producer.path("token").asText(), message.after()),
                lastOutcomeTokens.stream())
            .filter(Objects::nonNull)
            .map(Object::toString)
            .toList();
    return JsonNodeFactory.instance
        .objectNode()
        .put("subject", message.subject())
        .put("payloadBase64", payload)
        .put("producer", producer.path("producer").asText())
        .put("sequence", unconfirmed.size() + 1)
        .putPOJO("firstToken", firstTokens);
  }

  private JsonNode sendUnconfirmed(int server) throws IOException {
    return recording.cluster.postJson(
        server, "/v1/messages", unconfirmed.stream().map(Entry::fields).toList());
  }

  /** The stored messages come first in {@code outcomes}. */
  private void confirmMessages(JsonNode outcomes) {
    for (JsonNode outcome : outcomes) {
      if (outcome.path("status").asText().equals("stored")) {
        lastOutcomeTokens = List.of(outcome.path("token").asText());
        recordOutcome(
            unconfirmed.removeFirst().key,
            Result.STORED,
            "",
            outcome.path("storedOn").valueStream().map(JsonNode::asText).toList());
      }
    }
  }
}

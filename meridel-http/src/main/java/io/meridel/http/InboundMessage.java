package io.meridel.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.meridel.json.InvalidInputException;
import io.meridel.json.JsonInput;
import io.meridel.json.ParsedMessage;
import io.meridel.server.security.Permissions;
import io.meridel.server.session.IssuedProducer;
import io.meridel.server.session.PublishSession;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.Header;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.Subjects;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A validated message of a request.
 *
 * @param numbering null unless the client numbers the message
 */
@SuppressWarnings("ArrayRecordComponent") // The arrays are never modified or compared.
record InboundMessage(
    byte[] subject,
    byte[] encodedHeaders,
    ByteBuffer payload,
    Frontier after,
    IssuedProducer.@Nullable Numbering numbering) {

  /** Reads the object at the current token of {@code input}, or throws if it cannot be accepted. */
  static InboundMessage read(HttpApi api, Permissions permissions, JsonInput input)
      throws IOException, InvalidInputException {
    NumberingFields fields = new NumberingFields(input);
    ParsedMessage message = input.readMessage(false, fields);
    byte[] subject = Subjects.encode(message.subject());
    byte[] headers = Header.encodeAll(message.headers());
    api.services
        .getConfig()
        .messageLimits()
        .checkLengths(subject.length, headers.length, message.payload().remaining());
    PublishSession.checkPermission(permissions, message.subject());
    return new InboundMessage(
        subject,
        headers,
        message.payload(),
        api.checkToken("after", message.after()),
        fields.createNumbering(api));
  }

  int computeBlockBytes() {
    return MessageBlock.computeMessageBytes(
        subject.length, encodedHeaders.length, payload.remaining());
  }

  private static final class NumberingFields implements JsonInput.FieldReader {
    /** The largest integer that JavaScript represents exactly. */
    private static final long MAX_SEQUENCE = (1L << 53) - 1;

    private final JsonInput input;
    private @Nullable String producer;
    private @Nullable Long sequence;
    private @Nullable Token firstToken;
    private @Nullable Boolean resend;

    NumberingFields(JsonInput input) {
      this.input = input;
    }

    @Override
    public boolean readField(String field) throws IOException, InvalidInputException {
      switch (field) {
        case "producer" ->
            producer = JsonInput.requireFirst(field, producer, input.readString(field));
        case "sequence" -> sequence = JsonInput.requireFirst(field, sequence, readSequence());
        case "firstToken" ->
            firstToken = JsonInput.requireFirst(field, firstToken, input.readToken(field));
        case "resend" -> resend = JsonInput.requireFirst(field, resend, input.readBoolean(field));
        default -> {
          return false;
        }
      }
      return true;
    }

    IssuedProducer.@Nullable Numbering createNumbering(HttpApi api) throws InvalidInputException {
      boolean resent = Boolean.TRUE.equals(resend);
      if (producer == null && sequence == null && firstToken == null && !resent) {
        return null;
      }
      if (producer == null || sequence == null || firstToken == null) {
        throw new InvalidInputException(
            "a numbered message needs all of the fields producer, sequence and firstToken");
      }
      return new IssuedProducer.Numbering(
          producer, sequence, api.checkToken("firstToken", firstToken), resent);
    }

    private long readSequence() throws IOException, InvalidInputException {
      JsonParser parser = input.getParser();
      if (parser.currentToken() != JsonToken.VALUE_NUMBER_INT
          || parser.getLongValue() < 1
          || parser.getLongValue() > MAX_SEQUENCE) {
        throw new InvalidInputException("\"sequence\" must be an integer in 1.." + MAX_SEQUENCE);
      }
      return parser.getLongValue();
    }
  }
}

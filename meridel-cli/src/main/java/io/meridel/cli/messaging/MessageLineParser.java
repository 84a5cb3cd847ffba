package io.meridel.cli.messaging;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.meridel.client.OutgoingMessage;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.Header;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses one input line of {@code publish --jsonl}. */
final class MessageLineParser {
  /** The line's length bounds its strings. */
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
          .build();

  /** Accepted so that the output of {@code subscribe} can be published again. */
  private static final Set<String> IGNORED_FIELDS =
      Set.of("type", "id", "site", "view", "recovered", "token", "cursor", "state");

  private final CharsetEncoder encoder = StandardCharsets.UTF_8.newEncoder();

  private final boolean retainsByDefault;

  /** {@code retainsByDefault} applies to the lines without the field {@code retain}. */
  MessageLineParser(boolean retainsByDefault) {
    this.retainsByDefault = retainsByDefault;
  }

  OutgoingMessage parseLine(ByteBuffer line) throws IOException, InvalidLineException {
    int offset = line.position();
    if (line.get(offset) == 0
        || Byte.toUnsignedInt(line.get(offset)) >= 0xFE
        || (line.remaining() > 1 && line.get(offset + 1) == 0)) {
      throw new InvalidLineException("the input is UTF-16, UTF-32 or binary; save it as UTF-8");
    }
    try (JsonParser parser =
        JSON.createParser(line.array(), line.arrayOffset() + offset, line.remaining())) {
      if (parser.nextToken() == JsonToken.START_ARRAY) {
        throw new InvalidLineException("found a JSON array; expected one object on each line");
      }
      if (parser.currentToken() != JsonToken.START_OBJECT) {
        throw new InvalidLineException("expected a JSON object with \"subject\" and \"payload\"");
      }
      OutgoingMessage message = parseFields(parser, line);
      if (parser.nextToken() != null) {
        throw new InvalidLineException(
            "expected a line feed after the JSON object; lines end in LF or CRLF, not CR");
      }
      return message;
    } catch (JsonProcessingException e) {
      throw new InvalidLineException(
          "invalid JSON (expected one UTF-8 object on each line): " + e.getOriginalMessage());
    }
  }

  private OutgoingMessage parseFields(JsonParser parser, ByteBuffer line)
      throws IOException, InvalidLineException {
    String subject = null;
    ByteBuffer payload = null;
    List<Header> headers = null;
    Token after = null;

    Boolean retain = null;
    for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
      if (parser.nextToken() == JsonToken.VALUE_NULL || IGNORED_FIELDS.contains(field)) {
        parser.skipChildren();
        continue;
      }
      switch (field) {
        case "subject" -> subject = requireFirst(field, subject, readString(parser, field));
        case "payload" ->
            payload = requireFirst("payload or payloadBase64", payload, readPayload(parser, line));
        case "payloadBase64" ->
            payload =
                requireFirst(
                    "payload or payloadBase64", payload, decodeBase64(readString(parser, field)));
        case "headers" -> headers = requireFirst(field, headers, readHeaders(parser));
        case "after" -> after = requireFirst(field, after, readToken(parser, field));
        case "firstToken" ->
            throw new InvalidLineException(
                "field \"firstToken\" was removed in 0.4.0; use --outbox FILE, which keeps the token");
        case "retain" -> retain = requireFirst(field, retain, readBoolean(parser, field));
        default ->
            throw new InvalidLineException(
                "unknown field \""
                    + field
                    + "\"; expected subject, payload, payloadBase64, headers, after or retain");
      }
    }
    if (subject == null || payload == null) {
      throw new InvalidLineException(
          "field \"" + (subject == null ? "subject" : "payload") + "\" is missing or null");
    }
    OutgoingMessage message =
        new OutgoingMessage(subject, payload, headers == null ? List.of() : headers, after);
    if (Boolean.FALSE.equals(retain) && message.isRetained()) {
      throw new InvalidLineException("\"retain\" is false, but the header meridel-retain is 1");
    }
    return (retain == null ? retainsByDefault : retain) ? message.withRetain() : message;
  }

  private List<Header> readHeaders(JsonParser parser) throws IOException, InvalidLineException {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      throw new InvalidLineException("\"headers\" must be an object with string values");
    }
    List<Header> headers = new ArrayList<>();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      Header header = new Header(name, readString(parser, "headers." + name));
      if (!encoder.reset().canEncode(header.name()) || !encoder.canEncode(header.value())) {
        throw new InvalidLineException("\"headers\" contains an unpaired surrogate");
      }
      headers.add(header);
    }
    return headers;
  }

  /** Returns a string as UTF-8, and an object or array as the bytes that it has in {@code line}. */
  private ByteBuffer readPayload(JsonParser parser, ByteBuffer line)
      throws IOException, InvalidLineException {
    if (parser.currentToken().isStructStart()) {
      int start = (int) parser.currentTokenLocation().getByteOffset();
      int end = (int) parser.skipChildren().currentLocation().getByteOffset();
      return ByteBuffer.allocate(end - start)
          .put(line.slice(line.position() + start, end - start))
          .flip();
    }
    if (parser.currentToken() != JsonToken.VALUE_STRING) {
      throw new InvalidLineException("\"payload\" must be a JSON string, object or array");
    }
    try {
      return encoder.encode(
          CharBuffer.wrap(
              parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength()));
    } catch (CharacterCodingException e) {
      throw new InvalidLineException(
          "\"payload\" contains an unpaired surrogate; use payloadBase64 for binary data");
    }
  }

  private static boolean readBoolean(JsonParser parser, String field) throws InvalidLineException {
    if (!parser.currentToken().isBoolean()) {
      throw new InvalidLineException("\"" + field + "\" must be true or false");
    }
    return parser.currentToken() == JsonToken.VALUE_TRUE;
  }

  private static String readString(JsonParser parser, String field)
      throws IOException, InvalidLineException {
    requireString(parser, field);
    return parser.getText();
  }

  private static void requireString(JsonParser parser, String field) throws InvalidLineException {
    if (parser.currentToken() != JsonToken.VALUE_STRING) {
      throw new InvalidLineException("\"" + field + "\" must be a JSON string");
    }
  }

  private static ByteBuffer decodeBase64(String text) throws InvalidLineException {
    try {
      return ByteBuffer.wrap(Base64.getDecoder().decode(text));
    } catch (IllegalArgumentException e) {
      throw new InvalidLineException("\"payloadBase64\" is not base64: " + e.getMessage());
    }
  }

  private static Token readToken(JsonParser parser, String field)
      throws IOException, InvalidLineException {
    try {
      return Token.parse(readString(parser, field));
    } catch (MalformedDataException e) {
      throw new InvalidLineException("invalid_token", "\"" + field + "\": " + e.getMessage());
    }
  }

  private static <T> T requireFirst(String field, @Nullable T previous, T value)
      throws InvalidLineException {
    if (previous != null) {
      throw new InvalidLineException("field " + field + " occurs more than once");
    }
    return value;
  }
}

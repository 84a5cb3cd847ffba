package io.meridel.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.Header;
import io.meridel.wire.message.MessageLimits;
import io.meridel.wire.message.RetainedBlocks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads messages and tokens from one JSON text in memory. */
public final class JsonInput implements AutoCloseable {
  /** The length of the longest JSON escape of one byte. */
  private static final int MAX_ESCAPE_BYTES = 6;

  /** The text's length bounds its strings. */
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
          .build();

  /** Accepted so that a delivered message can be published again. */
  private static final Set<String> IGNORED_FIELDS =
      Set.of(
          "type",
          "id",
          "site",
          "acceptedAt",
          "user",
          "view",
          "recovered",
          "partition",
          "epoch",
          "token",
          "cursor",
          "state");

  private final CharsetEncoder encoder = StandardCharsets.UTF_8.newEncoder();
  private final ByteBuffer text;
  private final JsonParser parser;

  /** The messages of one text mostly repeat their tokens. */
  private final Map<String, Token> tokensByText = new HashMap<>();

  /** Reads the fields that only one kind of input has. */
  public interface FieldReader {
    /** Reads the current value, or returns false if {@code field} is unknown. */
    boolean readField(String field) throws IOException, InvalidInputException;
  }

  /** {@code text} must have an array. */
  public JsonInput(ByteBuffer text) throws IOException, InvalidInputException {
    int offset = text.position();
    if (text.hasRemaining()
        && (text.get(offset) == 0
            || Byte.toUnsignedInt(text.get(offset)) >= 0xFE
            || (text.remaining() > 1 && text.get(offset + 1) == 0))) {
      throw new InvalidInputException("the input is UTF-16, UTF-32 or binary; save it as UTF-8");
    }
    this.text = text;
    parser = JSON.createParser(text.array(), text.arrayOffset() + offset, text.remaining());
  }

  /** Returns a length of text in which every valid message fits, however it is escaped. */
  public static int computeMaxTextBytes(MessageLimits limits) {
    return MAX_ESCAPE_BYTES * limits.computeMaxBlockBytes();
  }

  public JsonParser getParser() {
    return parser;
  }

  /**
   * Reads the object at the current token.
   *
   * @param retainsByDefault applies without the field {@code retain}
   */
  public ParsedMessage readMessage(boolean retainsByDefault, FieldReader otherFields)
      throws IOException, InvalidInputException {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      throw new InvalidInputException("expected a JSON object with \"subject\" and \"payload\"");
    }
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
        case "subject" -> subject = requireFirst(field, subject, readString(field));
        case "payload" ->
            payload = requireFirst("payload or payloadBase64", payload, readPayload());
        case "payloadBase64" ->
            payload =
                requireFirst("payload or payloadBase64", payload, decodeBase64(readString(field)));
        case "headers" -> headers = requireFirst(field, headers, readHeaders());
        case "after" -> after = requireFirst(field, after, readToken(field));
        case "retain" -> retain = requireFirst(field, retain, readBoolean(field));
        default -> {
          if (!otherFields.readField(field)) {
            throw new InvalidInputException(
                "unknown field \""
                    + field
                    + "\"; expected subject, payload, payloadBase64, headers, after or retain");
          }
        }
      }
    }
    if (subject == null || payload == null) {
      throw new InvalidInputException(
          "field \"" + (subject == null ? "subject" : "payload") + "\" is missing or null");
    }
    headers = headers == null ? new ArrayList<>(1) : headers;
    if (headers.contains(RetainedBlocks.MARKER)) {
      if (Boolean.FALSE.equals(retain)) {
        throw new InvalidInputException("\"retain\" is false, but the header meridel-retain is 1");
      }
    } else if (retain == null ? retainsByDefault : retain) {
      headers.add(RetainedBlocks.MARKER);
    }
    return new ParsedMessage(subject, payload, headers, after);
  }

  /** Reads a token, or the join of an array of tokens, which is null for an empty array. */
  public @Nullable Token readToken(String field) throws IOException, InvalidInputException {
    if (parser.currentToken() != JsonToken.START_ARRAY) {
      return parseToken(field);
    }
    List<Token> tokens = new ArrayList<>();
    long entryCount = 0;
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      tokens.add(parseToken(field));
      entryCount += 1 + tokens.getLast().frontier().size();
      if (entryCount > 4L * ClientProtocol.MAX_TOKEN_ENTRIES) {
        throw new InvalidInputException(
            "too_large",
            "the tokens of \"%s\" have over %d entries in all"
                .formatted(field, 4 * ClientProtocol.MAX_TOKEN_ENTRIES));
      }
    }
    try {
      return tokens.isEmpty() ? null : joinTokens(tokens);
    } catch (IllegalArgumentException e) {
      throw new InvalidInputException("wrong_cluster", "\"" + field + "\": " + e.getMessage());
    }
  }

  public boolean readBoolean(String field) throws InvalidInputException {
    if (!parser.currentToken().isBoolean()) {
      throw new InvalidInputException("\"" + field + "\" must be true or false");
    }
    return parser.currentToken() == JsonToken.VALUE_TRUE;
  }

  public String readString(String field) throws IOException, InvalidInputException {
    if (parser.currentToken() != JsonToken.VALUE_STRING) {
      throw new InvalidInputException("\"" + field + "\" must be a JSON string");
    }
    return parser.getText();
  }

  /** Returns {@code value}, unless {@code field} already has the value {@code previous}. */
  public static <T> @Nullable T requireFirst(String field, @Nullable T previous, @Nullable T value)
      throws InvalidInputException {
    if (previous != null) {
      throw new InvalidInputException("field " + field + " occurs more than once");
    }
    return value;
  }

  @Override
  public void close() throws IOException {
    parser.close();
  }

  /** Joins by halves, so that the time is not quadratic. */
  private static Token joinTokens(List<Token> tokens) {
    int middle = tokens.size() / 2;
    return middle == 0
        ? tokens.getFirst()
        : joinTokens(tokens.subList(0, middle))
            .join(joinTokens(tokens.subList(middle, tokens.size())));
  }

  private Token parseToken(String field) throws IOException, InvalidInputException {
    String tokenText = readString(field);
    try {
      return tokensByText.computeIfAbsent(tokenText, Token::parse);
    } catch (MalformedDataException e) {
      throw new InvalidInputException("invalid_token", "\"" + field + "\": " + e.getMessage());
    }
  }

  private List<Header> readHeaders() throws IOException, InvalidInputException {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      throw new InvalidInputException("\"headers\" must be an object with string values");
    }
    List<Header> headers = new ArrayList<>();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      Header header = new Header(name, readString("headers." + name));
      if (!encoder.reset().canEncode(header.name()) || !encoder.canEncode(header.value())) {
        throw new InvalidInputException("\"headers\" contains an unpaired surrogate");
      }
      headers.add(header);
    }
    return headers;
  }

  /** Returns a string as UTF-8, and an object or array as the bytes that it has in the text. */
  private ByteBuffer readPayload() throws IOException, InvalidInputException {
    if (parser.currentToken().isStructStart()) {
      int start = (int) parser.currentTokenLocation().getByteOffset();
      int end = (int) parser.skipChildren().currentLocation().getByteOffset();
      return ByteBuffer.allocate(end - start)
          .put(text.slice(text.position() + start, end - start))
          .flip();
    }
    if (parser.currentToken() != JsonToken.VALUE_STRING) {
      throw new InvalidInputException("\"payload\" must be a JSON string, object or array");
    }
    try {
      return encoder.encode(
          CharBuffer.wrap(
              parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength()));
    } catch (CharacterCodingException e) {
      throw new InvalidInputException(
          "\"payload\" contains an unpaired surrogate; use payloadBase64 for binary data");
    }
  }

  private static ByteBuffer decodeBase64(String base64) throws InvalidInputException {
    try {
      return ByteBuffer.wrap(Base64.getDecoder().decode(base64));
    } catch (IllegalArgumentException e) {
      throw new InvalidInputException("\"payloadBase64\" is not base64: " + e.getMessage());
    }
  }
}

package io.meridel.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.meridel.wire.client.LostRange;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.Header;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.Timestamps;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Writes the fields of outcomes and events into an object that the caller starts and ends. */
public final class JsonOutput {
  private JsonOutput() {}

  public static void writeStored(
      JsonGenerator json, MessageId id, Token token, List<String> storedOn, boolean held)
      throws IOException {
    json.writeStringField("status", "stored");
    json.writeStringField("id", id.toString());
    json.writeStringField("token", token.toString());
    writeNames(json, "storedOn", storedOn);
    json.writeBooleanField("held", held);
  }

  public static void writeRefused(JsonGenerator json, String reason, String detail)
      throws IOException {
    json.writeStringField("status", "refused");
    json.writeStringField("reason", reason);
    json.writeStringField("detail", detail);
  }

  public static void writeUnknown(JsonGenerator json, String reason) throws IOException {
    json.writeStringField("status", "unknown");
    json.writeStringField("reason", reason);
  }

  public static void writeMessage(JsonGenerator json, DeliveredMessage message) throws IOException {
    json.writeStringField("type", "message");
    json.writeStringField("id", message.id().toString());
    json.writeStringField("subject", message.subject());
    writePayload(json, message.payload());
    if (!message.headers().isEmpty()) {
      json.writeObjectFieldStart("headers");
      for (Header header : message.headers()) {
        json.writeStringField(header.name(), header.value());
      }
      json.writeEndObject();
    }
    json.writeStringField("site", message.site());
    if (message.acceptedAtMillis() != 0) {
      json.writeStringField("acceptedAt", Timestamps.format(message.acceptedAtMillis()));
    }
    if (!message.user().isEmpty()) {
      json.writeStringField("user", message.user());
    }
    if (message.viewId() == null) {
      json.writeBooleanField("state", true);
    } else {
      json.writeStringField("view", message.viewId());
      json.writeBooleanField("recovered", message.recovered());
    }
    json.writeStringField("token", message.token().toString());
    json.writeStringField("cursor", message.cursor().toString());
  }

  public static void writeView(
      JsonGenerator json,
      boolean transitional,
      String id,
      List<String> members,
      boolean partial,
      Token cursor)
      throws IOException {
    json.writeStringField("type", "view");
    json.writeStringField("kind", transitional ? "transitional" : "regular");
    json.writeStringField("id", id);
    writeNames(json, "members", members);
    json.writeBooleanField("partial", partial);
    json.writeStringField("cursor", cursor.toString());
  }

  public static void writeLoss(JsonGenerator json, LostRange range, Token cursor)
      throws IOException {
    json.writeStringField("type", "lost");
    json.writeStringField(range.getKindName(), range.id());
    json.writeNumberField("firstSequence", range.firstSequence());
    json.writeNumberField("lastSequence", range.lastSequence());
    json.writeStringField("cursor", cursor.toString());
  }

  /** Writes an event that has only a cursor: {@code gap}, {@code progress} or {@code state}. */
  public static void writeCursor(JsonGenerator json, String type, Token cursor) throws IOException {
    json.writeStringField("type", type);
    json.writeStringField("cursor", cursor.toString());
  }

  private static void writePayload(JsonGenerator json, byte[] payload) throws IOException {
    if (isUtf8(payload)) {
      json.writeFieldName("payload");
      json.writeUTF8String(payload, 0, payload.length);
    } else {
      json.writeBinaryField("payloadBase64", payload);
    }
  }

  private static boolean isUtf8(byte[] bytes) {
    int signBits = 0;
    for (byte value : bytes) {
      signBits |= value;
    }
    try {
      if (signBits < 0) {
        StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes));
      }
      return true;
    } catch (CharacterCodingException e) {
      return false;
    }
  }

  private static void writeNames(JsonGenerator json, String field, List<String> names)
      throws IOException {
    json.writeArrayFieldStart(field);
    for (String name : names) {
      json.writeString(name);
    }
    json.writeEndArray();
  }
}

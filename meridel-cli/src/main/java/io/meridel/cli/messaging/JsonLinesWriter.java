package io.meridel.cli.messaging;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.meridel.client.Message;
import io.meridel.client.PublishOutcome;
import io.meridel.client.View;
import io.meridel.wire.client.LostRange;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.Header;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Writes outcomes, messages and views as JSON Lines. Nothing is visible until {@link #flush}. */
final class JsonLinesWriter {
  private static final JsonFactory JSON = new JsonFactory().setRootValueSeparator(null);

  private final JsonGenerator generator;
  private final CharsetDecoder decoder = StandardCharsets.UTF_8.newDecoder();
  private CharBuffer text = CharBuffer.allocate(0);

  JsonLinesWriter(OutputStream output) throws IOException {
    generator = JSON.createGenerator(new BufferedOutputStream(output, 64 << 10));
  }

  void writeOutcome(PublishOutcome outcome, boolean resent) throws IOException {
    generator.writeStartObject();
    switch (outcome) {
      case PublishOutcome.Stored stored -> {
        generator.writeStringField("status", "stored");
        generator.writeStringField("id", stored.getId().toString());
        generator.writeStringField("token", stored.getToken().toString());
        writeNames("storedOn", stored.getStoredOn());
        generator.writeBooleanField("held", stored.isHeld());
      }
      case PublishOutcome.Refused refused -> {
        generator.writeStringField("status", "refused");
        generator.writeStringField("reason", refused.reason());
        generator.writeStringField("detail", refused.detail());
      }
      case PublishOutcome.Unknown unknown -> {
        generator.writeStringField("status", "unknown");
        generator.writeStringField("reason", unknown.reason());
      }
    }
    if (resent) {
      generator.writeBooleanField("resent", true);
    }
    endLine();
  }

  void writeMessage(Message message) throws IOException {
    generator.writeStartObject();
    generator.writeStringField("type", "message");
    generator.writeStringField("id", message.getId().toString());
    generator.writeStringField("subject", message.getSubject());
    writePayload(message.getPayload());
    List<Header> headers = message.getHeaders();
    if (!headers.isEmpty()) {
      generator.writeObjectFieldStart("headers");
      for (Header header : headers) {
        generator.writeStringField(header.name(), header.value());
      }
      generator.writeEndObject();
    }
    generator.writeStringField("site", message.getSite());
    if (message.isFromState()) {
      generator.writeBooleanField("state", true);
    } else {
      generator.writeStringField("view", message.getViewId());
      generator.writeBooleanField("recovered", message.isRecovered());
    }
    generator.writeStringField("token", message.getToken().toString());
    generator.writeStringField("cursor", message.getCursor().toString());
    endLine();
  }

  void writeView(View view) throws IOException {
    generator.writeStartObject();
    generator.writeStringField("type", "view");
    generator.writeStringField("kind", view.transitional() ? "transitional" : "regular");
    generator.writeStringField("id", view.id());
    writeNames("members", view.members());
    generator.writeBooleanField("partial", view.partial());
    generator.writeStringField("cursor", view.cursor().toString());
    endLine();
  }

  void writeLoss(LostRange range, Token cursor) throws IOException {
    generator.writeStartObject();
    generator.writeStringField("type", "lost");
    generator.writeStringField(range.getKindName(), range.id());
    generator.writeNumberField("firstSequence", range.firstSequence());
    generator.writeNumberField("lastSequence", range.lastSequence());
    generator.writeStringField("cursor", cursor.toString());
    endLine();
  }

  void writeCursor(String type, Token cursor) throws IOException {
    generator.writeStartObject();
    generator.writeStringField("type", type);
    generator.writeStringField("cursor", cursor.toString());
    endLine();
  }

  void flush() throws IOException {
    generator.flush();
  }

  private void writePayload(byte[] payload) throws IOException {
    if (text.capacity() < payload.length) {
      text = CharBuffer.allocate(2 * payload.length);
    }
    if (decoder.reset().decode(ByteBuffer.wrap(payload), text.clear(), true).isError()) {
      generator.writeBinaryField("payloadBase64", payload);
    } else {
      generator.writeFieldName("payload");
      generator.writeUTF8String(payload, 0, payload.length);
    }
  }

  private void writeNames(String field, List<String> names) throws IOException {
    generator.writeArrayFieldStart(field);
    for (String name : names) {
      generator.writeString(name);
    }
    generator.writeEndArray();
  }

  private void endLine() throws IOException {
    generator.writeEndObject();
    generator.writeRaw('\n');
  }
}

package io.meridel.cli.messaging;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.meridel.client.Assignment;
import io.meridel.client.Message;
import io.meridel.client.PublishOutcome;
import io.meridel.client.View;
import io.meridel.json.DeliveredMessage;
import io.meridel.json.JsonOutput;
import io.meridel.wire.client.LostRange;
import io.meridel.wire.client.Token;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/** Writes outcomes, messages and views as JSON Lines. Nothing is visible until {@link #flush}. */
final class JsonLinesWriter {
  private static final JsonFactory JSON = new JsonFactory().setRootValueSeparator(null);

  private final JsonGenerator generator;

  JsonLinesWriter(OutputStream output) throws IOException {
    generator = JSON.createGenerator(new BufferedOutputStream(output, 64 << 10));
  }

  void writeOutcome(PublishOutcome outcome, boolean resent) throws IOException {
    generator.writeStartObject();
    switch (outcome) {
      case PublishOutcome.Stored stored ->
          JsonOutput.writeStored(
              generator, stored.getId(), stored.getToken(), stored.getStoredOn(), stored.isHeld());
      case PublishOutcome.Refused refused ->
          JsonOutput.writeRefused(generator, refused.reason(), refused.detail());
      case PublishOutcome.Unknown unknown -> JsonOutput.writeUnknown(generator, unknown.reason());
    }
    if (resent) {
      generator.writeBooleanField("resent", true);
    }
    endLine();
  }

  void writeMessage(Message message, @Nullable Assignment assignment) throws IOException {
    generator.writeStartObject();
    JsonOutput.writeMessage(
        generator,
        new DeliveredMessage(
            message.getId(),
            message.getSubject(),
            message.getPayload(),
            message.getHeaders(),
            message.getSite(),
            message.getAcceptedAtMillis(),
            message.getUser().orElse(""),
            message.isFromState() ? null : message.getViewId(),
            message.isRecovered(),
            message.getToken(),
            message.getCursor()));
    if (assignment != null) {
      writePartition(assignment);
    }
    endLine();
  }

  void writeAssignment(boolean assigned, Assignment assignment) throws IOException {
    generator.writeStartObject();
    generator.writeStringField("type", assigned ? "assigned" : "revoked");
    writePartition(assignment);
    if (assigned) {
      generator.writeBooleanField("contested", assignment.isContested());
    } else {
      generator.writeBooleanField("lost", assignment.isLost());
    }
    endLine();
  }

  void writeView(View view) throws IOException {
    generator.writeStartObject();
    JsonOutput.writeView(
        generator, view.transitional(), view.id(), view.members(), view.partial(), view.cursor());
    endLine();
  }

  void writeLoss(LostRange range, Token cursor) throws IOException {
    generator.writeStartObject();
    JsonOutput.writeLoss(generator, range, cursor);
    endLine();
  }

  void writeCursor(String type, Token cursor) throws IOException {
    generator.writeStartObject();
    JsonOutput.writeCursor(generator, type, cursor);
    endLine();
  }

  void flush() throws IOException {
    generator.flush();
  }

  private void writePartition(Assignment assignment) throws IOException {
    generator.writeNumberField("partition", assignment.getPartition());
    generator.writeNumberField("epoch", assignment.getEpoch());
  }

  private void endLine() throws IOException {
    generator.writeEndObject();
    generator.writeRaw('\n');
  }
}

package io.meridel.cli.messaging;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.meridel.client.OutgoingMessage;
import io.meridel.json.InvalidInputException;
import io.meridel.json.JsonInput;
import io.meridel.json.ParsedMessage;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Parses one input line of {@code publish --jsonl}. */
final class MessageLineParser {
  private final boolean retainsByDefault;

  /** {@code retainsByDefault} applies to the lines without the field {@code retain}. */
  MessageLineParser(boolean retainsByDefault) {
    this.retainsByDefault = retainsByDefault;
  }

  OutgoingMessage parseLine(ByteBuffer line) throws IOException, InvalidInputException {
    try (JsonInput input = new JsonInput(line)) {
      if (input.getParser().nextToken() == JsonToken.START_ARRAY) {
        throw new InvalidInputException("found a JSON array; expected one object on each line");
      }
      ParsedMessage message =
          input.readMessage(retainsByDefault, MessageLineParser::rejectRemovedField);
      if (input.getParser().nextToken() != null) {
        throw new InvalidInputException(
            "expected a line feed after the JSON object; lines end in LF or CRLF, not CR");
      }
      return new OutgoingMessage(
          message.subject(), message.payload(), message.headers(), message.after());
    } catch (JsonProcessingException e) {
      throw new InvalidInputException(
          "invalid JSON (expected one UTF-8 object on each line): " + e.getOriginalMessage());
    }
  }

  private static boolean rejectRemovedField(String field) throws InvalidInputException {
    if (field.equals("firstToken")) {
      throw new InvalidInputException(
          "field \"firstToken\" was removed in 0.4.0; use --outbox FILE, which keeps the token");
    }
    return false;
  }
}

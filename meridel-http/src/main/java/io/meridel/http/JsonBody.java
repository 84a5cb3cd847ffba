package io.meridel.http;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.function.IntFunction;

/**
 * Output that is encoded in pieces, each when the socket can take it. Tokens make a message's JSON
 * hundreds of times larger than a small message, so encoding all at once has no useful bound.
 *
 * @param writer writes the piece at an index. Each piece may get another generator, so it closes
 *     what it opens, and writes any enclosing punctuation as raw text.
 * @param estimatedBytes about the size of the whole output
 */
record JsonBody(int pieceCount, PieceWriter writer, long estimatedBytes) {
  interface PieceWriter {
    void writePiece(JsonGenerator json, int index) throws IOException;
  }

  /** Writes the fields of one object. */
  interface Fields {
    void writeFields(JsonGenerator json) throws IOException;

    default void writeObject(JsonGenerator json) throws IOException {
      json.writeStartObject();
      writeFields(json);
      json.writeEndObject();
    }
  }

  static JsonBody createRaw(String text) {
    return new JsonBody(1, (json, _) -> json.writeRaw(text), text.length());
  }

  /** Returns one object, and a line feed for a user of curl. */
  static JsonBody createObject(Fields fields) {
    return createList("", 1, _ -> fields, "", 0);
  }

  /** Returns {@code count} objects with commas, between {@code prefix} and {@code suffix}. */
  static JsonBody createList(
      String prefix, int count, IntFunction<Fields> elements, String suffix, long estimatedBytes) {
    return new JsonBody(
        count + 1,
        (json, index) -> {
          json.writeRaw(index == 0 ? prefix : index < count ? "," : "");
          if (index < count) {
            elements.apply(index).writeObject(json);
          } else {
            json.writeRaw(suffix + "\n");
          }
        },
        estimatedBytes);
  }
}

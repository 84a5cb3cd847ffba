package io.meridel.services.session;

import io.meridel.wire.Codec;
import io.meridel.wire.Frontier;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.WireReader;
import io.meridel.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/**
 * Encodes the acknowledged cursors of all sessions that are attached to one server, each under the
 * version of its last stored state. Idle sessions share one cursor and take about a byte each.
 */
public final class CursorReport {
  private static final Codec<Frontier> CURSOR_CODEC = Codec.derive(Frontier.class);

  private CursorReport() {}

  public static byte[] encode(Map<Long, Frontier> cursorsByVersion) {
    Map<Frontier, List<Long>> versionsByCursor = new LinkedHashMap<>();
    cursorsByVersion.forEach(
        (version, cursor) ->
            versionsByCursor.computeIfAbsent(cursor, _ -> new ArrayList<>()).add(version));
    WireWriter writer = new WireWriter();
    versionsByCursor.forEach(
        (cursor, versions) -> {
          CURSOR_CODEC.write(writer, cursor);
          writer.writeVarint(versions.size());
          versions.sort(null);
          long previous = 0;
          for (long version : versions) {
            writer.writeVarint(version - previous);
            previous = version;
          }
        });
    ByteBuffer output = ByteBuffer.allocate(2 * writer.size() + 64).putInt(writer.size());
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED)) {
      deflater.setInput(writer.getView());
      deflater.finish();
      while (!deflater.finished()) {
        deflater.deflate(output);
      }
    }
    return Arrays.copyOf(output.array(), output.position());
  }

  static Map<Long, Frontier> decode(byte[] report) {
    ByteBuffer input = ByteBuffer.wrap(report);
    byte[] plain = new byte[input.getInt()];
    try (Inflater inflater = new Inflater()) {
      inflater.setInput(input);
      inflater.inflate(plain);
    } catch (DataFormatException e) {
      throw new MalformedDataException("invalid cursor report: " + e.getMessage());
    }
    Map<Long, Frontier> cursorsByVersion = new HashMap<>();
    for (WireReader reader = new WireReader(plain); reader.hasRemaining(); ) {
      Frontier cursor = CURSOR_CODEC.read(reader);
      long version = 0;
      for (int count = reader.readCount(1); count > 0; count--) {
        version += reader.readVarint();
        cursorsByVersion.put(version, cursor);
      }
    }
    return cursorsByVersion;
  }
}

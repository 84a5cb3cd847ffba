package io.meridel.wire.message;

import io.meridel.wire.Codec;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.WireReader;
import io.meridel.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** A user header. A message's headers are ordered, and names may repeat. */
public record Header(String name, String value) {
  private static final byte[] NO_HEADERS = new byte[0];
  private static final Codec<Header> CODEC = Codec.derive(Header.class);

  /**
   * Encodes a message's header section: the headers back to back, with no count. Throws {@link
   * InvalidMessageException} for text that UTF-8 cannot represent.
   */
  public static byte[] encodeAll(List<Header> headers) {
    if (headers.isEmpty()) {
      return NO_HEADERS;
    }
    WireWriter writer = new WireWriter();
    for (Header header : headers) {
      Subjects.checkEncodable("a header's name", header.name());
      Subjects.checkEncodable("a header's value", header.value());
      CODEC.write(writer, header);
    }
    return writer.toByteArray();
  }

  /** Decodes the remaining bytes of {@code section}. */
  public static List<Header> decodeAll(ByteBuffer section) {
    List<Header> headers = new ArrayList<>();
    WireReader reader = new WireReader(SharedBuffer.wrap(section));
    while (reader.hasRemaining()) {
      headers.add(CODEC.read(reader));
    }
    return Collections.unmodifiableList(headers);
  }
}

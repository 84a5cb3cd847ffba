package io.meridel.wire;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The binary encoding of one type.
 *
 * @param <T> the encoded type
 */
public interface Codec<T> {
  void write(WireWriter writer, T value);

  T read(WireReader reader);

  /** Encodes a value that has no attachment. */
  default byte[] encode(T value) {
    WireWriter writer = new WireWriter();
    write(writer, value);
    return writer.toByteArray();
  }

  /** Decodes a value that occupies all of {@code bytes}. An attachment is borrowed from them. */
  default T decode(SharedBuffer bytes) {
    WireReader reader = new WireReader(bytes);
    T value = read(reader);
    reader.requireEnd();
    return value;
  }

  /** Decodes a value that occupies all of {@code bytes}. */
  default T decode(byte[] bytes) {
    return decode(SharedBuffer.wrap(ByteBuffer.wrap(bytes)));
  }

  /**
   * Decodes what a later release may have written. It ignores the bytes after the last known field,
   * and returns null if the input is of an unknown subtype.
   */
  default @Nullable T decodeKnown(SharedBuffer bytes) {
    return read(new WireReader(bytes));
  }

  /**
   * Derives the codec of a public record or sealed interface from its declaration, which therefore
   * is the format.
   *
   * <p>A record is its components in order. A sealed interface is the subtype's {@link Tag} and
   * then that record. {@code long}, {@code int} (non-negative), {@code boolean} and enum ordinals
   * are varints. {@code String}, {@code byte[]} and {@code List} have a length prefix. {@link
   * Frontier} and {@link ProducerId} have their own encodings. A {@link SharedBuffer}, {@link
   * Batch} or {@link Batches} must be the last field and becomes the attachment. No field is null.
   * A constructor rejects invalid input with {@link IllegalArgumentException}.
   */
  @SuppressWarnings("unchecked")
  static <T> Codec<T> derive(Class<T> type) {
    return (Codec<T>) DerivedCodecs.derive(type);
  }
}

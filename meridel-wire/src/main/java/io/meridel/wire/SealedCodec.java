package io.meridel.wire;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Encodes a sealed interface as the {@link Tag} of the subtype and then that record. */
final class SealedCodec implements Codec<Object> {
  private record Subtype(int tag, Codec<Object> codec) {}

  private final Class<?> type;
  private final Map<Integer, Subtype> subtypesByTag = new HashMap<>();
  private final Map<Class<?>, Subtype> subtypesByClass = new HashMap<>();

  SealedCodec(Class<?> type) {
    this.type = type;
    for (Class<?> permitted : listImplementations(type)) {
      Tag tag =
          Objects.requireNonNull(permitted.getAnnotation(Tag.class), permitted + " has no @Tag");
      Subtype subtype = new Subtype(tag.value(), DerivedCodecs.derive(permitted));
      if (subtypesByTag.put(tag.value(), subtype) != null) {
        throw new IllegalArgumentException(type + " uses tag " + tag.value() + " twice");
      }
      subtypesByClass.put(permitted, subtype);
    }
  }

  @Override
  public void write(WireWriter writer, Object value) {
    Subtype subtype = Objects.requireNonNull(subtypesByClass.get(value.getClass()));
    writer.writeVarint(subtype.tag());
    subtype.codec().write(writer, value);
  }

  @Override
  public Object read(WireReader reader) {
    int tag = reader.readInt();
    Subtype subtype = subtypesByTag.get(tag);
    if (subtype == null) {
      throw new MalformedDataException("unknown " + type.getSimpleName() + " tag " + tag);
    }
    return subtype.codec().read(reader);
  }

  @Override
  public @Nullable Object decodeKnown(SharedBuffer bytes) {
    WireReader reader = new WireReader(bytes);
    Subtype subtype = subtypesByTag.get(reader.readInt());
    return subtype == null ? null : subtype.codec().read(reader);
  }

  /** Returns the classes that {@code type} permits, directly or through sealed subtypes. */
  private static List<Class<?>> listImplementations(Class<?> type) {
    return type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses())
            .flatMap(subtype -> listImplementations(subtype).stream())
            .toList()
        : List.of(type);
  }
}

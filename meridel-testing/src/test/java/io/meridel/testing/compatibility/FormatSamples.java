package io.meridel.testing.compatibility;

import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Batches;
import io.meridel.wire.Codec;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.Tag;
import io.meridel.wire.WireWriter;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One encoded sample of each root type, and of each subtype and enum constant that those contain. A
 * field's value depends on its name, so exchanging two fields changes the bytes.
 */
final class FormatSamples {
  /** Each attempt gives a record other values, since its constructor may reject some. */
  private static final int MAX_ATTEMPT_COUNT = 1000;

  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  record Sample(Class<?> codecType, byte[] bytes) {}

  private final Map<String, Sample> samplesByName = new TreeMap<>();
  private final Set<Class<?>> visitedTypes = new HashSet<>();

  private FormatSamples() {}

  static Map<String, Sample> createSamples(List<Class<?>> rootTypes) {
    FormatSamples samples = new FormatSamples();
    for (Class<?> type : rootTypes) {
      if (type.isRecord()) {
        samples.addSample(formatName(type), type, createRecord(type));
      }
      samples.visitType(type);
    }
    return samples.samplesByName;
  }

  private void visitType(Type type) {
    if (type instanceof ParameterizedType list) {
      visitType(list.getActualTypeArguments()[0]);
    } else if (type instanceof Class<?> plain && plain != Batch.class && visitedTypes.add(plain)) {
      if (plain.isEnum()) {
        for (Object constant : plain.getEnumConstants()) {
          addSample(formatName(plain) + "." + ((Enum<?>) constant).name(), plain, constant);
        }
      } else if (plain.isRecord()) {
        Stream.of(plain.getRecordComponents()).forEach(field -> visitType(field.getGenericType()));
      } else if (plain.isSealed()) {
        for (Class<?> subtype : listSubtypes(plain)) {
          addSample(formatName(subtype), plain, createRecord(subtype));
          visitType(subtype);
        }
      }
    }
  }

  @SuppressWarnings("unchecked")
  private void addSample(String name, Class<?> codecType, Object value) {
    WireWriter writer = new WireWriter();
    Codec.derive((Class<Object>) codecType).write(writer, value);
    samplesByName.put(name, new Sample(codecType, writer.joinWithAttachments()));
  }

  private static Object createRecord(Class<?> type) {
    RecordComponent[] fields = type.getRecordComponents();
    for (int attempt = 0; ; attempt++) {
      int salt = attempt;
      try {
        Constructor<?> constructor =
            type.getDeclaredConstructor(
                Stream.of(fields).map(RecordComponent::getType).toArray(Class<?>[]::new));
        constructor.setAccessible(true);
        return constructor.newInstance(
            Stream.of(fields)
                .map(field -> createValue(field.getGenericType(), field.getName(), salt))
                .toArray());
      } catch (ReflectiveOperationException e) {
        if (!(e instanceof InvocationTargetException) || attempt == MAX_ATTEMPT_COUNT) {
          throw new IllegalStateException("cannot create a sample of " + type, e);
        }
      }
    }
  }

  private static Object createValue(Type type, String name, int salt) {
    int number = 1 + Math.floorMod((salt + name).repeat(2).hashCode(), 251);
    if (type instanceof ParameterizedType list) {
      return List.of(createValue(list.getActualTypeArguments()[0], name, salt));
    }
    Class<?> plain = (Class<?>) type;
    return switch (plain.getSimpleName()) {
      case "long", "Long" -> (long) number;
      case "int", "Integer" -> number;
      case "boolean", "Boolean" -> number % 2 == 1;
      case "String" -> name.equals("address") ? "host:" + number : "s" + number;
      case "byte[]" -> new byte[] {(byte) number};
      case "Frontier" -> Frontier.of(number, 2);
      case "ProducerId" -> new ProducerId(number, 3);
      case "SharedBuffer" -> SharedBuffer.wrap(ByteBuffer.wrap(new byte[] {(byte) number}));
      case "Batch" -> createBatch();
      case "Batches" -> Batches.of(createBatch());
      default ->
          plain.isEnum()
              ? plain.getEnumConstants()[0]
              : createRecord(plain.isSealed() ? listSubtypes(plain).getFirst() : plain);
    };
  }

  private static Batch createBatch() {
    BatchHeader header = (BatchHeader) createRecord(BatchHeader.class);
    byte[] encodedHeader = BatchHeader.CODEC.encode(header);
    ByteBuffer bytes = ByteBuffer.allocate(Batch.PREFIX_BYTES + encodedHeader.length);
    Batch.writeEnvelope(bytes, encodedHeader);
    return new Batch(header, SharedBuffer.wrap(bytes));
  }

  /** Returns the records of a sealed interface, by tag. */
  private static List<Class<?>> listSubtypes(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses())
            .flatMap(subtype -> listSubtypes(subtype).stream())
            .sorted(
                Comparator.comparingInt(
                    subtype -> Objects.requireNonNull(subtype.getAnnotation(Tag.class)).value()))
            .toList()
        : List.of(type);
  }

  private static String formatName(Class<?> type) {
    return type.getName().substring(type.getPackageName().length() + 1).replace('$', '.');
  }
}

package io.meridel.wire;

import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Builds the codecs that {@link Codec#derive} specifies. */
final class DerivedCodecs {
  private static final Map<Type, Codec<Object>> BASIC_CODECS =
      Map.of(
          long.class,
          create(Long.class, WireWriter::writeVarint, WireReader::readVarint),
          int.class,
          create(Integer.class, (writer, value) -> writer.writeVarint(value), WireReader::readInt),
          boolean.class,
          create(
              Boolean.class,
              (writer, value) -> writer.writeVarint(value ? 1 : 0),
              reader -> reader.readVarint() != 0),
          String.class,
          create(String.class, WireWriter::writeString, WireReader::readString),
          byte[].class,
          create(byte[].class, WireWriter::writeBytes, WireReader::readBytes),
          Frontier.class,
          create(Frontier.class, (writer, value) -> value.write(writer), Frontier::read),
          ProducerId.class,
          create(ProducerId.class, (writer, value) -> value.write(writer), ProducerId::read),
          SharedBuffer.class,
          create(SharedBuffer.class, WireWriter::addAttachment, WireReader::readAttachment),
          Batches.class,
          create(Batches.class, (writer, value) -> value.write(writer), Batches::read),
          Batch.class,
          create(
              Batch.class,
              (writer, value) -> writer.addAttachment(value.bytes()),
              reader -> Batch.parse(reader.readAttachment())));

  private DerivedCodecs() {}

  static Codec<Object> derive(Type type) {
    Codec<Object> basic =
        BASIC_CODECS.get(
            type instanceof Class<?> boxed
                ? MethodType.methodType(boxed).unwrap().returnType()
                : type);
    if (basic != null) {
      return basic;
    }
    if (type instanceof ParameterizedType generic && generic.getRawType().equals(List.class)) {
      Type elementType = generic.getActualTypeArguments()[0];
      return elementType.equals(ProducerRun.class)
          ? createRunsCodec()
          : deriveList(derive(elementType));
    }
    if (type instanceof Class<?> plain) {
      if (plain.isEnum()) {
        return deriveEnum(plain);
      }
      if (plain.isRecord()) {
        return new RecordCodec(plain);
      }
      if (plain.isSealed()) {
        return new SealedCodec(plain);
      }
    }
    throw new IllegalArgumentException("no codec for type " + type);
  }

  @SuppressWarnings("unchecked")
  private static Codec<Object> createRunsCodec() {
    return create(
        Object.class,
        (writer, runs) -> ProducerRuns.copyOf((List<ProducerRun>) runs).write(writer),
        ProducerRuns::read);
  }

  private static Codec<Object> deriveList(Codec<Object> elementCodec) {
    return create(
        List.class,
        (writer, list) -> {
          writer.writeVarint(list.size());
          for (Object element : list) {
            elementCodec.write(writer, element);
          }
        },
        reader -> {
          Object[] elements = new Object[reader.readCount(1)];
          Arrays.setAll(elements, index -> elementCodec.read(reader));
          return List.of(elements);
        });
  }

  private static Codec<Object> deriveEnum(Class<?> type) {
    List<Object> constants = List.of((Object[]) type.getEnumConstants());
    return create(
        Object.class,
        (writer, value) -> writer.writeVarint(constants.indexOf(value)),
        reader -> {
          int ordinal = reader.readInt();
          if (ordinal >= constants.size()) {
            throw new MalformedDataException(
                "unknown " + type.getSimpleName() + " value " + ordinal);
          }
          return constants.get(ordinal);
        });
  }

  private static <T> Codec<Object> create(
      Class<T> type, BiConsumer<WireWriter, T> encoder, Function<WireReader, T> decoder) {
    return new Codec<>() {
      @Override
      public void write(WireWriter writer, Object value) {
        encoder.accept(writer, type.cast(value));
      }

      @Override
      public Object read(WireReader reader) {
        return decoder.apply(reader);
      }
    };
  }
}

package io.meridel.wire;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a record as its components in declaration order. Each direction is one composed method
 * handle, which the JIT compiles like handwritten code. It is built on first use, for start time.
 */
final class RecordCodec implements Codec<Object> {
  private static final MethodType WRITE_TYPE =
      MethodType.methodType(void.class, WireWriter.class, Object.class);
  private static final MethodType READ_TYPE = MethodType.methodType(Object.class, WireReader.class);

  private final Class<?> type;
  private final RecordComponent[] components;
  private final List<Codec<Object>> codecs = new ArrayList<>();
  private volatile @Nullable MethodHandle writeHandle;
  private volatile @Nullable MethodHandle readHandle;

  RecordCodec(Class<?> type) {
    this.type = type;
    components = type.getRecordComponents();
    for (RecordComponent component : components) {
      codecs.add(DerivedCodecs.derive(component.getGenericType()));
    }
  }

  @Override
  public void write(WireWriter writer, Object value) {
    try {
      MethodHandle handle = writeHandle;
      if (handle == null) {
        handle = composeWriteHandle();
        writeHandle = handle;
      }
      handle.invokeExact(writer, value);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot read the components of " + type, e);
    }
  }

  @Override
  public Object read(WireReader reader) {
    try {
      MethodHandle handle = readHandle;
      if (handle == null) {
        handle = composeReadHandle();
        readHandle = handle;
      }
      return (Object) handle.invokeExact(reader);
    } catch (MalformedDataException | Error e) {
      throw e;
    } catch (RuntimeException e) {
      throw new MalformedDataException("invalid " + type.getSimpleName() + ": " + e.getMessage());
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call the constructor of " + type, e);
    }
  }

  private MethodHandle composeWriteHandle() throws ReflectiveOperationException {
    MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
    MethodHandle write = lookup.findVirtual(Codec.class, "write", WRITE_TYPE);
    MethodHandle handle = MethodHandles.empty(WRITE_TYPE);
    // Each fold runs before the earlier ones.
    for (int index = components.length - 1; index >= 0; index--) {
      MethodHandle accessor =
          lookup.unreflect(components[index].getAccessor()).asType(MethodType.genericMethodType(1));
      handle =
          MethodHandles.foldArguments(
              handle, MethodHandles.filterArguments(write.bindTo(codecs.get(index)), 1, accessor));
    }
    return handle;
  }

  private MethodHandle composeReadHandle() throws ReflectiveOperationException {
    MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
    MethodHandle read = lookup.findVirtual(Codec.class, "read", READ_TYPE);
    Class<?>[] types =
        Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
    MethodHandle constructor =
        lookup
            .findConstructor(type, MethodType.methodType(void.class, types))
            .asType(MethodType.genericMethodType(types.length));
    MethodHandle handle = MethodHandles.dropArguments(constructor, types.length, WireReader.class);
    for (int index = components.length - 1; index >= 0; index--) {
      handle = MethodHandles.foldArguments(handle, index, read.bindTo(codecs.get(index)));
    }
    return handle;
  }
}

package io.meridel.wire;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes a record as its components in declaration order. */
final class RecordCodec implements Codec<Object> {
  private final List<Method> accessors = new ArrayList<>();
  private final List<Codec<Object>> codecs = new ArrayList<>();
  private final Constructor<?> constructor;

  /** The number of components before the first {@link Appended} one. */
  private final int requiredCount;

  /**
   * Writes all components. The JVM compiles a frequently used handle into one method, with the
   * accessors and the codecs inlined. It is built on first use, since most types are rare.
   */
  private @Nullable MethodHandle componentWriter;

  RecordCodec(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    for (RecordComponent component : components) {
      Method accessor = component.getAccessor();
      accessor.setAccessible(true);
      accessors.add(accessor);
      codecs.add(DerivedCodecs.derive(component.getGenericType()));
    }
    requiredCount =
        (int)
            Arrays.stream(components)
                .takeWhile(component -> !component.isAnnotationPresent(Appended.class))
                .count();
    try {
      constructor =
          type.getDeclaredConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    } catch (NoSuchMethodException e) {
      throw new IllegalArgumentException(type + " has no canonical constructor", e);
    }
    constructor.setAccessible(true);
  }

  @Override
  public void write(WireWriter writer, Object value) {
    try {
      MethodHandle handle = componentWriter;
      if (handle == null) {
        handle = createComponentWriter();
        componentWriter = handle;
      }
      handle.invokeExact(writer, value);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot read the components of " + value.getClass(), e);
    }
  }

  private MethodHandle createComponentWriter() throws ReflectiveOperationException {
    MethodHandles.Lookup lookup = MethodHandles.lookup();
    MethodType type = MethodType.methodType(void.class, WireWriter.class, Object.class);
    MethodHandle write = lookup.findVirtual(Codec.class, "write", type);
    MethodHandle result = MethodHandles.empty(type);
    for (int index = codecs.size() - 1; index >= 0; index--) {
      MethodHandle accessor =
          lookup.unreflect(accessors.get(index)).asType(MethodType.genericMethodType(1));
      result =
          MethodHandles.foldArguments(
              result, MethodHandles.filterArguments(write.bindTo(codecs.get(index)), 1, accessor));
    }
    return result;
  }

  @Override
  public Object read(WireReader reader) {
    Object[] arguments = new Object[codecs.size()];
    for (int index = 0; index < arguments.length; index++) {
      // One zero byte is the encoding of each default.
      boolean isAbsent = index >= requiredCount && !reader.hasRemaining();
      arguments[index] = codecs.get(index).read(isAbsent ? new WireReader(new byte[1]) : reader);
    }
    try {
      return constructor.newInstance(arguments);
    } catch (InvocationTargetException e) {
      throw new MalformedDataException(
          "invalid "
              + constructor.getDeclaringClass().getSimpleName()
              + ": "
              + e.getTargetException().getMessage());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot call " + constructor, e);
    }
  }
}

package io.meridel.wire;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Encodes a record as its components in declaration order. */
final class RecordCodec implements Codec<Object> {
  private final List<Method> accessors = new ArrayList<>();
  private final List<Codec<Object>> codecs = new ArrayList<>();
  private final Constructor<?> constructor;

  /** The number of components before the first {@link Appended} one. */
  private final int requiredCount;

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
      for (int index = 0; index < codecs.size(); index++) {
        codecs.get(index).write(writer, accessors.get(index).invoke(value));
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot read the components of " + value.getClass(), e);
    }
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

package io.meridel.testing.simulation;

import io.meridel.core.node.Node;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Estimates the memory that a node retains, without the simulator's own objects and disks. */
final class HeapEstimator {
  private static final int HEADER_BYTES = 16;
  private static final int ENTRY_BYTES = 32;

  private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
  private final ArrayDeque<Reference> unvisited = new ArrayDeque<>();

  /** The last field on the path to the object that is being visited. */
  private String owner = "";

  private record Reference(Object object, String owner) {}

  private final boolean countsBuffers;

  private HeapEstimator(boolean countsBuffers) {
    this.countsBuffers = countsBuffers;
  }

  /** Returns the bytes that are reachable from {@code root}, with the content of byte buffers. */
  static long estimateTotalBytes(Object root) {
    return new HeapEstimator(true)
        .visitAll(root).values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns the bytes that are reachable from {@code node}, by the last field on their path. */
  static Map<String, Long> estimateBytes(Node node) {
    return new HeapEstimator(false).visitAll(node);
  }

  private Map<String, Long> visitAll(Object root) {
    Map<String, Long> bytesByField = new TreeMap<>();
    add(root);
    while (!unvisited.isEmpty()) {
      Reference next = unvisited.remove();
      owner = next.owner();
      bytesByField.merge(next.owner(), HEADER_BYTES + visit(next.object()), Long::sum);
    }
    return bytesByField;
  }

  private long visit(Object object) {
    return switch (object) {
      case Map<?, ?> map -> {
        map.keySet().forEach(this::add);
        map.values().forEach(this::add);
        yield (long) ENTRY_BYTES * map.size();
      }
      case Collection<?> collection -> {
        collection.forEach(this::add);
        yield (long) (collection instanceof Set ? ENTRY_BYTES : Integer.BYTES) * collection.size();
      }
      case Object[] array -> visit(Arrays.asList(array));
      case byte[] bytes -> bytes.length;
      case ByteBuffer buffer when countsBuffers -> buffer.capacity();
      default ->
          (long) Long.BYTES
              * (object.getClass().isArray() ? Array.getLength(object) : visitFields(object));
    };
  }

  private int visitFields(Object object) {
    int fieldCount = 0;
    for (Class<?> type = object.getClass();
        type.getName().startsWith("io.meridel");
        type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())) {
          fieldCount++;
          owner = type.getSimpleName() + "." + field.getName();
          add(field.getType().isPrimitive() ? null : readField(field, object));
        }
      }
    }
    return fieldCount;
  }

  private void add(Object object) {
    if (object != null
        && !object.getClass().getPackageName().contains(".simulat")
        && visited.add(object)) {
      unvisited.add(new Reference(object, owner));
    }
  }

  private static Object readField(Field field, Object object) {
    try {
      field.setAccessible(true);
      return field.get(object);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("cannot read field " + field, e);
    }
  }
}

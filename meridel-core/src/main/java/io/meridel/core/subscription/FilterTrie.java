package io.meridel.core.subscription;

import io.meridel.wire.message.SubjectFilter;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Maps subject filters to values. The cost of a match depends on the subject's levels and on the
 * matching filters, not on the number of filters. Not thread-safe.
 */
public final class FilterTrie<T> {
  /** A parsed level, and its node in a trie. */
  private static final int LEVEL_BYTES = 256;

  private static final int CHARACTER_BYTES = 4;

  private final Level<T> root = new Level<>();

  /** Wildcards are ordinary keys of {@code children}, because no subject contains them. */
  private static final class Level<T> {
    final Map<String, Level<T>> children = HashMap.newHashMap(1);
    final Set<T> values = LinkedHashSet.newLinkedHashSet(1);
  }

  /** Estimates the heap that a subscription keeps for {@code filter}. */
  public static long estimateBytes(String filter) {
    return LEVEL_BYTES * countLevels(filter) + (long) CHARACTER_BYTES * filter.length();
  }

  public static long countLevels(String filter) {
    return 1 + filter.chars().filter(next -> next == '/').count();
  }

  public void add(SubjectFilter filter, T value) {
    Level<T> level = root;
    for (String name : splitLevels(filter)) {
      level = level.children.computeIfAbsent(name, _ -> new Level<>());
    }
    level.values.add(value);
  }

  public void remove(SubjectFilter filter, T value) {
    remove(root, splitLevels(filter), 0, value);
  }

  public boolean isEmpty() {
    return root.children.isEmpty();
  }

  /** Passes each value to {@code consumer} once for each of its filters that match the subject. */
  public void forEachMatch(String subject, Consumer<T> consumer) {
    match(root, subject, 0, consumer);
  }

  /** {@code start} is the index of the next level, or past the length if none remains. */
  private void match(Level<T> level, String subject, int start, Consumer<T> consumer) {
    Level<T> remainder = level.children.get("#");
    if (remainder != null) {
      remainder.values.forEach(consumer);
    }
    if (start > subject.length()) {
      level.values.forEach(consumer);
      return;
    }
    int separator = subject.indexOf('/', start);
    int end = separator < 0 ? subject.length() : separator;
    Level<T> literal = level.children.get(subject.substring(start, end));
    if (literal != null) {
      match(literal, subject, end + 1, consumer);
    }
    Level<T> wildcard = level.children.get("+");
    if (wildcard != null) {
      match(wildcard, subject, end + 1, consumer);
    }
  }

  /** Returns whether {@code level} is now empty. */
  private boolean remove(Level<T> level, String[] names, int depth, T value) {
    if (depth == names.length) {
      level.values.remove(value);
    } else {
      Level<T> child = level.children.get(names[depth]);
      if (child != null && remove(child, names, depth + 1, value)) {
        level.children.remove(names[depth]);
      }
    }
    return level.values.isEmpty() && level.children.isEmpty();
  }

  private static String[] splitLevels(SubjectFilter filter) {
    return filter.toString().split("/", -1);
  }
}

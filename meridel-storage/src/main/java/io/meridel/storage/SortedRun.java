package io.meridel.storage;

import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of a {@link RunTable}, sorted by key.
 *
 * @param <K> the type of the keys
 * @param <V> the type of the values
 */
interface SortedRun<K, V> {
  Manifest.Run describe();

  @Nullable V findValue(K key);

  /** Iterates over the entries with keys above {@code after}, or over all if that is null. */
  Iterator<Map.Entry<K, V>> iterateAfter(@Nullable K after);
}

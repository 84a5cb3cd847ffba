package io.meridel.storage;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A cache with a bound on the total weight of its values. The newest entry always stays, so that a
 * value above the bound is not loaded again for each use.
 *
 * @param <K> the type of the keys
 * @param <V> the type of the values
 */
final class LruCache<K, V> {
  private final Map<K, V> entries = new LinkedHashMap<>(16, 0.75f, true);
  private final long maxWeight;
  private final ToLongFunction<V> weigher;
  private final Consumer<V> evictionListener;
  private long weight;

  LruCache(long maxWeight, ToLongFunction<V> weigher, Consumer<V> evictionListener) {
    this.maxWeight = maxWeight;
    this.weigher = weigher;
    this.evictionListener = evictionListener;
  }

  LruCache(long maxWeight, ToLongFunction<V> weigher) {
    this(maxWeight, weigher, _ -> {});
  }

  @Nullable V get(K key) {
    return entries.get(key);
  }

  void put(K key, V value) {
    weight += weigher.applyAsLong(value);
    V replaced = entries.put(key, value);
    if (replaced != null) {
      discard(replaced);
    }
    Iterator<V> oldestFirst = entries.values().iterator();
    while (weight > maxWeight && entries.size() > 1) {
      V oldest = oldestFirst.next();
      oldestFirst.remove();
      discard(oldest);
    }
  }

  void clear() {
    entries.values().forEach(this::discard);
    entries.clear();
  }

  private void discard(V value) {
    weight -= weigher.applyAsLong(value);
    evictionListener.accept(value);
  }
}

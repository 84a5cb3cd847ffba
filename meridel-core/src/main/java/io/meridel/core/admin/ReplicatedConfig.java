package io.meridel.core.admin;

import io.meridel.wire.ControlRecord;
import io.meridel.wire.ControlRecord.ConfigEntry;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The settings that operators change in a running cluster: a last-writer-wins register for each
 * key. A change overrides all that its server had delivered, and wall clocks order concurrent ones.
 */
public final class ReplicatedConfig {
  private static final Comparator<ConfigEntry> PRECEDENCE =
      Comparator.comparingLong(ConfigEntry::version).thenComparing(ConfigEntry::value);

  private final Map<String, ConfigEntry> entriesByKey = new TreeMap<>();
  private BiConsumer<String, String> listener = (_, _) -> {};
  private long highestVersion;

  /** Passes each key and value to {@code newListener}, now and during each later delivery. */
  public void setListener(BiConsumer<String, String> newListener) {
    listener = newListener;
    entriesByKey.forEach((key, entry) -> listener.accept(key, entry.value()));
  }

  public @Nullable ConfigEntry findEntry(String key) {
    return entriesByKey.get(key);
  }

  List<ControlRecord> createRecords(Map<String, String> valuesByKey, long wallMillis) {
    highestVersion = Math.max(highestVersion + 1, wallMillis);
    return valuesByKey.entrySet().stream()
        .<ControlRecord>map(next -> new ConfigEntry(next.getKey(), next.getValue(), highestVersion))
        .toList();
  }

  void apply(ConfigEntry entry) {
    highestVersion = Math.max(highestVersion, entry.version());
    ConfigEntry previous = entriesByKey.get(entry.key());
    if (previous == null || PRECEDENCE.compare(previous, entry) < 0) {
      entriesByKey.put(entry.key(), entry);
      listener.accept(entry.key(), entry.value());
    }
  }

  List<ControlRecord> listRecords() {
    return List.copyOf(entriesByKey.values());
  }
}

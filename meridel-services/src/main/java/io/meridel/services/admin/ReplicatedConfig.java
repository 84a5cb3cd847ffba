package io.meridel.services.admin;

import io.meridel.wire.ControlRecord;
import io.meridel.wire.ControlRecord.ConfigEntry;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.AdminFrame;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The settings that operators change in a running cluster: a last-writer-wins register for each
 * key. A change overrides all that its server had delivered, and wall clocks order concurrent ones.
 */
public final class ReplicatedConfig {
  private static final int MAX_PAGE_CHARACTERS = 32 << 10;
  private static final Comparator<ConfigEntry> PRECEDENCE =
      Comparator.comparingLong(ConfigEntry::version).thenComparing(ConfigEntry::value);

  private final TreeMap<String, ConfigEntry> entriesByKey = new TreeMap<>();
  private Consumer<ConfigEntry> listener = _ -> {};
  private long highestVersion;
  private long digest;

  /** Passes each entry to {@code newListener}, now and during each later delivery. */
  public void setListener(Consumer<ConfigEntry> newListener) {
    listener = newListener;
    entriesByKey.values().forEach(listener);
  }

  public @Nullable ConfigEntry findEntry(String key) {
    return entriesByKey.get(key);
  }

  List<ConfigEntry> listEntries(String keyPrefix) {
    return List.copyOf(entriesByKey.subMap(keyPrefix, keyPrefix + Character.MAX_VALUE).values());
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
    if (isNewer(entry)) {
      entriesByKey.put(entry.key(), entry);
      digest ^= hashEntry(entry) ^ (previous == null ? 0 : hashEntry(previous));
      listener.accept(entry);
    }
  }

  boolean isNewer(ConfigEntry entry) {
    ConfigEntry previous = entriesByKey.get(entry.key());
    return previous == null || PRECEDENCE.compare(previous, entry) < 0;
  }

  long getDigest() {
    return digest;
  }

  AdminFrame.ConfigPage answerQuery(AdminFrame.ConfigQuery query) {
    List<ConfigEntry> page = new ArrayList<>();
    int characterCount = 0;
    for (ConfigEntry entry : entriesByKey.tailMap(query.afterKey(), false).values()) {
      if (characterCount >= MAX_PAGE_CHARACTERS || query.knownDigests().contains(digest)) {
        break;
      }
      page.add(entry);
      characterCount += entry.key().length() + entry.value().length();
    }
    return new AdminFrame.ConfigPage(digest, page);
  }

  private static long hashEntry(ConfigEntry entry) {
    return Ids.mix(Ids.hashName(entry.key()), entry.version());
  }

  List<ControlRecord> listRecords() {
    return List.copyOf(entriesByKey.values());
  }
}

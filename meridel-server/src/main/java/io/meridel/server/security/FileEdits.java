package io.meridel.server.security;

import io.meridel.server.config.JsonFiles;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides which replicated changes the edits of this server's users file have overridden. A change
 * that is overridden stays so, whatever the file says later.
 *
 * <p>An edit overrides the change that this server had delivered. For a change that arrives later,
 * its version and the time of the edit decide. An edit that only gives the file what the change's
 * own server had overrides nothing.
 *
 * <p>A change of 0.2.0 names only the hash of the whole entry. It lapses where the entry differs,
 * unless a server at which it applies has the same value, which shows that this was not edited.
 */
public final class FileEdits {
  static final String ABSENT = "absent";

  private static final String KEY_PREFIX = "file/";

  /** Its local value shows that a key with no observation was absent from the file. */
  private static final String INITIALIZED_KEY = "initialized";

  /** Where the decisions outlast the process. Calls must not block. */
  public interface Storage {
    /** Stores a value in this server's log. */
    void storeLocal(String key, String value);

    /** Sets an entry of the replicated configuration. */
    void announce(String key, String value);
  }

  /**
   * What this server knows about one key of {@link UserChanges}.
   *
   * @param hash of the file's value
   * @param editedAtMillis when the file got that value, or 0 if it always had it
   * @param generation the user's generation in the change with {@code changeVersion}
   * @param changeVersion the version of the change to which {@code overridden} refers, or 0
   * @param lapsed whether that change is one of 0.2.0 that does not apply by its rule
   * @param initialVersion the highest version of a change that can have preceded the file that this
   *     disk read first, or 0
   */
  public record Observation(
      String hash,
      long editedAtMillis,
      long generation,
      long changeVersion,
      boolean overridden,
      boolean lapsed,
      long initialVersion) {
    private boolean keepsChange() {
      return !overridden && !lapsed;
    }
  }

  /**
   * A delivered change.
   *
   * @param fileHash the file's value at the change's server, or null in a change of 0.2.0
   * @param appliesAtUpgrade whether 0.2.0 would apply the change to this server's file
   */
  record Change(
      long generation, long version, @Nullable String fileHash, boolean appliesAtUpgrade) {}

  private final String serverName;
  private final Storage storage;
  private final Map<String, Observation> observationsByKey = new HashMap<>();

  /** The decisions that servers have announced, by key and server. */
  private final Map<String, Map<String, Observation>> announcedByKey = new HashMap<>();

  /** The keys that were changed since the file was last read, and so perhaps after an edit. */
  private final Set<String> recentKeys = new HashSet<>();

  private boolean initialized;

  FileEdits(String serverName, Storage storage) {
    this.serverName = serverName;
    this.storage = storage;
  }

  void restore(Map<String, String> localValues) {
    localValues.forEach(
        (key, value) -> {
          if (key.equals(KEY_PREFIX + INITIALIZED_KEY)) {
            initialized = true;
          } else if (key.startsWith(KEY_PREFIX)) {
            Observation observation = JsonFiles.parse(value, Observation.class);
            observationsByKey.put(key.substring(KEY_PREFIX.length()), observation);
            announceIfOverridden(key.substring(KEY_PREFIX.length()), observation);
          }
        });
  }

  /** Returns the key that a replicated entry announces an override for, or null for any other. */
  @Nullable String applyEntry(String entryKey, String value) {
    String[] parts = entryKey.split("/", 3);
    if (!entryKey.startsWith(KEY_PREFIX) || parts.length < 3) {
      return null;
    }
    announcedByKey
        .computeIfAbsent(parts[2], _ -> new HashMap<>())
        .put(parts[1], JsonFiles.parse(value, Observation.class));
    return parts[2];
  }

  Set<String> listKeys() {
    return observationsByKey.keySet();
  }

  void markRecent(String key) {
    recentKeys.add(key);
  }

  /** Follows the {@link #observe} calls for one read of the file. */
  void completeRead() {
    recentKeys.clear();
    if (!initialized) {
      initialized = true;
      storage.storeLocal(KEY_PREFIX + INITIALIZED_KEY, "");
    }
  }

  /** Returns whether an edit has removed {@code key} from this server's file. */
  boolean isRemovedByEdit(String key) {
    Observation observation = observationsByKey.get(key);
    return observation != null && observation.hash.equals(ABSENT) && observation.editedAtMillis > 0;
  }

  boolean isOverridden(String key, long changeVersion) {
    Observation observation = observationsByKey.get(key);
    return observation != null
        && !observation.keepsChange()
        && observation.changeVersion == changeVersion;
  }

  /** Takes the file's {@code hash} and the latest {@code change} of {@code key} into account. */
  void observe(String key, String hash, long modifiedAtMillis, @Nullable Change change) {
    Observation previous = observationsByKey.get(key);
    boolean edited = initialized && !hash.equals(previous == null ? ABSENT : previous.hash);
    long editedAtMillis =
        edited ? modifiedAtMillis : previous == null ? 0 : previous.editedAtMillis;
    long generation = previous == null ? 0 : previous.generation;
    long changeVersion = previous == null ? 0 : previous.changeVersion;
    boolean overridden = previous != null && previous.overridden;
    boolean lapsed = previous != null && previous.lapsed;
    long initialVersion =
        previous != null
            ? previous.initialVersion
            : initialized ? 0 : Math.max(modifiedAtMillis, change == null ? 0 : change.version);
    if (change != null && change.generation > generation) {
      // It replaces the change of a removed namesake, even one with a higher version.
      if (!overridden && !edited && changeVersion > editedAtMillis) {
        // An edit that the namesake's change has replaced precedes all changes from now on.
        editedAtMillis = Math.min(editedAtMillis, 1);
      }
      generation = change.generation;
      changeVersion = 0;
    }
    // After damage to the log, the latest change that was observed is delivered again later.
    if (change != null && change.generation == generation && change.version >= changeVersion) {
      boolean differs = !hash.equals(change.fileHash);
      boolean precedesEdit = differs && change.version < editedAtMillis;
      if (change.version > changeVersion) {
        overridden = change.fileHash != null && precedesEdit;
        lapsed =
            change.fileHash == null
                && (!change.appliesAtUpgrade
                    || isAnnounced(key, hash, change.version, Observation::lapsed));
      } else {
        overridden |= edited && (recentKeys.contains(key) ? precedesEdit : differs);
      }
      changeVersion = change.version;
      overridden |= isOverrideAnnounced(key, hash, change.version, initialVersion);
      lapsed = lapsed && !isAnnounced(key, hash, change.version, Observation::keepsChange);
    }
    Observation next =
        new Observation(
            hash, editedAtMillis, generation, changeVersion, overridden, lapsed, initialVersion);
    if (!next.equals(previous)) {
      observationsByKey.put(key, next);
      storage.storeLocal(KEY_PREFIX + key, JsonFiles.formatLine(next));
      announceIfOverridden(key, next);
    }
    if (change != null
        && change.fileHash == null
        && next.keepsChange()
        && (!change.appliesAtUpgrade
            || isAnnounced(key, hash, changeVersion, Observation::lapsed))) {
      // The rule of 0.2.0 has decided otherwise at another server, or would on an empty disk.
      announceObservation(key, next);
    }
    if (edited) {
      // Later changes get a higher version than this entry, even if this server's clock is ahead.
      storage.announce(KEY_PREFIX + serverName, Long.toString(modifiedAtMillis));
    }
  }

  /**
   * A server that is new or has lost its disk has seen no edit, so it follows the servers with the
   * same value. A server that was stopped can also have missed the entry that is now removed.
   */
  private boolean isOverrideAnnounced(
      String key, String hash, long changeVersion, long initialVersion) {
    return announcedByKey.getOrDefault(key, Map.of()).entrySet().stream()
        .filter(
            entry -> entry.getValue().overridden && entry.getValue().changeVersion == changeVersion)
        .anyMatch(
            entry ->
                entry.getKey().equals(serverName)
                    || (entry.getValue().hash.equals(hash)
                        && (changeVersion <= initialVersion
                            || (hash.equals(ABSENT) && entry.getValue().editedAtMillis > 0))));
  }

  private boolean isAnnounced(
      String key, String hash, long changeVersion, Predicate<Observation> decision) {
    return announcedByKey.getOrDefault(key, Map.of()).values().stream()
        .anyMatch(
            other ->
                decision.test(other)
                    && other.changeVersion == changeVersion
                    && other.hash.equals(hash));
  }

  private void announceIfOverridden(String key, Observation observation) {
    if (!observation.keepsChange()) {
      announceObservation(key, observation);
    }
  }

  private void announceObservation(String key, Observation observation) {
    storage.announce(KEY_PREFIX + serverName + "/" + key, JsonFiles.formatLine(observation));
  }
}

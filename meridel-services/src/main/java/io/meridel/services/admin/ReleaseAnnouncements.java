package io.meridel.services.admin;

import io.meridel.protocol.runtime.Context;
import io.meridel.wire.ControlRecord.ConfigEntry;
import io.meridel.wire.Release;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Each server's version and supported feature level, as entries of the {@link ReplicatedConfig}.
 * They inform the operator and prove nothing, since a server may have been rolled back since.
 */
final class ReleaseAnnouncements {
  record Announcement(String version, int supportedLevel) {}

  /** The value of a key is the level, a space and the version. */
  private static final String KEY_PREFIX = "release/";

  private final ReplicatedConfig config;
  private final ConfigAnnouncer announcer;
  private final String ownName;
  private final String ownKey;
  private final Announcement own;
  private @Nullable ConfigEntry lastOwnEntry;
  private boolean enabled;

  ReleaseAnnouncements(Context context, ReplicatedConfig config, ConfigAnnouncer announcer) {
    this.config = config;
    this.announcer = announcer;
    ownName = context.getSelf().name();
    ownKey = KEY_PREFIX + ownName;
    Release release = context.getConfig().release();
    own = new Announcement(release.version(), release.supportedLevel());
  }

  void enable() {
    enabled = true;
    announcer.announceEntry(ownKey, own.supportedLevel() + " " + own.version());
  }

  /** An entry of an earlier process can be delivered after this one's, and override it. */
  void tick() {
    if (enabled && !Objects.equals(config.findEntry(ownKey), lastOwnEntry)) {
      lastOwnEntry = config.findEntry(ownKey);
      enable();
    }
  }

  @Nullable Announcement findAnnouncement(String serverName) {
    if (serverName.equals(ownName)) {
      return own;
    }
    ConfigEntry entry = config.findEntry(KEY_PREFIX + serverName);
    if (entry == null) {
      return null;
    }
    String[] fields = entry.value().split(" ", -1);
    return new Announcement(fields[1], Integer.parseInt(fields[0]));
  }
}

package io.meridel.services.admin;

import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.sequencing.Publishing;
import io.meridel.wire.ControlRecord.ConfigEntry;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Publishes the entries of the {@link ReplicatedConfig} that describe this server. */
public final class ConfigAnnouncer {
  private final Context context;
  private final ReplicatedConfig config;
  private final Publishing publishing;
  private final BooleanSupplier canPublish;
  private final Map<String, String> pendingValues = new LinkedHashMap<>();

  public ConfigAnnouncer(
      Context context, ReplicatedConfig config, Publishing publishing, BooleanSupplier canPublish) {
    this.context = context;
    this.config = config;
    this.publishing = publishing;
    this.canPublish = canPublish;
  }

  /** Publishes {@code value} once, when this server has caught up, unless {@code key} has it. */
  public void announceEntry(String key, String value) {
    pendingValues.put(key, value);
  }

  /** Returns whether this server has caught up and can store a control record. */
  boolean canPublish() {
    return canPublish.getAsBoolean();
  }

  void tick() {
    if (pendingValues.isEmpty() || !canPublish()) {
      return;
    }
    pendingValues.forEach(
        (key, value) -> {
          ConfigEntry entry = config.findEntry(key);
          if (entry == null || !entry.value().equals(value)) {
            config
                .createRecords(Map.of(key, value), context.getWallMillis())
                .forEach(record -> publishing.publishControl(record, _ -> {}));
          }
        });
    pendingValues.clear();
  }
}

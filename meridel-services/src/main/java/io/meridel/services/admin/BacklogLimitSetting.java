package io.meridel.services.admin;

import io.meridel.protocol.backlog.LinkLimits;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.wire.ControlRecord.ConfigEntry;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.peer.AdminFrame;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The limits on backlog between pairs of sites, as entries of the {@link ReplicatedConfig}. An
 * entry from a split or a merge is delivered only after the backlog that it limits, so each server
 * also pushes these entries to its neighbours.
 */
public final class BacklogLimitSetting {
  private static final String KEY_PREFIX = "backlog-limit/";

  /** The period in which unchanged entries are repeated, in case they were lost. */
  private static final long REPEAT_INTERVAL_MICROS = 30 * Context.SECOND;

  private final Context context;
  private final Links links;
  private final ReplicatedConfig config;
  private final LinkLimits limits;

  /** The epoch of each link that has carried {@link #entries}. */
  private final Map<Long, Long> pushedEpochsByServer = new HashMap<>();

  private List<ConfigEntry> entries = List.of();
  private long configDigest;
  private long repeatedAt;

  public BacklogLimitSetting(
      Context context, Links links, ReplicatedConfig config, LinkLimits limits) {
    this.context = context;
    this.links = links;
    this.config = config;
    this.limits = limits;
  }

  /** Returns the change that sets a limit. A {@code bytesPerSecond} of 0 removes it. */
  public ConfigChange.Request createRequest(
      String firstSite, String secondSite, long bytesPerSecond, String result) {
    for (String site : List.of(firstSite, secondSite)) {
      if (!links.getRoster().getSites().contains(site)) {
        throw new AdminException(
            ErrorCode.NOT_FOUND,
            "the roster has no site \"%s\"; its sites are %s"
                .formatted(site, String.join(", ", links.getRoster().getSites())));
      }
    }
    if (firstSite.equals(secondSite)) {
      throw AdminException.createConflict(
          "a backlog limit needs two different sites, but both are " + firstSite);
    }
    return new ConfigChange.Request(
        new LinkedHashMap<>(
            Map.of(formatKey(firstSite, secondSite), Long.toString(bytesPerSecond))),
        List.of(),
        result);
  }

  void tick() {
    if (configDigest != config.getDigest()) {
      configDigest = config.getDigest();
      applyEntries(config.listEntries(KEY_PREFIX));
    }
    if (entries.isEmpty()) {
      return;
    }
    if (context.getAge(repeatedAt) > REPEAT_INTERVAL_MICROS) {
      repeatedAt = context.getNow();
      pushedEpochsByServer.clear();
    }
    for (Peer peer : links.getLivePeers()) {
      Long pushedEpoch = pushedEpochsByServer.put(peer.getId(), peer.getEpoch());
      if (pushedEpoch == null || pushedEpoch != peer.getEpoch()) {
        peer.send(new AdminFrame.ConfigPush(entries));
      }
    }
  }

  private void applyEntries(List<ConfigEntry> newEntries) {
    if (newEntries.equals(entries)) {
      return;
    }
    entries = newEntries;
    pushedEpochsByServer.clear();
    for (ConfigEntry entry : entries) {
      List<String> sites = List.of(entry.key().substring(KEY_PREFIX.length()).split("/", 2));
      int ownIndex = sites.indexOf(context.getSelf().site());
      if (ownIndex >= 0) {
        limits.setBytesPerSecond(sites.get(1 - ownIndex), Long.parseLong(entry.value()));
      }
    }
  }

  private static String formatKey(String firstSite, String secondSite) {
    return firstSite.compareTo(secondSite) <= 0
        ? KEY_PREFIX + firstSite + "/" + secondSite
        : formatKey(secondSite, firstSite);
  }
}

package io.meridel.services.admin;

import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.storage.Log;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.peer.AdminFrame;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies the {@link ReplicatedConfig} from neighbours while this server refuses sends. A full log
 * delivers nothing, and the changes that would free it or lock a user out are among its backlog.
 * Registers merge in any order, and a neighbour has only entries that are stored.
 */
public final class ConfigFetcher {
  private static final long INTERVAL_MICROS = 2 * Context.SECOND;

  private final Context context;
  private final Links links;
  private final Journal journal;
  private final ReplicatedConfig config;
  private final BooleanSupplier isBlocked;
  private long activeAtMicros;
  private int roundCount;

  /** The digest of the last configuration that was copied whole. */
  private long mergedDigest;

  /** The digest at the first page of the present copy. */
  private @Nullable Long copiedDigest;

  private @Nullable Peer source;

  public ConfigFetcher(
      Context context,
      Links links,
      Journal journal,
      ReplicatedConfig config,
      BooleanSupplier isBlocked) {
    this.context = context;
    this.links = links;
    this.journal = journal;
    this.config = config;
    this.isBlocked = isBlocked;
    activeAtMicros = context.getNow();
  }

  void tick() {
    if (context.getAge(activeAtMicros) < INTERVAL_MICROS) {
      return;
    }
    activeAtMicros = context.getNow();
    List<Peer> peers = isBlocked.getAsBoolean() ? links.getLivePeers() : List.of();
    if (!peers.isEmpty()) {
      source = peers.get(Math.floorMod(roundCount++, peers.size()));
      copiedDigest = null;
      source.send(new AdminFrame.ConfigQuery(List.of(config.getDigest(), mergedDigest), ""));
    }
  }

  /** Applies the entries of a neighbour that are newer than this server's. */
  void mergeEntries(List<ControlRecord.ConfigEntry> entries) {
    for (ControlRecord.ConfigEntry entry : entries) {
      if (config.isNewer(entry)) {
        if (hasSpaceFor(entry)) {
          journal.append(new JournalRecord.ConfigFetched(entry));
        }
        config.apply(entry);
      }
    }
  }

  void onPage(Peer sender, AdminFrame.ConfigPage page) {
    mergeEntries(page.entries());
    if (!sender.equals(source)) {
      return;
    }
    if (page.entries().isEmpty()) {
      mergedDigest = Objects.requireNonNullElse(copiedDigest, mergedDigest);
      source = null;
    } else {
      activeAtMicros = context.getNow();
      copiedDigest = Objects.requireNonNullElse(copiedDigest, page.digest());
      sender.send(new AdminFrame.ConfigQuery(List.of(), page.entries().getLast().key()));
    }
  }

  /**
   * A record is stored in its segment, in the index and in two checkpoints. An entry that would
   * take a full log over its budget stays in memory until its delivery or a checkpoint.
   */
  private boolean hasSpaceFor(ControlRecord.ConfigEntry entry) {
    Log log = context.getLog();
    long storedBytes = 4L * (entry.key().length() + entry.value().length());
    return storedBytes + log.getNominalSegmentBytes() / 2 < log.getBudgetedAppendableBytes();
  }
}

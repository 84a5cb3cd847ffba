package io.meridel.services.session;

import io.meridel.protocol.runtime.Context;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The epochs of the wills that must not be published, and whose removals are not stored. A removal
 * needs a second server, so while it is late, this server's own journal has the epoch.
 */
final class WillWithdrawals {
  private static final long TIMEOUT_MICROS = 100 * Context.MILLISECOND;
  private static final String KEY_PREFIX = "wills/withdrawn/";

  /** A change rewrites a whole local value, so the epochs are spread over this many. */
  private static final int SHARD_COUNT = 64;

  private final Context context;
  private final SessionEnvironment environment;
  private final Set<Long> pendingEpochs = new HashSet<>();

  /** The pending withdrawals that are not journaled, from the oldest. */
  private final LinkedHashMap<Long, Long> startMicrosByEpoch = new LinkedHashMap<>();

  /** Empty until the local values are read. */
  private final List<Set<Long>> shards = new ArrayList<>();

  private final Set<Integer> changedShards = new TreeSet<>();

  WillWithdrawals(Context context, SessionEnvironment environment) {
    this.context = context;
    this.environment = environment;
  }

  void add(long epoch) {
    pendingEpochs.add(epoch);
    startMicrosByEpoch.put(epoch, context.getNow());
  }

  /** Notes that the removal is stored. */
  void remove(long epoch) {
    pendingEpochs.remove(epoch);
    startMicrosByEpoch.remove(epoch);
    if (getShard(epoch).remove(epoch)) {
      changedShards.add(computeShardIndex(epoch));
    }
  }

  boolean hasPending() {
    return !pendingEpochs.isEmpty();
  }

  boolean isJournaled(long epoch) {
    return getShard(epoch).contains(epoch);
  }

  /** Returns whether an earlier start has left an epoch whose will this one has not withdrawn. */
  boolean hasInherited() {
    return streamInherited().findAny().isPresent();
  }

  void removeInherited() {
    streamInherited().toList().forEach(this::remove);
  }

  /** Journals the late withdrawals, and all if removals are {@code blocked}. */
  void flush(boolean blocked) {
    while (!startMicrosByEpoch.isEmpty()) {
      Map.Entry<Long, Long> oldest = startMicrosByEpoch.firstEntry();
      if (!blocked && context.getAge(oldest.getValue()) <= TIMEOUT_MICROS) {
        break;
      }
      long epoch = oldest.getKey();
      startMicrosByEpoch.remove(epoch);
      getShard(epoch).add(epoch);
      changedShards.add(computeShardIndex(epoch));
    }
    for (int index : changedShards) {
      environment.storeLocalValue(
          KEY_PREFIX + index,
          shards.get(index).stream().map(Object::toString).collect(Collectors.joining(",")));
    }
    changedShards.clear();
  }

  private Stream<Long> streamInherited() {
    return getShards().stream()
        .flatMap(Set::stream)
        .filter(epoch -> !pendingEpochs.contains(epoch));
  }

  private Set<Long> getShard(long epoch) {
    return getShards().get(computeShardIndex(epoch));
  }

  private List<Set<Long>> getShards() {
    while (shards.size() < SHARD_COUNT) {
      String text = environment.findLocalValue(KEY_PREFIX + shards.size());
      shards.add(
          Stream.of(Objects.requireNonNullElse(text, "").split(","))
              .filter(part -> !part.isEmpty())
              .map(Long::valueOf)
              .collect(Collectors.toCollection(TreeSet::new)));
    }
    return shards;
  }

  /** The low bits of an epoch are random. */
  private static int computeShardIndex(long epoch) {
    return Math.floorMod(epoch, SHARD_COUNT);
  }
}

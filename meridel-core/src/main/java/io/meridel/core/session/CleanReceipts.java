package io.meridel.core.session;

import io.meridel.core.runtime.Context;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The fingerprints of the last retained messages of clients without a persistent session. Each
 * causally precedes its message. So a server that has a client's complete list, without some
 * fingerprint, has delivered neither that message nor a successor of it. That needs no quorum.
 */
final class CleanReceipts {
  private static final int MAX_COUNT_PER_CLIENT = 256;

  /** A client that has kept sending new messages for so long has the earlier acknowledgements. */
  private static final long MIN_AGE_MICROS = 60 * Context.SECOND;

  /** Bounds the bytes in a checkpoint. The heap has about ten times as many. */
  private static final long MAX_BYTES = 1 << 20;

  private static final int BUDGET_DIVISOR = 256;
  private static final int CLIENT_OVERHEAD_BYTES = 32;

  private record Receipt(int fingerprint, long addedAtMicros) {}

  private static final class Entry {
    final ArrayDeque<Receipt> receipts = new ArrayDeque<>(1);

    /** Whether it has each message that the client may resend. */
    boolean complete;

    long computeBytes() {
      return CLIENT_OVERHEAD_BYTES + (long) Integer.BYTES * receipts.size();
    }
  }

  private final Context context;
  private final LongSupplier budgetBytes;

  /** In the order of their last updates. */
  private final LinkedHashMap<Long, Entry> entriesByClient = new LinkedHashMap<>();

  private long totalBytes;

  CleanReceipts(Context context, LongSupplier budgetBytes) {
    this.context = context;
    this.budgetBytes = budgetBytes;
  }

  void apply(SessionUpdate.Receipts update) {
    Entry previous = removeEntry(update.client());
    Entry entry = previous == null ? new Entry() : previous;
    boolean isNew = update.connectionCount() > 0;
    for (int fingerprint : update.fingerprints()) {
      if (entry.receipts.size() == MAX_COUNT_PER_CLIENT) {
        long ageMicros = context.getAge(entry.receipts.remove().addedAtMicros());
        entry.complete = isNew && ageMicros >= MIN_AGE_MICROS;
      }
      entry.receipts.add(new Receipt(fingerprint, context.getNow()));
    }
    // A client resends before it sends new messages, so only those of this connection remain.
    entry.complete |= isNew && entry.receipts.size() >= update.connectionCount();
    entriesByClient.put(update.client(), entry);
    totalBytes += entry.computeBytes();
    while (totalBytes > Math.min(MAX_BYTES, budgetBytes.getAsLong() / BUDGET_DIVISOR)) {
      totalBytes -= entriesByClient.pollFirstEntry().getValue().computeBytes();
    }
  }

  /** Forgets a client that has a persistent session, whose messages get no fingerprints. */
  void removeClient(SessionKey key) {
    if (!entriesByClient.isEmpty()) {
      removeEntry(ClientPresence.hashKey(key));
    }
  }

  /** Returns the fingerprints of all messages that {@code client} may resend, or null. */
  @Nullable Set<Integer> findFingerprints(long client) {
    Entry entry = entriesByClient.get(client);
    return entry == null || !entry.complete
        ? null
        : entry.receipts.stream().map(Receipt::fingerprint).collect(Collectors.toSet());
  }

  List<SessionUpdate.Receipts> listRecords() {
    return entriesByClient.entrySet().stream()
        .map(
            entry ->
                new SessionUpdate.Receipts(
                    entry.getKey(),
                    entry.getValue().receipts.stream().map(Receipt::fingerprint).toList(),
                    entry.getValue().complete ? 1 : 0))
        .toList();
  }

  void clear() {
    entriesByClient.clear();
    totalBytes = 0;
  }

  private @Nullable Entry removeEntry(long client) {
    Entry entry = entriesByClient.remove(client);
    totalBytes -= entry == null ? 0 : entry.computeBytes();
    return entry;
  }
}

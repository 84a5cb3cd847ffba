package io.meridel.services.session;

import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Publishes session updates by group commit: a record takes all that was queued while the previous
 * one was in flight, and a large record does not wait. The updates of one user keep their order.
 *
 * <p>A record pins the log until it is stable, and a client that may only read causes records too.
 * So such a user's updates wait while its unstable bytes are over its share of a quota. After a
 * timeout its account is <em>overdue</em>: the updates pass, and their sources must stop.
 */
final class SessionWriter {
  /** The account of the updates that no client causes. No user name contains NUL. */
  static final String SERVER_ACCOUNT = "\0";

  /** The account of all clients that could fill the log with messages anyway. It has no quota. */
  static final String PUBLISHER_ACCOUNT = "\0publisher";

  /** The quota is this fraction of the log budget. */
  private static final int BUDGET_DIVISOR = 8;

  private static final int MAX_RECORD_BYTES = 128 << 10;
  private static final int MIN_PIPELINED_BYTES = 4 << 10;
  private static final int MAX_IN_FLIGHT_COUNT = 8;

  /** Smaller charges are merged, which bounds their number while stability is stalled. */
  private static final int MIN_CHARGE_BYTES = 256 << 10;

  @SuppressWarnings("ArrayRecordComponent") // The array is never modified or compared.
  private record Pending(byte[] update, Consumer<Frontier> onStored) {}

  /** The bytes of consecutive records, and the token of the last. */
  private static final class Charge {
    final Map<String, Long> bytesByUser = new HashMap<>();
    long byteCount;
    int inFlightCount;
    Frontier token = Frontier.EMPTY;
  }

  private final Context context;
  private final SessionEnvironment environment;
  private final UserQuota unstableBytes;
  private final LinkedHashMap<String, ArrayDeque<Pending>> queuesByUser = new LinkedHashMap<>();
  private final ArrayDeque<Charge> charges = new ArrayDeque<>();
  private final Map<String, Long> blockedMicrosByUser = new HashMap<>();
  private int inFlightCount;
  private long queuedBytes;

  SessionWriter(Context context, SessionEnvironment environment) {
    this.context = context;
    this.environment = environment;
    this.unstableBytes = new UserQuota(() -> environment.getBudgetBytes() / BUDGET_DIVISOR);
  }

  boolean canWrite(String user) {
    return environment.hasSpaceForRecords()
        && (user.equals(PUBLISHER_ACCOUNT) || unstableBytes.hasFreeBytes(user, 1));
  }

  /** Returns whether {@code user} has been unable to write for a whole request timeout. */
  boolean isOverdue(String user) {
    Long blockedMicros = blockedMicrosByUser.get(user);
    return blockedMicros != null && context.getAge(blockedMicros) > Timing.REQUEST_TIMEOUT_MICROS;
  }

  void add(String user, SessionUpdate update, Consumer<Frontier> onStored) {
    Pending pending = new Pending(SessionUpdate.CODEC.encode(update), onStored);
    queuesByUser.computeIfAbsent(user, _ -> new ArrayDeque<>()).add(pending);
    queuedBytes += pending.update.length;
  }

  void flush() {
    while (!charges.isEmpty()
        && charges.getFirst().inFlightCount == 0
        && environment.isStable(charges.getFirst().token)) {
      charges.remove().bytesByUser.forEach((user, bytes) -> unstableBytes.charge(user, -bytes));
    }
    blockedMicrosByUser.keySet().removeIf(this::canWrite);
    boolean published = true;
    while (published
        && queuedBytes > 0
        && (inFlightCount == 0
            || (inFlightCount < MAX_IN_FLIGHT_COUNT && queuedBytes >= MIN_PIPELINED_BYTES))) {
      published = tryPublishRecord();
    }
  }

  private boolean tryPublishRecord() {
    if (charges.isEmpty() || charges.getLast().byteCount >= MIN_CHARGE_BYTES) {
      charges.add(new Charge());
    }
    List<Pending> selected = selectUpdates();
    if (selected.isEmpty()) {
      return false;
    }
    inFlightCount++;
    Charge charge = charges.getLast();
    charge.inFlightCount++;
    environment.publish(
        new ControlRecord.SessionUpdates(selected.stream().map(Pending::update).toList()),
        token -> {
          inFlightCount--;
          charge.inFlightCount--;
          charge.token = token;
          selected.forEach(pending -> pending.onStored.accept(token));
        });
    return true;
  }

  /** Users take turns at the front. */
  private List<Pending> selectUpdates() {
    List<Pending> selected = new ArrayList<>();
    long recordBytes = 0;
    for (int count = queuesByUser.size(); count > 0 && recordBytes < MAX_RECORD_BYTES; count--) {
      Map.Entry<String, ArrayDeque<Pending>> entry = queuesByUser.pollFirstEntry();
      String user = entry.getKey();
      ArrayDeque<Pending> queue = entry.getValue();
      boolean blocked = !canWrite(user);
      if (blocked) {
        blockedMicrosByUser.putIfAbsent(user, context.getNow());
      }
      if (!blocked || (isOverdue(user) && environment.hasSpaceForRecords())) {
        long previousBytes = recordBytes;
        while (!queue.isEmpty() && recordBytes < MAX_RECORD_BYTES) {
          selected.add(queue.remove());
          recordBytes += selected.getLast().update.length;
        }
        charge(user, recordBytes - previousBytes);
      }
      if (!queue.isEmpty()) {
        queuesByUser.put(user, queue);
      }
    }
    return selected;
  }

  private void charge(String user, long byteCount) {
    queuedBytes -= byteCount;
    if (user.equals(PUBLISHER_ACCOUNT)) {
      return;
    }
    charges.getLast().bytesByUser.merge(user, byteCount, Long::sum);
    charges.getLast().byteCount += byteCount;
    unstableBytes.charge(user, byteCount);
  }
}

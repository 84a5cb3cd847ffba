package io.meridel.services.group;

import io.meridel.protocol.retention.Budget;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.services.session.UserQuota;
import io.meridel.storage.Log;
import io.meridel.wire.Frontier;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the log space of this server's group memberships, which a user who may not publish can
 * cause too. A membership is charged from its join until its leave is stable.
 */
public final class JoinQuota {
  private static final int BUDGET_DIVISOR = 16;

  /** Stored leaves, and the token of the last. */
  private static final class Leaves {
    final Map<String, Long> bytesByUser = new HashMap<>();
    Frontier token = Frontier.EMPTY;
  }

  private final StreamTable streams;
  private final Budget budget;
  private final UserQuota quota;
  private Leaves awaited = new Leaves();
  private Leaves newest = new Leaves();

  public JoinQuota(Log log, StreamTable streams, Budget budget) {
    this.streams = streams;
    this.budget = budget;
    this.quota = new UserQuota(() -> log.getBudgetBytes() / BUDGET_DIVISOR);
  }

  void charge(String user, long byteCount) {
    if (!quota.hasFreeBytes(user, 1)) {
      throw new JoinRefusedException(
          "this user's group memberships, with those whose end is not stable yet, have used their"
              + " share of 1/"
              + BUDGET_DIVISOR
              + " of the log budget");
    }
    quota.charge(user, byteCount);
  }

  /** Ends the charge for a membership that has no record. */
  void release(String user, long byteCount) {
    quota.charge(user, -byteCount);
  }

  void releaseWhenStable(String user, long byteCount, Frontier leaveToken) {
    newest.bytesByUser.merge(user, byteCount, Long::sum);
    newest.token = leaveToken;
  }

  /** Joins leave space for leaves. */
  boolean canPublishJoin() {
    return budget.canAcceptJoin();
  }

  boolean canPublishLeave() {
    return budget.canPublishGroupChange();
  }

  void tick() {
    if (!(awaited.bytesByUser.isEmpty() && newest.bytesByUser.isEmpty())
        && streams.covers(StreamState::getStable, awaited.token)) {
      awaited.bytesByUser.forEach(this::release);
      awaited = newest;
      newest = new Leaves();
    }
  }
}

package io.meridel.testing.simulation;

import static io.meridel.protocol.runtime.Context.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.services.session.SessionKey;
import io.meridel.services.session.SessionLease;
import io.meridel.services.session.Wills;
import io.meridel.wire.RefusalReason;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A due will and the later connection attempts of its client. */
class WillScenarioTest {
  private static final SessionLease.Request REQUEST =
      new SessionLease.Request(new SessionKey("crew", "board"), false, false, false);

  private final Scenario scenario = new Scenario(2, 3);
  private final List<Wills.Will> publishedWills = new ArrayList<>();

  /** A granted claim with a will, of which the client has not been told. */
  private final class Attempt implements SessionLease.Listener {
    final SimulatedServer server;
    @Nullable SessionLease lease;
    boolean granted;

    Attempt(String serverName) {
      server = scenario.getServer(serverName);
      execute(
          () -> {
            lease = server.getNode().getSessions().claim(REQUEST, this);
            lease.setWill(new byte[1]);
          });
      scenario.simulation.waitUntil("the claim is granted", 6 * SECOND, () -> granted);
    }

    void accept() {
      execute(() -> getLease().accept());
    }

    void close() {
      execute(() -> getLease().close());
    }

    /** Ends the connection without a DISCONNECT. */
    void fail(long willDelayMicros) {
      execute(
          () -> {
            Wills.Will will = Objects.requireNonNull(getLease().takeWill());
            will.schedule(willDelayMicros, () -> publishedWills.add(will));
            getLease().close();
          });
    }

    @Override
    public void onGranted(SessionLease.@Nullable Restored session) {
      granted = true;
    }

    @Override
    public void onRevoked() {
      execute(() -> getLease().release());
    }

    @Override
    public void onRefused(RefusalReason reason, String detail) {
      throw new AssertionError("the claim is refused with " + reason);
    }

    @Override
    public void onOwnerUnreachable(String owner) {
      throw new AssertionError("a clean session needs " + owner);
    }

    @Override
    public void onQuotaExceeded() {
      throw new AssertionError("a clean session exceeds the quota");
    }

    @Override
    public void onSuperseded() {
      throw new AssertionError("a clean session has a confirmation");
    }

    @Override
    public void onWriteFailed(RefusalReason reason, String detail) {
      throw new AssertionError("a clean session has a write");
    }

    private void execute(Runnable task) {
      Objects.requireNonNull(server.getProcess()).execute(task);
    }

    private SessionLease getLease() {
      return Objects.requireNonNull(lease);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"site1-1", "site2-1"})
  void dueWillIsPublishedOnceTheAttemptIsWithdrawn(String serverName) {
    startAttemptBesideDueWill(serverName).close();
    scenario.runFor(SECOND);

    assertThat(publishedWills).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"site1-1", "site2-1"})
  void dueWillEndsOnceTheAttemptIsAccepted(String serverName) {
    startAttemptBesideDueWill(serverName).accept();
    scenario.runFor(12 * SECOND);

    assertThat(publishedWills).isEmpty();
  }

  @Test
  void dueWillIsPublishedIfTheServerOfTheAttemptCrashes() {
    startAttemptBesideDueWill("site2-1").server.kill();
    scenario.runFor(12 * SECOND);

    assertThat(publishedWills).hasSize(1);
  }

  @Test
  void overlappingAttemptsDoNotSuppressAWill() {
    Attempt attempt = startAttemptBesideDueWill("site2-1");
    for (int count = 0; count < 8; count++) {
      Attempt next = new Attempt("site2-1");
      attempt.close();
      attempt = next;
      scenario.runFor(2 * SECOND);
    }

    assertThat(publishedWills).hasSize(1);
  }

  private Attempt startAttemptBesideDueWill(String serverName) {
    Attempt first = new Attempt("site1-1");
    first.accept();
    first.fail(SECOND);
    Attempt second = new Attempt(serverName);
    scenario.runFor(3 * SECOND);
    assertThat(publishedWills).isEmpty();
    return second;
  }
}

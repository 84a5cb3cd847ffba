package io.meridel.server.session;

import static io.meridel.protocol.runtime.Context.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.services.session.SessionContent;
import io.meridel.services.session.SessionKey;
import io.meridel.services.session.SessionLease;
import io.meridel.services.session.SessionStatus;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.RefusalReason;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * A session that was attached when its server crashed. Until it is closed, none can take it over.
 */
class OrphanedSessionTest {
  private static final SessionKey KEY = new SessionKey("crew", "board");

  @Test
  void isClosedAgainIfAnEarlierWriteOvertakesItsClosingRecord() {
    FakeSessionEnvironment crashed = new FakeSessionEnvironment();
    crashed.runCycle(100 * SECOND);
    SessionLease lease =
        crashed.sessions.claim(new SessionLease.Request(KEY, true, true, false), new Listener());
    crashed.runCycle(100 * SECOND);
    lease.write(SessionStatus.ATTACHED, new SessionContent(1, new byte[1], new byte[1]), _ -> {});
    crashed.runCycle(101 * SECOND);
    List<ControlRecord> lateRecords = new ArrayList<>();
    crashed.recordInterceptor = lateRecords::add;
    lease.write(SessionStatus.ATTACHED, new SessionContent(1, new byte[0], new byte[1]), _ -> {});
    crashed.runCycle(102 * SECOND);

    FakeSessionEnvironment restarted = new FakeSessionEnvironment();
    crashed.sessions.listRecords().forEach(restarted.sessions::applyRecord);
    restarted.recordInterceptor = lateRecords::add;
    restarted.runCycle(100 * SECOND);
    assertThat(lateRecords).as("the last write and the closing record").hasSize(2);
    restarted.recordInterceptor = null;
    lateRecords.forEach(restarted.sessions::applyRecord);
    for (int seconds = 101; seconds < 110; seconds++) {
      restarted.runCycle(seconds * SECOND);
    }

    assertThat(restarted.sessions.getKeys()).as("sessions after the expiry interval").isEmpty();
  }

  private static final class Listener implements SessionLease.Listener {
    @Override
    public void onGranted(SessionLease.@Nullable Restored session) {}

    @Override
    public void onRefused(RefusalReason reason, String detail) {
      throw new AssertionError(reason + ": " + detail);
    }

    @Override
    public void onOwnerUnreachable(String owner) {}

    @Override
    public void onQuotaExceeded() {}

    @Override
    public void onRevoked() {}

    @Override
    public void onSuperseded() {}

    @Override
    public void onWriteFailed(RefusalReason reason, String detail) {}
  }
}

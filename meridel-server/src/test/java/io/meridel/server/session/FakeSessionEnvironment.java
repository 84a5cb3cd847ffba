package io.meridel.server.session;

import io.meridel.protocol.NodeConfig;
import io.meridel.protocol.NodeListener;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.services.session.ClientSessions;
import io.meridel.services.session.SessionEnvironment;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.peer.SessionFrame;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs the real {@link ClientSessions} on one server that stores and delivers records at once. */
final class FakeSessionEnvironment implements SessionEnvironment {
  private static final List<ServerInfo> SERVERS = List.of(new ServerInfo("a", "site", ""));

  /** The fake node has no timer, so one of its cycles runs all the steps of a claim or a write. */
  private static final int MAX_STEP_COUNT = 8;

  final ClientSessions sessions;
  boolean confirmationsPaused;
  int recordCount;

  /** If set, it gets the published records, which are then not delivered. */
  @Nullable Consumer<ControlRecord> recordInterceptor;

  @SuppressWarnings("NullAway") // Sessions do not use the log.
  private final Context context =
      new Context(
          NodeConfig.createDefault("a", SERVERS), null, new Random(1), new NodeListener() {}, 0);

  FakeSessionEnvironment() {
    sessions = new ClientSessions(context, new Roster(SERVERS), this);
  }

  void runCycle(long monotonicMicros) {
    context.setTime(monotonicMicros, System.currentTimeMillis());
    for (int count = 0; count < MAX_STEP_COUNT; count++) {
      sessions.runCycle();
      sessions.tick();
    }
  }

  @Override
  public void publish(ControlRecord.SessionUpdates record, Consumer<Frontier> onStored) {
    recordCount++;
    onStored.accept(Frontier.EMPTY);
    Objects.<Consumer<ControlRecord>>requireNonNullElse(recordInterceptor, sessions::applyRecord)
        .accept(record);
  }

  @Override
  public @Nullable RefusalReason findSendBlockReason() {
    return null;
  }

  @Override
  public boolean isViewWhole() {
    return true;
  }

  @Override
  public @Nullable String findLocalValue(String key) {
    return null;
  }

  @Override
  public void storeLocalValue(String key, String value) {}

  @Override
  public boolean hasSpaceForRecords() {
    return true;
  }

  @Override
  public long getBudgetBytes() {
    return 1L << 30;
  }

  @Override
  public boolean hasDelivered(Frontier token) {
    return true;
  }

  @Override
  public boolean isStable(Frontier token) {
    return true;
  }

  @Override
  public List<Long> getViewMembers() {
    return List.of(context.getSelfId());
  }

  @Override
  public void fenceRuns(long owner) {}

  @Override
  public boolean hasRecentPause() {
    return false;
  }

  @Override
  public boolean isInView(long server) {
    return true;
  }

  @Override
  public boolean isConnected(long server) {
    return true;
  }

  @Override
  public boolean hasDurablyDelivered(Frontier token) {
    return !confirmationsPaused;
  }

  @Override
  public Frontier getDelivered() {
    return Frontier.EMPTY;
  }

  @Override
  public Frontier collectUnstable(Predicate<String> sites) {
    return Frontier.EMPTY;
  }

  @Override
  public boolean isReachable(String site) {
    return true;
  }

  @Override
  public void queryDelivered(long server, Frontier token, Consumer<Frontier> onAnswer) {
    throw new AssertionError("the roster has no other server " + server);
  }

  @Override
  public void sendToServer(long server, SessionFrame frame) {
    throw new AssertionError("the roster has no other server " + server);
  }

  @Override
  public void sendToSite(String site, SessionFrame frame) {
    throw new AssertionError("the roster has no site " + site);
  }

  @Override
  public void awaitSites(Predicate<String> sites, Consumer<Boolean> action) {
    action.accept(true);
  }
}

package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.Rule;
import io.meridel.services.session.SessionContent;
import io.meridel.services.session.SessionKey;
import io.meridel.services.session.SessionLease;
import io.meridel.services.session.SessionStatus;
import io.meridel.wire.RefusalReason;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Clients move their sessions between random servers under {@link RandomFaults}, and leave their
 * old connections writing. Each write appends to a history, and all confirmed writes must be
 * prefixes of one history. The property {@code meridel.sessionSeeds} sets the number of seeds.
 */
class RandomSessionTest {
  private static final int SESSION_COUNT = 6;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("meridel.sessionSeeds", 30));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void confirmedWritesFormOneHistory(long seed) {
    assertThat(listViolations(seed, Set.of())).isEmpty();
  }

  @Test
  void historyForksWithoutIntersectingQuorums() {
    assertThat(LongStream.rangeClosed(1, 200))
        .anyMatch(seed -> !listViolations(seed, Set.of(Rule.SESSION_QUORUMS_INTERSECT)).isEmpty());
  }

  private static List<String> listViolations(long seed, Set<Rule> disabledRules) {
    SplittableRandom random = new SplittableRandom(seed);
    Settings settings = Settings.draw(random);
    settings.disabledRules = disabledRules;
    Simulation simulation = new Simulation(random.nextLong(), settings);
    simulation.startCluster();
    List<String> violations = new ArrayList<>();
    List<Session> sessions =
        IntStream.range(0, SESSION_COUNT)
            .mapToObj(index -> new Session(simulation, "client " + index, violations))
            .toList();
    connectAll(simulation, sessions);
    simulation.runFor(SECOND);

    RandomFaults faults = new RandomFaults(simulation);
    faults.start();
    List<Runnable> stopActions = new ArrayList<>();
    for (Session session : sessions) {
      long meanMicros = Settings.choose(random, 300, 1000, 3000) * MILLISECOND;
      stopActions.add(
          simulation.repeat(
              () -> 1 + (long) (meanMicros * random.nextExponential()), session::connect));
    }
    simulation.runFor(12 * SECOND);
    stopActions.forEach(Runnable::run);
    faults.stop();
    simulation.waitForOneView(simulation.getServers(), 60 * SECOND);
    simulation.runFor(3 * SECOND);
    connectAll(simulation, sessions);
    return violations;
  }

  private static void connectAll(Simulation simulation, List<Session> sessions) {
    for (Session session : sessions) {
      session.connect();
    }
    simulation.waitUntil(
        "each session's last connection has a confirmed write",
        6 * SECOND,
        () -> sessions.stream().allMatch(Session::isAttached));
  }

  private static final class Session {
    final Simulation simulation;
    final SessionKey key;
    final List<String> violations;
    String longestHistory = "";
    int connectionCount;
    int attachedNumber;

    Session(Simulation simulation, String clientId, List<String> violations) {
      this.simulation = simulation;
      this.key = new SessionKey("crew", clientId);
      this.violations = violations;
    }

    boolean isAttached() {
      return attachedNumber == connectionCount;
    }

    void connect() {
      SimulatedServer server = simulation.getEnvironment().drawElement(simulation.getServers());
      ServerProcess process = server.getProcess();
      if (process != null) {
        Writer writer = new Writer(this, process, ++connectionCount);
        SessionLease.Request request = new SessionLease.Request(key, true, true, false);
        process.execute(() -> writer.lease = server.getNode().getSessions().claim(request, writer));
      }
    }

    void recordConfirmed(int number, String history) {
      attachedNumber = Math.max(attachedNumber, number);
      if (history.startsWith(longestHistory)) {
        longestHistory = history;
      } else if (!longestHistory.startsWith(history)) {
        violations.add(key.clientId() + " has " + history + " beside " + longestHistory);
      }
    }
  }

  /** One connection. It appends its number, and then a dot with each write. */
  private static final class Writer implements SessionLease.Listener {
    final Session session;
    final ServerProcess process;
    final int number;
    @Nullable SessionLease lease;
    String history = "";
    boolean closed;

    Writer(Session session, ServerProcess process, int number) {
      this.session = session;
      this.process = process;
      this.number = number;
    }

    @Override
    public void onGranted(SessionLease.@Nullable Restored restored) {
      String past = restored == null ? "" : new String(restored.content().exchanges(), US_ASCII);
      history = past + "[" + number + "]";
      process.execute(() -> write(new byte[1]));
    }

    @Override
    public void onRefused(RefusalReason reason, String detail) {
      close();
    }

    @Override
    public void onOwnerUnreachable(String owner) {
      close();
    }

    @Override
    public void onQuotaExceeded() {
      throw new AssertionError("six sessions exceed the quota");
    }

    /** A connection goes on writing until its messages have outcomes. */
    @Override
    public void onRevoked() {
      session.simulation.schedule(
          Settings.choose(session.simulation.getRandom(), 0L, 100 * MILLISECOND, 2 * SECOND),
          this::close);
    }

    @Override
    public void onSuperseded() {
      close();
    }

    @Override
    public void onWriteFailed(RefusalReason reason, String detail) {
      close();
    }

    private void write(byte[] subscriptions) {
      if (closed) {
        return;
      }
      history += ".";
      String written = history;
      getLease()
          .write(
              SessionStatus.ATTACHED,
              new SessionContent(3600, subscriptions, written.getBytes(US_ASCII)),
              _ -> {
                session.recordConfirmed(number, written);
                session.simulation.schedule(
                    session.simulation.getEnvironment().drawBetween(0, 200 * MILLISECOND),
                    () -> process.execute(() -> write(new byte[0])));
              });
    }

    private void close() {
      process.execute(
          () -> {
            if (!closed && !history.isEmpty()) {
              SessionContent last =
                  new SessionContent(3600, new byte[1], history.getBytes(US_ASCII));
              getLease().write(SessionStatus.DETACHED, last, _ -> {});
            }
            closed = true;
            getLease().close();
          });
    }

    private SessionLease getLease() {
      return Objects.requireNonNull(lease);
    }
  }
}

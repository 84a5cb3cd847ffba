package io.meridel.services.session;

import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.services.session.SessionUpdate.Witnesses;
import io.meridel.wire.Frontier;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps this server's witnesses to the servers of its view, so that one which is down blocks no
 * takeover. A change either adds or removes, in two records. The second follows once the first is
 * durable here, and for an addition also at an old witness, where every takeover finds it.
 */
final class WitnessSelector {
  /** A witness that is out of the view for less than this is kept. */
  private static final long MIN_ABSENCE_MICROS = Timing.REFRESH_INTERVAL_MICROS;

  private final Context context;
  private final SessionEnvironment environment;
  private final WitnessSets sets;
  private final QuorumRounds rounds;
  private final SessionWriter writer;
  private final Quorum witnessedQuorum;
  private final Map<Long, Long> seenMicrosByServer = new HashMap<>();
  private boolean required;
  private boolean confirming;
  private long publishedVersion;
  private long checkedAtMicros;

  WitnessSelector(
      Context context,
      SessionEnvironment environment,
      WitnessSets sets,
      QuorumRounds rounds,
      SessionWriter writer) {
    this.context = context;
    this.environment = environment;
    this.sets = sets;
    this.rounds = rounds;
    this.writer = writer;
    this.witnessedQuorum = new Quorum(context.getSelfId(), true);
  }

  /**
   * Returns whether this server's witnesses are in the log, and has them published otherwise. A
   * server that has never had a persistent session publishes none.
   */
  boolean requireRecord() {
    required = true;
    return sets.findRecord(context.getSelfId()) != null;
  }

  boolean canReachWitness() {
    return rounds.isReachable(witnessedQuorum);
  }

  /** Must not run while this server is catching up, and so may lack its own records. */
  void tick() {
    Witnesses record = sets.findRecord(context.getSelfId());
    if (record == null) {
      if (required && publishedVersion == 0) {
        List<Long> witnesses = sets.createDefault(context.getSelfId()).next();
        publish(1, witnesses, witnesses);
      }
    } else if (confirming || record.version() < publishedVersion) {
      return;
    } else if (!record.current().equals(record.next())) {
      completeChange(record);
    } else if (context.getAge(checkedAtMicros) >= Timing.RETRY_INTERVAL_MICROS) {
      checkedAtMicros = context.getNow();
      startChange(record);
    }
  }

  private void startChange(Witnesses record) {
    List<Long> current = record.current();
    for (long server : current) {
      if (environment.isInView(server) || !seenMicrosByServer.containsKey(server)) {
        seenMicrosByServer.put(server, context.getNow());
      }
    }
    if (sets.listUsable(witnessedQuorum).stream().noneMatch(environment::isInView)
        && !sets.listUsable(witnessedQuorum).isEmpty()) {
      return;
    }
    List<Long> selected = sets.selectWitnesses(context.getSelfId(), this::isPresent, current);
    Set<Long> union = new LinkedHashSet<>(selected);
    union.addAll(current);
    if (union.size() > current.size()) {
      publish(record.version() + 1, current, List.copyOf(union));
    } else if (selected.size() < current.size()) {
      publish(record.version() + 1, current, selected);
    }
  }

  private void completeChange(Witnesses record) {
    boolean addition = !record.current().containsAll(record.next());
    confirming = true;
    rounds.confirm(
        List.of(new Quorum(context.getSelfId(), addition)),
        Frontier.EMPTY,
        () -> false,
        confirmed -> {
          confirming = false;
          if (confirmed) {
            publish(record.version() + 1, record.next(), record.next());
          }
        });
  }

  private boolean isPresent(long server) {
    return environment.isInView(server)
        || context.getAge(seenMicrosByServer.getOrDefault(server, 0L)) < MIN_ABSENCE_MICROS;
  }

  private void publish(long version, List<Long> current, List<Long> next) {
    publishedVersion = version;
    writer.add(
        SessionWriter.SERVER_ACCOUNT,
        new Witnesses(context.getSelfId(), version, current, next),
        _ -> {});
  }
}

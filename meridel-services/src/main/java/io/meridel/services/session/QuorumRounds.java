package io.meridel.services.session;

import io.meridel.protocol.Rule;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.wire.Frontier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Confirms a token with a {@link Quorum}. Each of its servers has then durably delivered the token
 * and all that this server had delivered, and this server has delivered all that they had by then.
 * The requests for one quorum share rounds, and are confirmed in order.
 */
final class QuorumRounds {
  private static final int MAX_ACTIVE_ROUND_COUNT = 4;

  /** A round asks one more witness for each such interval. */
  private static final long HEDGE_INTERVAL_MICROS = 50 * Context.MILLISECOND;

  private static final long RETRY_INTERVAL_MICROS = 500 * Context.MILLISECOND;

  private static final class Request {
    final BooleanSupplier isCancelled;
    final Consumer<Boolean> onResult;
    int remainingCount;

    Request(BooleanSupplier isCancelled, Consumer<Boolean> onResult, int quorumCount) {
      this.isCancelled = isCancelled;
      this.onResult = onResult;
      this.remainingCount = quorumCount;
    }

    void complete(boolean confirmed) {
      if (remainingCount > 0) {
        remainingCount = confirmed ? remainingCount - 1 : 0;
        if (remainingCount == 0 && !isCancelled.getAsBoolean()) {
          onResult.accept(confirmed);
        }
      }
    }
  }

  private static final class Round {
    final long createdAtMicros;
    final List<Request> requests = new ArrayList<>();
    final Map<Long, Long> queryMicrosByServer = new HashMap<>();
    final Map<Long, Frontier> answers = new LinkedHashMap<>();

    /** The servers whose answers are delivered here. */
    final Set<Long> confirmedServers = new HashSet<>();

    Frontier token = Frontier.EMPTY;
    long startedAtMicros;

    Round(long createdAtMicros) {
      this.createdAtMicros = createdAtMicros;
    }
  }

  private static final class Pipeline {
    final ArrayDeque<Round> active = new ArrayDeque<>();
    @Nullable Round next;

    /** The witness that completed the previous round. */
    long preferredWitness;
  }

  private final Context context;
  private final SessionEnvironment environment;
  private final WitnessSets sets;
  private final BooleanSupplier skipsAnswers;
  private final Map<Quorum, Pipeline> pipelines = new LinkedHashMap<>();
  private final Set<Quorum> busyQuorums = new LinkedHashSet<>();
  private long purgedAtMicros;

  /** While {@code skipsAnswers} holds, a round does not wait for the delivery of its answers. */
  QuorumRounds(
      Context context,
      SessionEnvironment environment,
      WitnessSets sets,
      BooleanSupplier skipsAnswers) {
    this.skipsAnswers = skipsAnswers;
    this.context = context;
    this.environment = environment;
    this.sets = sets;
  }

  /**
   * Passes true to {@code onResult} once all {@code quorums} have confirmed {@code token}, or false
   * once one is out of reach after {@link Timing#REQUEST_TIMEOUT_MICROS}.
   */
  void confirm(
      List<Quorum> quorums,
      Frontier token,
      BooleanSupplier isCancelled,
      Consumer<Boolean> onResult) {
    Request request = new Request(isCancelled, onResult, quorums.size());
    for (Quorum quorum : quorums) {
      Pipeline pipeline = pipelines.computeIfAbsent(quorum, _ -> new Pipeline());
      if (pipeline.next == null) {
        pipeline.next = new Round(context.getNow());
        busyQuorums.add(quorum);
        context.wakeAt(context.getNow());
      }
      pipeline.next.token = pipeline.next.token.join(token);
      pipeline.next.requests.add(request);
    }
  }

  /** Returns whether {@code quorum} seems able to answer. */
  boolean isReachable(Quorum quorum) {
    return sets.containsQuorum(quorum, environment::isConnected);
  }

  /** Returns a server outside the view for which {@code quorum} may be waiting, or null. */
  @Nullable Long findAbsentServer(Quorum quorum) {
    Long absent =
        sets.findAbsentServer(
            quorum, server -> server == context.getSelfId() || environment.isInView(server));
    if (absent != null || isReachable(quorum)) {
      return absent;
    }
    return sets.resolveSuccessors(quorum).stream()
        .flatMap(resolved -> sets.listUsable(resolved).stream())
        .filter(witness -> !environment.isConnected(witness))
        .findFirst()
        .orElse(null);
  }

  void runCycle() {
    forEachBusyPipeline(
        (quorum, pipeline) -> {
          while (!pipeline.active.isEmpty() && isConfirmed(quorum, pipeline)) {
            pipeline.active.remove().requests.forEach(request -> request.complete(true));
          }
          Round round = pipeline.next;
          if (round != null && pipeline.active.size() < MAX_ACTIVE_ROUND_COUNT) {
            pipeline.next = null;
            pipeline.active.add(round);
            round.startedAtMicros = context.getNow();
            round.token = round.token.join(environment.getDelivered());
            round.answers.put(context.getSelfId(), round.token);
            sendQueries(quorum, pipeline, round);
            context.wakeAt(context.getNow());
          }
        });
  }

  void tick() {
    boolean purgeDue = context.getAge(purgedAtMicros) >= Timing.REFRESH_INTERVAL_MICROS;
    purgedAtMicros = purgeDue ? context.getNow() : purgedAtMicros;
    forEachBusyPipeline(
        (quorum, pipeline) -> {
          if (purgeDue) {
            pipeline.active.removeIf(this::removeCancelled);
            if (pipeline.next != null && removeCancelled(pipeline.next)) {
              pipeline.next = null;
            }
          }
          while (!pipeline.active.isEmpty()
              && context.getAge(pipeline.active.getFirst().createdAtMicros)
                  > Timing.REQUEST_TIMEOUT_MICROS
              && !isReachable(quorum)) {
            pipeline.active.remove().requests.forEach(request -> request.complete(false));
          }
          pipeline.active.forEach(round -> sendQueries(quorum, pipeline, round));
        });
  }

  private void forEachBusyPipeline(BiConsumer<Quorum, Pipeline> action) {
    for (Quorum quorum : List.copyOf(busyQuorums)) {
      Pipeline pipeline = Objects.requireNonNull(pipelines.get(quorum));
      action.accept(quorum, pipeline);
      if (pipeline.active.isEmpty() && pipeline.next == null) {
        busyQuorums.remove(quorum);
      }
    }
  }

  /** Returns whether no request remains. */
  private boolean removeCancelled(Round round) {
    round.requests.removeIf(request -> request.isCancelled.getAsBoolean());
    return round.requests.isEmpty();
  }

  /** The witnesses are read after the answers are delivered, since those may change them. */
  private boolean isConfirmed(Quorum quorum, Pipeline pipeline) {
    Round round = pipeline.active.getFirst();
    round.answers.forEach(
        (server, frontier) -> {
          if (!round.confirmedServers.contains(server)
              && ((server != context.getSelfId() && skipsAnswers.getAsBoolean())
                  || environment.hasDurablyDelivered(frontier))) {
            round.confirmedServers.add(server);
          }
        });
    if (!round.confirmedServers.contains(context.getSelfId())) {
      return false;
    }
    if (!context.isEnabled(Rule.SESSION_QUORUMS_INTERSECT)) {
      return round.confirmedServers.size() > 1;
    }
    if (!sets.containsQuorum(quorum, round.confirmedServers::contains)) {
      return false;
    }
    sets.listUsable(quorum).stream()
        .filter(round.confirmedServers::contains)
        .findFirst()
        .ifPresent(witness -> pipeline.preferredWitness = witness);
    return true;
  }

  private void sendQueries(Quorum quorum, Pipeline pipeline, Round round) {
    sets.resolveSuccessors(quorum).forEach(resolved -> queryServers(resolved, pipeline, round));
  }

  /** One witness is enough while the owner answers, and those of its site are the nearest. */
  private void queryServers(Quorum quorum, Pipeline pipeline, Round round) {
    List<Long> witnesses = sets.listRequired(quorum);
    witnesses.removeIf(witness -> !environment.isConnected(witness));
    witnesses.sort(
        Comparator.comparing((Long witness) -> witness != context.getSelfId())
            .thenComparing(witness -> !sets.isInSiteOf(quorum.owner(), witness))
            .thenComparing(witness -> witness != pipeline.preferredWitness));
    long witnessCount =
        environment.isConnected(quorum.owner())
            ? 1 + context.getAge(round.startedAtMicros) / HEDGE_INTERVAL_MICROS
            : witnesses.size();
    sendQuery(round, quorum.owner());
    witnesses.stream().limit(witnessCount).forEach(witness -> sendQuery(round, witness));
  }

  private void sendQuery(Round round, long server) {
    if (!round.answers.containsKey(server)
        && context.getAge(round.queryMicrosByServer.getOrDefault(server, 0L))
            >= RETRY_INTERVAL_MICROS) {
      round.queryMicrosByServer.put(server, context.getNow());
      environment.queryDelivered(
          server, round.token, frontier -> round.answers.putIfAbsent(server, frontier));
    }
  }
}

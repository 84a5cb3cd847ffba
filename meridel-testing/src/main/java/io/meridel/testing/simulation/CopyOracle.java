package io.meridel.testing.simulation;

import io.meridel.checker.Promise;
import io.meridel.checker.Violation;
import io.meridel.wire.Batch;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.ControlRecord.SiteBarrierAnswer;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerRun;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Checks that every copy of a message depends on what its first server had delivered when the app
 * published it. If that server did not answer and the app continued at another site, a site barrier
 * whose answers follow those deliveries may replace the dependency. An app that continues in the
 * same site is exempt, since it does not wait for that site's absent servers. So is a cause whose
 * only second copies are at servers that the answering side's roster lacks; see causal-2.
 *
 * <p>It must exist before the first batch is sealed.
 */
final class CopyOracle {
  /** A copy that lacks the causes {@code missing}, unless one of {@code barriers} supplies them. */
  private record BarrierCheck(
      SentMessage message, Frontier missing, List<SiteBarrierAnswer> barriers) {}

  private final Simulation simulation;
  private final VectorClocks clocks = new VectorClocks();

  /** For the answer that each barrier needs, the past of each such record so far. */
  private final Map<SiteBarrierAnswer, List<Frontier>> answerPasts = new LinkedHashMap<>();

  private final List<BarrierCheck> barrierChecks = new ArrayList<>();

  private final Set<String> initialServers;

  /** The positions of the records that add each other server. */
  private final Map<String, List<Frontier>> additionsByServer = new HashMap<>();

  private CopyOracle(Simulation simulation) {
    this.simulation = simulation;
    this.initialServers =
        simulation.getServers().stream().map(SimulatedServer::getName).collect(Collectors.toSet());
  }

  static void install(Simulation simulation) {
    simulation.getCatalog().addListener(new CopyOracle(simulation)::checkBatch);
  }

  private void checkBatch(Batch batch) {
    Frontier past = clocks.addBatch(batch.header());
    for (ControlRecord record : batch.header().controlRecords()) {
      if (record instanceof ControlRecord.SiteBarrier barrier) {
        for (String site : barrier.sites()) {
          answerPasts.put(new SiteBarrierAnswer(batch.header().stream(), site), new ArrayList<>());
        }
      } else if (record instanceof SiteBarrierAnswer answer) {
        Objects.requireNonNull(answerPasts.get(answer)).add(past);
        barrierChecks.forEach(this::checkBarriers);
      } else if (record instanceof ControlRecord.AddServer addition) {
        additionsByServer
            .computeIfAbsent(addition.server().name(), _ -> new ArrayList<>())
            .add(Frontier.of(batch.header().stream(), batch.header().firstSequence()));
      }
    }
    for (ProducerRun run : batch.header().runs()) {
      for (SimulatedClient client : simulation.getClients()) {
        client.listUnrefused(run).forEach(message -> checkCopy(message, past));
      }
    }
  }

  private void checkCopy(SentMessage message, Frontier past) {
    Frontier missing = message.requiredPast.subtract(past);
    if (!missing.isEmpty()) {
      Environment.FAIL.accept(
          new Violation(
              Promise.P3,
              "a copy of %s does not depend on %s, which its first server had delivered"
                  .formatted(message, missing)));
    }
    if (!message.requiredPast.isEmpty() && ++message.checkedCopyCount > 1) {
      simulation.getCounters().increment("resent copies checked");
    }
    checkPreviousSite(message, past);
  }

  private void checkPreviousSite(SentMessage message, Frontier past) {
    if (message.previousSitePast.isEmpty()) {
      return;
    }
    simulation.getCounters().increment("copies from another site checked");
    Frontier missing = selectMissing(message, message.previousSitePast, past);
    if (!missing.isEmpty()) {
      String site = "site" + (message.sendSiteIndex + 1);
      barrierChecks.add(
          new BarrierCheck(
              message,
              missing,
              answerPasts.keySet().stream()
                  .filter(barrier -> barrier.site().equals(site) && past.get(barrier.stream()) > 0)
                  .toList()));
      checkBarriers(barrierChecks.getLast());
    }
  }

  /**
   * Returns the {@code causes} that {@code past} lacks, less the suffixes of which only servers
   * outside the roster at {@code past} had a second copy.
   */
  private Frontier selectMissing(SentMessage message, Frontier causes, Frontier past) {
    Frontier listedCopies = joinSecondCopies(message, server -> isListed(server, past));
    Frontier unlistedCopies = joinSecondCopies(message, server -> !isListed(server, past));
    return causes
        .map(
            (stream, sequence) ->
                unlistedCopies.get(stream) >= sequence
                    ? Math.min(sequence, listedCopies.get(stream))
                    : sequence)
        .subtract(past);
  }

  private static Frontier joinSecondCopies(SentMessage message, Predicate<String> servers) {
    return message.secondCopiesAtSend.entrySet().stream()
        .filter(entry -> servers.test(entry.getKey()))
        .map(Map.Entry::getValue)
        .reduce(Frontier.EMPTY, Frontier::join);
  }

  private boolean isListed(String server, Frontier past) {
    return initialServers.contains(server)
        || additionsByServer.getOrDefault(server, List.of()).stream().anyMatch(past::covers);
  }

  /** Any answer releases its barrier, so each answer must follow the causes. */
  private void checkBarriers(BarrierCheck check) {
    if (check.barriers.stream()
        .map(barrier -> Objects.requireNonNull(answerPasts.get(barrier)))
        .noneMatch(
            pasts ->
                pasts.stream()
                    .allMatch(
                        past -> selectMissing(check.message, check.missing, past).isEmpty()))) {
      Environment.FAIL.accept(
          new Violation(
              Promise.P3,
              "a copy of %s can precede %s, which its first server had delivered before it failed to answer; barriers: %s"
                  .formatted(check.message, check.missing, check.barriers)));
    }
  }
}

package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.Environment.require;
import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;

import io.meridel.services.retained.RetainedSnapshot;
import io.meridel.services.retained.StateScan;
import io.meridel.wire.Frontier;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.RetainedMessage;
import io.meridel.wire.message.SubjectFilter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Checks snapshots of the retained state against the {@link RetainedModel}, and the final state
 * against what the clients knew. It must exist before the first batch is sealed.
 */
final class RetainedOracle {
  private static final int MAX_RETAINED_PAYLOAD_BYTES = 300;
  private static final int SUBJECT_BITS = 8;

  private final Simulation simulation;
  private final Environment environment;
  private final RetainedModel model = new RetainedModel();

  RetainedOracle(Simulation simulation) {
    this.simulation = simulation;
    this.environment = simulation.getEnvironment();
    simulation.getCatalog().addListener(model::addBatch);
  }

  /** A few subjects change often, and the values of many others outlive the history. */
  void startRandomUse() {
    simulation.getSettings().messageDecorator =
        message -> {
          if (message.payload.length <= MAX_RETAINED_PAYLOAD_BYTES && environment.drawChance(0.7)) {
            long subjectCount = 1L << environment.drawBetween(1, SUBJECT_BITS);
            String prefix = environment.drawChance(0.2) ? "own/" + message.client + "/" : "state/";
            message.retainedSubject = prefix + environment.random().nextLong(subjectCount);
            message.deletion = environment.drawChance(0.2);
          }
        };
    simulation.repeat(
        () -> environment.drawBetween(MILLISECOND, 400 * MILLISECOND),
        () -> requestSnapshot(environment.drawElement(simulation.getServers()), _ -> {}));
  }

  /** Waits for a checked snapshot of {@code server}, and returns its messages by subject. */
  Map<String, List<SentMessage>> readState(SimulatedServer server) {
    List<List<RetainedMessage>> results = new ArrayList<>();
    simulation.waitUntil(
        server + " has the retained state",
        30 * SECOND,
        () -> {
          requestSnapshot(server, results::add);
          return !results.isEmpty();
        });
    Function<MessageId, SentMessage> sentById = indexSentMessages();
    Map<String, List<SentMessage>> state = new TreeMap<>();
    for (RetainedMessage value : results.getFirst()) {
      SentMessage sent = sentById.apply(value.id());
      require(
          Arrays.equals(sent.payload, value.payload()),
          () -> sent + " has a changed payload in the state of " + server);
      state.computeIfAbsent(value.subject(), _ -> new ArrayList<>()).add(sent);
    }
    return state;
  }

  /** Checks that all servers have one state, in one order. Returns it. */
  Map<String, List<SentMessage>> checkFinalStates() {
    List<SimulatedServer> servers = simulation.getServers();
    Map<String, List<SentMessage>> state = readState(servers.getFirst());
    for (SimulatedServer server : servers) {
      require(
          readState(server).equals(state),
          () -> server + " and " + servers.getFirst() + " end with different retained states");
    }
    for (SentMessage sent : listSent()) {
      for (SentMessage value : state.getOrDefault(sent.retainedSubject, List.of())) {
        require(
            !isKnownPredecessor(value, sent),
            () -> value + " stays in the retained state after " + sent);
      }
    }
    checkSingleWriterSubjects(state);
    state.values().forEach(values -> count("retained conflicts", values.size() - 1));
    count("retained messages", listSent().size());
    checkMutualReplacements();
    return state;
  }

  private void checkMutualReplacements() {
    List<List<MessageId>> pairs = model.findMutualReplacements();
    require(
        pairs.isEmpty(),
        () ->
            pairs.getFirst().stream().map(indexSentMessages()).toList()
                + " replace each other in the retained state");
  }

  private Function<MessageId, SentMessage> indexSentMessages() {
    Map<MessageId, SentMessage> sentById = new HashMap<>();
    listSent()
        .forEach(sent -> sentById.put(new MessageId(sent.producer, sent.producerSequence), sent));
    return id ->
        Objects.requireNonNull(
            sentById.get(new MessageId(id.producer().getNumberingKey(), id.sequence())));
  }

  /** A subject that one client has written has exactly its last message, unless that deletes. */
  private void checkSingleWriterSubjects(Map<String, List<SentMessage>> state) {
    listSent().stream()
        .collect(Collectors.groupingBy(sent -> Objects.requireNonNull(sent.retainedSubject)))
        .forEach(
            (subject, messages) -> {
              SentMessage last = messages.getLast();
              List<SentMessage> values = state.getOrDefault(subject, List.of());
              require(
                  last.client != messages.getFirst().client
                      || values.equals(last.deletion ? List.of() : List.of(last)),
                  () -> subject + " has " + values + " after " + last);
            });
  }

  private List<SentMessage> listSent() {
    return simulation.getClients().stream()
        .flatMap(client -> client.getMessages().stream())
        .filter(sent -> sent.retainedSubject != null && !sent.refused)
        .toList();
  }

  private boolean isKnownPredecessor(SentMessage value, SentMessage successor) {
    return value.client == successor.client
        ? value.counter < successor.counter
        : successor.causeTokens.stream()
            .anyMatch(token -> model.computeClock(token).get(value.stream) >= value.streamSequence);
  }

  /** Passes the state of a running server to {@code callback}, unless the server declines. */
  static void requestValues(SimulatedServer server, Consumer<List<RetainedMessage>> callback) {
    Objects.requireNonNull(server.getProcess())
        .execute(
            () ->
                server
                    .getNode()
                    .getRetained()
                    .requestSnapshot(
                        snapshot ->
                            Optional.ofNullable(snapshot)
                                .map(RetainedOracle::listValues)
                                .ifPresent(callback)));
  }

  private static List<RetainedMessage> listValues(RetainedSnapshot snapshot) {
    List<RetainedMessage> values = new ArrayList<>();
    StateScan scan = new StateScan(snapshot.state(), List.of(SubjectFilter.parse("#")));
    while (!scan.isFinished()) {
      scan.readSubjects(Long.MAX_VALUE).forEach(values::addAll);
    }
    return values;
  }

  private void requestSnapshot(SimulatedServer server, Consumer<List<RetainedMessage>> callback) {
    ServerProcess process = server.getProcess();
    if (process != null) {
      process.execute(
          () ->
              process
                  .getNode()
                  .getRetained()
                  .requestSnapshot(snapshot -> checkSnapshot(server, snapshot, callback)));
    }
  }

  private void checkSnapshot(
      SimulatedServer server,
      @Nullable RetainedSnapshot snapshot,
      Consumer<List<RetainedMessage>> callback) {
    if (snapshot == null) {
      count("retained snapshots refused", 1);
      return;
    }
    List<RetainedMessage> values = listValues(snapshot);
    Map<String, Set<MessageId>> actual = new TreeMap<>();
    values.forEach(
        value -> actual.computeIfAbsent(value.subject(), _ -> new HashSet<>()).add(value.id()));
    Map<String, Set<MessageId>> expected = model.computeState(snapshot.cursor());
    require(actual.equals(expected), () -> server + ": " + describeDifference(actual, expected));
    checkCausalOrder(server, values);
    count("retained snapshots", 1);
    callback.accept(values);
  }

  /** A message with several copies may have been delivered by any of them. */
  private void checkCausalOrder(SimulatedServer server, List<RetainedMessage> values) {
    Frontier earlierPast = Frontier.EMPTY;
    for (RetainedMessage value :
        values.stream()
            .filter(value -> value.otherCopies().isEmpty())
            .sorted(Comparator.comparingLong(RetainedMessage::deliveryRank))
            .toList()) {
      require(
          earlierPast.get(value.origin().stream()) < value.streamSequence(),
          () -> server + " ranks " + value.id() + " after one of its successors");
      earlierPast = earlierPast.join(model.computeClock(value.computeToken()));
    }
  }

  private static String describeDifference(
      Map<String, Set<MessageId>> actual, Map<String, Set<MessageId>> expected) {
    Set<String> subjects = new TreeSet<>(actual.keySet());
    subjects.addAll(expected.keySet());
    subjects.removeIf(subject -> Objects.equals(actual.get(subject), expected.get(subject)));
    String subject = subjects.iterator().next();
    return "%d retained subjects differ; %s has %s, expected %s"
        .formatted(subjects.size(), subject, actual.get(subject), expected.get(subject));
  }

  private void count(String name, long amount) {
    environment.counters().add(name, amount);
  }
}

package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.Environment.require;

import io.meridel.testing.simulation.OutboxOracle.Message;
import io.meridel.testing.simulation.OutboxReader.Delivery;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.RetainedMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Checks the final retained states of an outbox run, for each id under which a hold was sent. It
 * knows the order of the commits, and no entry id.
 */
final class OutboxRetainedOracle {
  /** A process has one writer of entry ids for {@code enqueue}, and one for {@code publish}. */
  private static final int MARKED_PROCESS_COUNT = ClientProtocol.MAX_ENTRY_MARKS / 2;

  private final OutboxOracle oracle;
  private final Counters counters;
  private final VectorClocks clocks = new VectorClocks();

  /** The stream position of every stored copy, delivered or not. */
  private final Map<MessageId, List<Frontier>> copiesById = new HashMap<>();

  private @Nullable Set<MessageId> firstState;

  OutboxRetainedOracle(Simulation simulation, OutboxOracle oracle) {
    this.oracle = oracle;
    this.counters = simulation.getEnvironment().counters();
    simulation.getCatalog().addListener(this::addBatch);
  }

  private void addBatch(Batch batch) {
    BatchHeader header = batch.header();
    clocks.addBatch(header);
    long sequence = header.firstSequence();
    for (ProducerRun run : header.runs()) {
      for (int offset = 0; offset < run.count(); offset++) {
        copiesById
            .computeIfAbsent(
                new MessageId(run.producer(), run.firstSequence() + offset), _ -> new ArrayList<>())
            .add(Frontier.of(header.stream(), sequence++));
      }
    }
  }

  void checkState(OutboxReader reader, List<RetainedMessage> values) {
    Set<MessageId> state = values.stream().map(RetainedMessage::id).collect(Collectors.toSet());
    firstState = Objects.requireNonNullElse(firstState, state);
    require(state.equals(firstState), () -> reader + " has another retained state than the first");
    Map<String, List<Delivery>> deliveriesBySubject =
        reader.getDeliveries().stream()
            .filter(delivery -> delivery.message().isRetained())
            .collect(Collectors.groupingBy(delivery -> delivery.message().subject));
    for (List<Delivery> deliveries : deliveriesBySubject.values()) {
      for (Delivery hold : deliveries) {
        if (!hold.message().hold) {
          continue;
        }
        boolean replaced = deliveries.stream().anyMatch(other -> mustReplace(other, hold));
        if (replaced && hold.message().repeatable) {
          counters.increment("outbox repeatable holds replaced");
        }
        require(
            state.contains(hold.id())
                ? !replaced
                : deliveries.stream().anyMatch(other -> mayReplace(other, hold)),
            () ->
                "%s under %s is %s at %s"
                    .formatted(
                        hold.message(), hold.id(), replaced ? "still retained" : "lost", reader));
      }
    }
  }

  /** A message replaces each preceding transmission of its outbox's earlier values. */
  private boolean mustReplace(Delivery successor, Delivery hold) {
    Message value = hold.message();
    Message message = successor.message();
    if (!value.repeatable) {
      return (value.equals(message.releasedHold) && message.causes.contains(value))
          || listLineage(message).indexOf(value) > 0;
    }
    List<Message> lineage = listLineage(message);
    int distance = lineage.indexOf(value);
    return distance > 0
        && !value.followsDiscard
        && lineage.stream().limit(distance + 1L).map(each -> each.process).distinct().count()
            <= MARKED_PROCESS_COUNT
        && clocks.computeClock(successor.token()).covers(hold.token());
  }

  /**
   * A message replaces only a value in its first token or its outbox, or one that a restore has
   * removed under a process which then continued in that outbox.
   */
  private boolean mayReplace(Delivery successor, Delivery hold) {
    if (successor.id().equals(hold.id())) {
      return false;
    }
    Message value = hold.message();
    List<Message> lineage = listLineage(successor.message());
    Frontier seen = clocks.computeClock(oracle.getReplacedToken(successor.id()));
    return Objects.requireNonNull(copiesById.get(hold.id())).stream().anyMatch(seen::covers)
        || lineage.indexOf(value) > 0
        || lineage.stream()
            .anyMatch(
                each -> each.process.equals(value.process) && each.commitIndex > value.commitIndex);
  }

  /** Returns {@code message} and all that its store had before it, the newest first. */
  private static List<Message> listLineage(Message message) {
    List<Message> lineage = new ArrayList<>();
    for (Message next = message; next != null; next = next.previous) {
      lineage.add(next);
    }
    return lineage;
  }
}

package io.meridel.testing.simulation;

import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.MessageReader;
import io.meridel.wire.message.RetainedBlocks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The retained state as a function of a set of batches, with full vector clocks and no order of
 * delivery. It shares no logic with the servers.
 */
final class RetainedModel {
  /** {@code context} is null for a copy that replaces nothing. */
  private record Copy(
      MessageId id, long stream, long sequence, boolean deletion, @Nullable Frontier context) {

    boolean replaces(Copy other) {
      if (context == null) {
        return false;
      }
      return other.id.producer().equals(id.producer())
          ? other.id.sequence() < id.sequence()
          : other.isIn(context);
    }

    boolean isIn(Frontier clock) {
      return sequence <= clock.get(stream);
    }
  }

  private final VectorClocks clocks = new VectorClocks();

  private final Map<String, List<Copy>> copiesBySubject = new HashMap<>();

  void addBatch(Batch batch) {
    BatchHeader header = batch.header();
    clocks.addBatch(header);
    if (!header.hasRetained()) {
      return;
    }
    RetainedBlocks.Trailer trailer = RetainedBlocks.decodeTrailer(batch.getBody());
    MessageReader reader = MessageBlock.parseBody(batch.getBody()).createReader();
    for (RetainedBlocks.Run context : trailer.runs()) {
      ProducerRun run = header.runs().get(context.runIndex());
      int firstIndex =
          header.runs().stream().limit(context.runIndex()).mapToInt(ProducerRun::count).sum();
      Frontier clock = computeClock(trailer.frontiers().get(context.frontierIndex()));

      for (int offset = 0; offset < run.count(); offset++) {
        reader.advanceTo(firstIndex + offset);
        long sequence = header.firstSequence() + reader.getIndex();
        if (reader.isRetained()) {
          copiesBySubject
              .computeIfAbsent(reader.getSubject(), _ -> new ArrayList<>())
              .add(
                  new Copy(
                      new MessageId(run.producer(), run.firstSequence() + offset),
                      header.stream(),
                      sequence,
                      reader.getPayloadLength() == 0,
                      run.firstSequence() + offset > context.producerMark() ? clock : null));
        }
      }
    }
  }

  /** Returns the values of each subject that has any, after the messages of {@code cursor}. */
  Map<String, Set<MessageId>> computeState(Frontier cursor) {
    Frontier clock = computeClock(cursor);
    Map<String, Set<MessageId>> state = new TreeMap<>();
    copiesBySubject.forEach(
        (subject, all) -> {
          List<Copy> copies = all.stream().filter(copy -> copy.isIn(clock)).toList();
          Set<MessageId> ids = new HashSet<>();
          copies.stream().filter(copy -> !copy.deletion).forEach(copy -> ids.add(copy.id));
          copies.stream()
              .filter(copy -> copies.reversed().stream().anyMatch(other -> other.replaces(copy)))
              .forEach(copy -> ids.remove(copy.id));
          if (!ids.isEmpty()) {
            state.put(subject, ids);
          }
        });
    return state;
  }

  /** Returns the pairs of a resent message and another one that replace each other. */
  List<List<MessageId>> findMutualReplacements() {
    List<List<MessageId>> pairs = new ArrayList<>();
    for (List<Copy> copies : copiesBySubject.values()) {
      Map<MessageId, List<Copy>> copiesById =
          copies.stream().collect(Collectors.groupingBy(Copy::id));
      List<List<Copy>> resent =
          copiesById.values().stream().filter(list -> list.size() > 1).toList();
      for (List<Copy> first : resent) {
        copiesById.values().stream()
            .filter(second -> replacesAny(first, second) && replacesAny(second, first))
            .forEach(second -> pairs.add(List.of(first.getFirst().id, second.getFirst().id)));
      }
    }
    return pairs;
  }

  private static boolean replacesAny(List<Copy> successors, List<Copy> predecessors) {
    return successors.stream().anyMatch(copy -> predecessors.stream().anyMatch(copy::replaces));
  }

  /** Returns {@code frontier} with the whole past of each entry. */
  Frontier computeClock(Frontier frontier) {
    return clocks.computeClock(frontier);
  }
}

package io.meridel.services.retained;

import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.stream.CausalPast;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.subscription.BatchSource;
import io.meridel.storage.Log;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.NamedIds;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.message.RetainedBlocks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Reads delivered batches and applies them on a disk thread. The node's thread sees no message. */
record BatchApplier(
    Log log,
    StreamTable streams,
    Journal journal,
    GapStarts gapStarts,
    BatchSource batchSource,
    BooleanSupplier isAdopting) {
  /** Nothing is applied if a batch is unreadable, or while the stream table lacks a baseline. */
  record Result(boolean applied, List<UnsavedDelivery> unreadable) {}

  /**
   * Applies all of {@code deliveries} or none. The state of {@code rule} has seen each producer's
   * messages up to {@code seenMarks}.
   */
  void applyDeliveries(
      List<UnsavedDelivery> deliveries,
      Map<ProducerId, Long> seenMarks,
      ReplacementRule rule,
      Consumer<Result> callback) {
    readBatches(
        deliveries,
        batches -> {
          List<UnsavedDelivery> unreadable = new ArrayList<>();
          List<ReplacementRule.Input> inputs = new ArrayList<>();
          Map<Frontier, CausalPast> pasts = new HashMap<>();
          for (int index = 0; index < deliveries.size(); index++) {
            Batch batch = batches.get(index).orElse(null);
            if (batch == null) {
              unreadable.add(deliveries.get(index));
            } else {
              inputs.add(createInput(deliveries.get(index), batch, seenMarks, pasts));
            }
          }
          boolean applicable = unreadable.isEmpty() && !isAdopting.getAsBoolean();
          log.getRetainedFiles()
              .submitTask(
                  () -> {
                    if (applicable) {
                      rule.applyBatches(inputs);
                    }
                    return new Result(applicable, unreadable);
                  },
                  result -> {
                    batches.forEach(batch -> batch.ifPresent(read -> read.bytes().release()));
                    callback.accept(result);
                  });
        });
  }

  void removeTombstones(ReplacementRule rule, Runnable callback) {
    log.getRetainedFiles()
        .submitTask(
            () -> {
              rule.removeTombstones();
              return true;
            },
            _ -> callback.run());
  }

  private void readBatches(
      List<UnsavedDelivery> deliveries, Consumer<List<Optional<Batch>>> callback) {
    Map<Integer, Optional<Batch>> batchesByIndex = new TreeMap<>();
    for (int next = 0; next < deliveries.size(); next++) {
      int index = next;
      UnsavedDelivery delivery = deliveries.get(index);
      Runnable read =
          () ->
              batchSource.readBatch(
                  delivery.stream(),
                  delivery.firstSequence(),
                  batch -> {
                    if (batch != null) {
                      batch.bytes().retain();
                    }
                    batchesByIndex.put(index, Optional.ofNullable(batch));
                    if (batchesByIndex.size() == deliveries.size()) {
                      callback.accept(List.copyOf(batchesByIndex.values()));
                    }
                  });
      if (!log.prefetchLocation(delivery.stream(), delivery.firstSequence(), read)) {
        read.run();
      }
    }
  }

  private ReplacementRule.Input createInput(
      UnsavedDelivery delivery,
      Batch batch,
      Map<ProducerId, Long> seenMarks,
      Map<Frontier, CausalPast> pasts) {
    RetainedBlocks.Trailer trailer = RetainedBlocks.decodeTrailer(batch.getBody());
    List<Integer> counts = delivery.duplicateCounts();
    BatchHeader header = batch.header();
    boolean needsBatchPast =
        trailer.runs().stream()
            .anyMatch(
                run ->
                    run.hasEntryMarks()
                        || NamedIds.isNamed(header.runs().get(run.runIndex()).producer()));
    Map<Integer, CausalPast> pastsByIndex = new HashMap<>();
    for (RetainedBlocks.Run run : trailer.runs()) {
      for (int index = run.frontierIndex(); index < run.getPredecessorsEndIndex(); index++) {
        pastsByIndex.computeIfAbsent(
            index,
            absent -> pasts.computeIfAbsent(trailer.frontiers().get(absent), this::computePast));
      }
    }
    return new ReplacementRule.Input(
        batch,
        trailer,
        pastsByIndex,
        needsBatchPast ? computePast(header.getToken(header.computeLastSequence())) : null,
        gapStarts.takeSnapshot(),
        runIndex -> {
          ProducerRun run = batch.header().runs().get(runIndex);
          long seenCount = seenMarks.getOrDefault(run.producer(), 0L) - run.firstSequence() + 1;
          return Math.clamp(seenCount, counts.isEmpty() ? 0 : counts.get(runIndex), run.count());
        });
  }

  private CausalPast computePast(Frontier predecessors) {
    return CausalPast.compute(streams, predecessors, journal.getHead().delivered());
  }
}

package io.meridel.services.admin;

import io.meridel.services.durable.DurableRanges;
import io.meridel.services.durable.SharedCopies;
import io.meridel.wire.ControlRecord.CursorOrigin;
import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.DurableRange;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Finds the local copies that have skipped messages which another creation of their name needs. */
final class CopyStarts {
  private final DurableRanges ranges;
  private final SharedCopies shared;
  private final Set<String> uncheckedNames = new LinkedHashSet<>();

  /** The ranges of answers, which can precede their records or be of another generation. */
  private final Map<String, List<DurableRange>> answeredByName = new HashMap<>();

  CopyStarts(DurableRanges ranges, SharedCopies shared) {
    this.ranges = ranges;
    this.shared = shared;
  }

  void scheduleCheck(String name) {
    uncheckedNames.add(name);
  }

  void runChecks(Consumer<String> check) {
    List<String> names = List.copyOf(uncheckedNames);
    uncheckedNames.clear();
    names.forEach(check);
  }

  void addAnswer(DurableCopy local, DurableRange range) {
    if (!ranges.covers(range, local.skipped())) {
      answeredByName.put(
          local.name(),
          DurableRanges.groupByStart(Stream.concat(streamAnswers(local), Stream.of(range))));
      scheduleCheck(local.name());
    }
  }

  void removeAnswers(String name) {
    answeredByName.remove(name);
  }

  /**
   * Returns {@code local} with the cursor that all creations permit, if that does not cover its
   * start. Schedules another check while the cursors cannot be compared.
   */
  Optional<DurableCopy> findEarlierCursor(DurableCopy local) {
    List<DurableCopy> copies =
        Stream.concat(Stream.of(local), listConfirmed(local).stream()).toList();
    List<DurableRange> known =
        DurableRanges.groupByStart(
            Stream.concat(copies.stream().map(DurableCopy::getRange), streamAnswers(local)));
    if (known.stream().allMatch(range -> ranges.covers(range, local.skipped()))) {
      return Optional.empty();
    }
    Optional<DurableRange> merged = ranges.merge(known);
    if (merged.isEmpty()) {
      scheduleCheck(local.name());
    }
    return merged
        .filter(range -> !ranges.covers(range, local.skipped()))
        .map(range -> local.withRange(range, selectOrigin(copies)));
  }

  /**
   * Returns {@code template} with the cursor that {@code copies} permit. While their cursors cannot
   * be compared, it has only the acknowledgements of those with its own start.
   */
  DurableCopy mergeCursors(DurableCopy template, List<DurableCopy> copies) {
    scheduleCheck(template.name());
    List<DurableCopy> confirmed =
        Stream.concat(Stream.of(template), copies.stream())
            .filter(DurableCopy::isConfirmed)
            .toList();
    if (confirmed.isEmpty()) {
      return template;
    }
    List<DurableRange> known =
        DurableRanges.groupByStart(confirmed.stream().map(DurableCopy::getRange));
    return template.withRange(
        ranges.merge(known).orElse(known.getFirst()), selectOrigin(confirmed));
  }

  /** Returns the published copies of the subscription whose starts a client may rely on. */
  List<DurableCopy> listConfirmed(DurableCopy local) {
    return shared.listSameGeneration(local).stream()
        .filter(copy -> copy.isConfirmed() && !copy.limitExceeded())
        .toList();
  }

  private Stream<DurableRange> streamAnswers(DurableCopy local) {
    return answeredByName.getOrDefault(local.name(), List.of()).stream();
  }

  private static CursorOrigin selectOrigin(List<DurableCopy> copies) {
    if (copies.stream().anyMatch(DurableCopy::isAcknowledged)) {
      return CursorOrigin.ACKNOWLEDGEMENT;
    }
    return copies.stream().allMatch(copy -> copy.origin() == CursorOrigin.GAP)
        ? CursorOrigin.GAP
        : CursorOrigin.START;
  }
}

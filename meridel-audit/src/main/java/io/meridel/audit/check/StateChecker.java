package io.meridel.audit.check;

import io.meridel.audit.record.Event.Result;
import io.meridel.audit.record.Event.Retained;
import io.meridel.audit.record.Event.StateRead;
import io.meridel.audit.record.MessageKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks each retained state against the messages that it covers. Of each writer, those are a
 * prefix, which ends before the writer's first live message.
 */
final class StateChecker {
  private final History history;
  private final Topology topology;
  private final Report report;

  /** The messages that were not refused, by writer and serial. */
  private final Map<Integer, NavigableMap<Integer, Retained>> writesByWriter = new HashMap<>();

  private final Map<Integer, List<Retained>> writesBySubject = new HashMap<>();

  StateChecker(History history, Topology topology, Report report) {
    this.history = history;
    this.topology = topology;
    this.report = report;
    for (Retained write : history.getEvents(Retained.class)) {
      if (write.result() != Result.REFUSED) {
        getWrites(write.key().publisher()).put(write.key().serial(), write);
        writesBySubject.computeIfAbsent(write.subject(), _ -> new ArrayList<>()).add(write);
      }
    }
  }

  private NavigableMap<Integer, Retained> getWrites(int writer) {
    return writesByWriter.computeIfAbsent(writer, _ -> new TreeMap<>());
  }

  void checkReads() {
    @Nullable StateRead firstConverged = null;
    for (StateRead read : history.getEvents(StateRead.class)) {
      int deadline = read.time() + LivenessChecker.TIMEOUT_MILLIS;
      addCase(
          Check.STATE_AGE,
          read,
          read.error().isEmpty()
              || (!read.converged() && !topology.isHealthy(read.server(), read.time(), deadline)),
          () -> "failed: " + read.error());
      if (!read.error().isEmpty()) {
        continue;
      }
      new Coverage(read).checkValues();
      if (read.converged()) {
        StateRead first = Objects.requireNonNullElse(firstConverged, read);
        firstConverged = first;
        addCase(
            read,
            Set.copyOf(read.values()).equals(Set.copyOf(first.values())),
            () -> "differs from the final state of " + history.getServerId(first.server()));
      }
    }
  }

  private void addCase(StateRead read, boolean passed, Supplier<String> violation) {
    addCase(Check.STATE, read, passed, violation);
  }

  private void addCase(Check check, StateRead read, boolean passed, Supplier<String> violation) {
    report.addCase(
        check,
        passed,
        () ->
            "the state of %s at %d ms %s"
                .formatted(history.getServerId(read.server()), read.time(), violation.get()));
  }

  private static boolean mustReplace(Retained write, MessageKey value) {
    return write.key().publisher() == value.publisher()
        ? write.key().serial() > value.serial()
        : write.seen().stream()
            .anyMatch(
                key -> key.publisher() == value.publisher() && key.serial() >= value.serial());
  }

  /** Returns whether {@code value} can have reached the server of {@code write} before it. */
  private boolean mayReplace(Retained write, Retained value) {
    if (mustReplace(write, value.key())) {
      return true;
    }
    return write.key().publisher() != value.key().publisher()
        && !mustReplace(value, write.key())
        && value.start() <= write.end() + History.CLOCK_ERROR_MILLIS
        && (write.server() < 0
            || value.server() < 0
            || topology
                .getPossibleGraph(value.start(), write.end())
                .getComponent(value.server())
                .get(write.server()));
  }

  /** The bounds on each writer's last serial that one state covers. */
  private final class Coverage {
    private final StateRead read;
    private final Map<Integer, Integer> minSerials = new HashMap<>();
    private final Map<Integer, Integer> maxSerials = new HashMap<>();

    Coverage(StateRead read) {
      this.read = read;
      read.values().forEach(key -> minSerials.merge(key.publisher(), key.serial(), Math::max));
      read.live().forEach(key -> maxSerials.putIfAbsent(key.publisher(), key.serial() - 1));
      minSerials.putAll(maxSerials);
    }

    private boolean mustCover(Retained write) {
      return read.converged()
          || write.key().serial() <= minSerials.getOrDefault(write.key().publisher(), 0);
    }

    private boolean mayCover(Retained write) {
      return write.key().serial()
          <= maxSerials.getOrDefault(write.key().publisher(), Integer.MAX_VALUE);
    }

    void checkValues() {
      checkLiveMessages();
      Set<MessageKey> values = new HashSet<>();
      for (MessageKey key : read.values()) {
        Retained value = getWrites(key.publisher()).get(key.serial());
        addCase(
            read,
            values.add(key) && value != null && !value.deletion() && mayCover(value),
            () -> "has the refused, repeated or empty value " + key);
        if (value != null) {
          List<Retained> successors =
              writesBySubject.getOrDefault(value.subject(), List.of()).stream()
                  .filter(write -> mustCover(write) && mustReplace(write, key))
                  .toList();
          addCase(
              read,
              successors.isEmpty(),
              () -> "has " + value + " despite " + successors.getFirst());
        }
      }
      writesBySubject.values().forEach(writes -> checkAbsentValues(writes, values));
    }

    private void checkAbsentValues(List<Retained> writes, Set<MessageKey> values) {
      List<Retained> candidates = writes.stream().filter(this::mayCover).toList().reversed();
      // A writer's own last message replaces its earlier ones.
      Map<Integer, Retained> lastByWriter = new HashMap<>();
      for (Retained write : candidates) {
        lastByWriter.merge(
            write.key().publisher(),
            write,
            (first, second) -> first.key().serial() > second.key().serial() ? first : second);
      }
      for (Retained value : lastByWriter.values()) {
        if (!value.deletion() && mustCover(value) && value.result() == Result.STORED) {
          addCase(
              read,
              values.contains(value.key())
                  || candidates.stream().anyMatch(write -> mayReplace(write, value)),
              () -> "lacks " + value + ", which no covered message can have replaced");
        }
      }
    }

    private void checkLiveMessages() {
      Map<Integer, Integer> lastSerials = new HashMap<>(maxSerials);
      for (MessageKey key : read.live()) {
        Map.Entry<Integer, Retained> expected =
            getWrites(key.publisher()).higherEntry(lastSerials.put(key.publisher(), key.serial()));
        addCase(
            read,
            expected != null && expected.getKey() == key.serial(),
            () -> "was followed by " + key + " instead of " + expected);
        addCase(
            Check.STATE_AGE,
            read,
            expected == null || !isAcknowledgedEarlier(expected.getValue()),
            () -> "does not cover the acknowledged " + expected);
      }
    }

    private boolean isAcknowledgedEarlier(Retained write) {
      return write.server() >= 0
          && write.end() + History.CLOCK_ERROR_MILLIS < read.time()
          && topology
              .getHealthyGraph(write.start(), read.time() + LivenessChecker.TIMEOUT_MILLIS)
              .getComponent(read.server())
              .get(write.server())
          && history.getStatuses(read.server()).stream()
              .filter(status -> Math.abs(status.time() - read.time()) <= topology.toleranceMillis)
              .allMatch(
                  status -> status.viewMembers().contains(history.getServerId(write.server())));
    }
  }
}

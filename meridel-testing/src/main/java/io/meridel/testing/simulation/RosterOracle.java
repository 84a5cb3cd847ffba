package io.meridel.testing.simulation;

import io.meridel.protocol.journal.DeliveredBatch;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.storage.Log;
import io.meridel.storage.RangeSet;
import io.meridel.storage.StreamRange;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.ServerInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Says which servers a stability report speaks for, from the servers' journals alone.
 *
 * <p>A message is stable only if these servers have delivered it: those of the cluster file, and
 * each server whose addition one of these had delivered before the message. A server is exempt once
 * any server has delivered its retirement.
 */
final class RosterOracle {
  private final List<ServerInfo> configured;
  private final Set<String> retired = new HashSet<>();
  private final Map<String, History> historiesByServer = new HashMap<>();

  /** What one start of a server has in its journal. Its frontiers omit nothing. */
  private static final class History {
    final Log log;
    final Map<Long, Long> delivered = new HashMap<>();
    final Map<String, Map<Long, Long>> deliveredAtAddition = new TreeMap<>();
    final RangeSet passedOver = new RangeSet();
    long nextIndex;

    History(Log log) {
      this.log = log;
    }
  }

  RosterOracle(List<ServerInfo> configured) {
    this.configured = configured;
  }

  /** Reads the journal records that {@code server} has appended since the last call. */
  void observe(String server, Log log) {
    History history =
        historiesByServer.compute(
            server,
            (_, known) -> known != null && known.log.equals(log) ? known : new History(log));
    for (; history.nextIndex < log.getJournalEnd(); history.nextIndex++) {
      byte[] record = log.readJournal(history.nextIndex);
      if (record != null
          && JournalRecord.CODEC.decode(record).event()
              instanceof JournalRecord.Delivered delivery) {
        delivery.batches().forEach(batch -> apply(history, batch));
      }
    }
  }

  /** Returns the servers that must have every stable message. */
  List<String> listConfigured() {
    return configured.stream()
        .map(ServerInfo::name)
        .filter(name -> !retired.contains(name))
        .toList();
  }

  /** Returns the servers that must have {@code message} for it to be stable. */
  List<String> listRequired(SentMessage message) {
    List<String> required = new ArrayList<>(listConfigured());
    for (int index = 0; index < required.size(); index++) {
      History history = historiesByServer.get(required.get(index));
      if (history != null) {
        history.deliveredAtAddition.forEach(
            (added, delivered) -> {
              if (!covers(delivered, message)
                  && !retired.contains(added)
                  && !required.contains(added)) {
                required.add(added);
              }
            });
      }
    }
    return required;
  }

  /** Returns false if the server's journal is observed and has no delivery of {@code message}. */
  boolean mayHaveLogged(String server, SentMessage message) {
    History history = historiesByServer.get(server);
    return history == null || covers(history.delivered, message);
  }

  /**
   * Returns whether {@code server} passed over {@code message}, which an operator declared lost.
   */
  boolean hasPassedOver(String server, SentMessage message) {
    History history = historiesByServer.get(server);
    return history != null
        && history.passedOver.intersects(
            message.stream, message.streamSequence, message.streamSequence);
  }

  private void apply(History history, DeliveredBatch batch) {
    history.delivered.put(batch.stream(), batch.lastSequence());
    if (batch.isLoss()) {
      history.passedOver.add(
          new StreamRange(batch.stream(), batch.firstSequence(), batch.lastSequence()));
    }
    for (ControlRecord record : batch.controlRecords()) {
      if (record instanceof ControlRecord.AddServer addition) {
        history.deliveredAtAddition.putIfAbsent(
            addition.server().name(), Map.copyOf(history.delivered));
      } else if (record instanceof ControlRecord.RetireServer retirement) {
        retired.add(retirement.name());
      } else if (record instanceof ControlRecord.RetireUnreachable retirement) {
        retired.addAll(retirement.names());
      }
    }
  }

  private static boolean covers(Map<Long, Long> delivered, SentMessage message) {
    return delivered.getOrDefault(message.stream, 0L) >= message.streamSequence;
  }
}

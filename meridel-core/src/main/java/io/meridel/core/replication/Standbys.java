package io.meridel.core.replication;

import io.meridel.core.link.Peer;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamState;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The sources that are known to be ahead of this server in one stream. A neighbour corrects its own
 * position, but a relay does not report that its upstream server has lost batches. So a forwarded
 * source expires unless a report or an offer renews it.
 */
final class Standbys {
  /** Fit servers first, then the shortest path, the longest prefix and the latest report. */
  private static final Comparator<Map.Entry<Source, Lead>> PREFERENCE =
      Comparator.<Map.Entry<Source, Lead>, Boolean>comparing(
              entry -> !entry.getKey().peer().getState().ejected())
          .thenComparing(entry -> !entry.getKey().isForwarded())
          .thenComparing(entry -> entry.getKey().peer().isLocal())
          .thenComparingLong(entry -> entry.getValue().getSequence())
          .thenComparingLong(entry -> entry.getValue().getReportedAt());

  private final Context context;
  private final StreamState stream;
  private final Map<Source, Lead> leads = new LinkedHashMap<>();

  /** Only the latest upstream server of each relay counts, so the sources grow with the links. */
  private final Map<Peer, Source> forwardedByPeer = new HashMap<>();

  Standbys(Context context, StreamState stream) {
    this.context = context;
    this.stream = stream;
  }

  void recordProgress(Source source, long sequence) {
    if (sequence > stream.getReceived()) {
      Source previous = source.isForwarded() ? forwardedByPeer.put(source.peer(), source) : null;
      if (previous != null && !previous.equals(source)) {
        leads.remove(previous);
      }
      leads
          .computeIfAbsent(source, _ -> new Lead())
          .recordReport(sequence, stream.getReceived(), context.getNow());
    } else {
      leads.remove(source);
    }
  }

  void removeIf(Predicate<Source> condition) {
    leads.keySet().removeIf(condition);
  }

  /** Returns the prefix that {@code source} has, or 0 if it is not known to be ahead. */
  long getSequence(Source source) {
    Lead lead = leads.get(source);
    return lead == null ? 0 : lead.getSequence();
  }

  long measureLeadDuration(Source source) {
    Lead lead = leads.get(source);
    return lead == null
        ? 0
        : Math.min(
            lead.measureDuration(stream.getReceived(), context.getNow()),
            context.getAge(source.peer().getLiveSince()));
  }

  /** Returns the best responsive source that is ahead and meets {@code condition}, or null. */
  @Nullable Source findBest(Predicate<Source> condition) {
    if (leads.isEmpty()) {
      return null;
    }
    leads.entrySet().removeIf(entry -> isObsolete(entry.getKey(), entry.getValue()));
    Map.Entry<Source, Lead> best = null;
    for (Map.Entry<Source, Lead> entry : leads.entrySet()) {
      if (entry.getKey().peer().isResponsive()
          && (best == null || PREFERENCE.compare(entry, best) > 0)
          && condition.test(entry.getKey())) {
        best = entry;
      }
    }
    return best == null ? null : best.getKey();
  }

  /** Visits each source with the prefix that it has. */
  void forEach(ObjLongConsumer<Source> visitor) {
    leads.forEach((source, lead) -> visitor.accept(source, lead.getSequence()));
  }

  boolean isAnyAhead() {
    for (Map.Entry<Source, Lead> entry : leads.entrySet()) {
      if (!isObsolete(entry.getKey(), entry.getValue()) && entry.getKey().peer().isResponsive()) {
        return true;
      }
    }
    return false;
  }

  private boolean isObsolete(Source source, Lead lead) {
    return lead.getSequence() <= stream.getReceived()
        || (source.isForwarded()
            && context.getAge(lead.getReportedAt()) > StreamFetch.IDLE_TIMEOUT_MICROS);
  }
}

package io.meridel.protocol.replication;

import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamState;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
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
  private final Context context;
  private final StreamState stream;
  private final Map<Source, Lead> localLeads = new LinkedHashMap<>();
  private final Map<Source, Lead> remoteLeads = new LinkedHashMap<>();
  private final Map<Source, Lead> forwardedLeads = new LinkedHashMap<>();

  /** By the length of the path, so that a search usually ends before the many forwarded sources. */
  private final List<Map<Source, Lead>> leadsByPath =
      List.of(localLeads, remoteLeads, forwardedLeads);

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
        forwardedLeads.remove(previous);
      }
      getLeads(source)
          .computeIfAbsent(source, _ -> new Lead())
          .recordReport(sequence, stream.getReceived(), context.getNow());
    } else {
      getLeads(source).remove(source);
    }
  }

  void removeIf(Predicate<Source> condition) {
    leadsByPath.forEach(leads -> leads.keySet().removeIf(condition));
  }

  /** Returns the prefix that {@code source} has, or 0 if it is not known to be ahead. */
  long getSequence(Source source) {
    Lead lead = getLeads(source).get(source);
    return lead == null ? 0 : lead.getSequence();
  }

  long measureLeadDuration(Source source) {
    Lead lead = getLeads(source).get(source);
    return lead == null
        ? 0
        : Math.min(
            lead.measureDuration(stream.getReceived(), context.getNow()),
            context.getAge(source.peer().getLiveSince()));
  }

  /**
   * Returns the best responsive source that is ahead and meets {@code condition}, or null: fit
   * servers first, then the shortest path, the longest prefix and the latest report.
   */
  @Nullable Source findBest(Predicate<Source> condition) {
    Source ejected = null;
    for (Map<Source, Lead> leads : leadsByPath) {
      Source best = findBest(leads, condition);
      if (best != null && !isEjected(best)) {
        return best;
      }
      ejected = ejected == null ? best : ejected;
    }
    return ejected;
  }

  /** Returns the best server of another site that serves the stream from its own log, or null. */
  @Nullable Source findBestRemote() {
    return findBest(remoteLeads, _ -> true);
  }

  /** Visits each source that is ahead, with the prefix that it has. */
  void forEach(ObjLongConsumer<Source> visitor) {
    for (Map<Source, Lead> leads : leadsByPath) {
      leads.entrySet().removeIf(this::isObsolete);
      leads.forEach((source, lead) -> visitor.accept(source, lead.getSequence()));
    }
  }

  boolean isAnyAhead() {
    for (Map<Source, Lead> leads : leadsByPath) {
      for (Map.Entry<Source, Lead> entry : leads.entrySet()) {
        if (!isObsolete(entry) && entry.getKey().peer().isResponsive()) {
          return true;
        }
      }
    }
    return false;
  }

  private @Nullable Source findBest(Map<Source, Lead> leads, Predicate<Source> condition) {
    Map.Entry<Source, Lead> best = null;
    for (Iterator<Map.Entry<Source, Lead>> entries = leads.entrySet().iterator();
        entries.hasNext(); ) {
      Map.Entry<Source, Lead> entry = entries.next();
      if (isObsolete(entry)) {
        entries.remove();
      } else if ((best == null || isBetter(entry, best))
          && entry.getKey().peer().isResponsive()
          && condition.test(entry.getKey())) {
        best = entry;
      }
    }
    return best == null ? null : best.getKey();
  }

  private static boolean isBetter(Map.Entry<Source, Lead> entry, Map.Entry<Source, Lead> other) {
    if (isEjected(entry.getKey()) != isEjected(other.getKey())) {
      return isEjected(other.getKey());
    }
    Lead lead = entry.getValue();
    Lead otherLead = other.getValue();
    return lead.getSequence() == otherLead.getSequence()
        ? lead.getReportedAt() > otherLead.getReportedAt()
        : lead.getSequence() > otherLead.getSequence();
  }

  private static boolean isEjected(Source source) {
    return source.peer().getState().ejected();
  }

  private Map<Source, Lead> getLeads(Source source) {
    if (source.isForwarded()) {
      return forwardedLeads;
    }
    return source.isRemote() ? remoteLeads : localLeads;
  }

  private boolean isObsolete(Map.Entry<Source, Lead> entry) {
    Lead lead = entry.getValue();
    return lead.getSequence() <= stream.getReceived()
        || (entry.getKey().isForwarded()
            && context.getAge(lead.getReportedAt()) > StreamFetch.IDLE_TIMEOUT_MICROS);
  }
}

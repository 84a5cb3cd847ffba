package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.link.Peer;
import io.meridel.core.runtime.Context;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalDouble;

/** The highest recent byte rate at which a stream's backlog arrived from each site. */
final class LinkRates {

  /** A link that was slow may only have been busy, so it is tried again after this long. */
  static final long VALIDITY = 30 * SECOND;

  private static final double DECAY_PER_SAMPLE = 0.97;

  private record Peak(double bytesPerSecond, long measuredAt) {}

  private final Context context;
  private final Map<String, Peak> peaksBySite = new HashMap<>();

  private final Collection<StreamFetch> backlogFetches;

  LinkRates(Context context, Collection<StreamFetch> backlogFetches) {
    this.context = context;
    this.backlogFetches = backlogFetches;
  }

  /** Returns whether no backlog needs {@code link}. A {@code shortLead} displaces long ones. */
  boolean isIdle(Peer link, boolean shortLead) {
    return backlogFetches.stream()
        .filter(
            fetch ->
                !shortLead
                    || (fetch.isReceivingBacklog()
                        && fetch.getRequest().getLeadEstimator().hasShortLead()))
        .noneMatch(fetch -> fetch.getStream().getSite().equals(link.getInfo().site()));
  }

  void recordRate(Peer sender, double bytesPerSecond) {
    double peak = Math.max(bytesPerSecond, DECAY_PER_SAMPLE * findRate(sender, VALIDITY).orElse(0));
    peaksBySite.put(sender.getInfo().site(), new Peak(peak, context.getNow()));
  }

  OptionalDouble findRate(Peer sender, long maxAge) {
    Peak peak = peaksBySite.get(sender.getInfo().site());
    return peak == null || context.getAge(peak.measuredAt()) > maxAge
        ? OptionalDouble.empty()
        : OptionalDouble.of(peak.bytesPerSecond());
  }
}

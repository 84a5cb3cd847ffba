package io.meridel.core.backlog;

import static io.meridel.core.runtime.Context.MILLISECOND;

import io.meridel.core.link.Links;
import io.meridel.core.link.Peer;
import io.meridel.core.runtime.Context;
import io.meridel.wire.peer.RangeFrame;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** The {@link LinkLimit} of each other site. The servers of a site report their usage to all. */
public final class LinkLimits {
  private static final long REPORT_INTERVAL_MICROS = 100 * MILLISECOND;

  private final Context context;
  private final Links links;
  private final Map<String, LinkLimit> limitsBySite = new HashMap<>();
  private final Map<String, Long> unreportedBytesBySite = new TreeMap<>();
  private long reportedAt;

  LinkLimits(Context context, Links links) {
    this.context = context;
    this.links = links;
  }

  /** Sets the limit of the link to {@code site}. A {@code bytesPerSecond} of 0 removes it. */
  public void setBytesPerSecond(String site, long bytesPerSecond) {
    getLimit(site).setBytesPerSecond(bytesPerSecond);
  }

  /** Returns the limit of the link to {@code site}, or 0 if it has none. */
  public long getBytesPerSecond(String site) {
    return getLimit(site).getBytesPerSecond();
  }

  LinkLimit getLimit(String site) {
    return limitsBySite.computeIfAbsent(site, _ -> new LinkLimit(context));
  }

  void onAnswer(Peer sender, RangeFrame.Answer answer) {
    String site = sender.getInfo().site();
    LinkLimit limit = getLimit(site);
    if (limit.isSet()) {
      long byteCount = answer.batches().sumBytes();
      limit.recordUsage(byteCount);
      unreportedBytesBySite.merge(site, byteCount, Long::sum);
    }
  }

  void onUsage(RangeFrame.LinkUsage usage) {
    getLimit(usage.site()).recordUsage(usage.byteCount());
  }

  void tick() {
    if (context.getAge(reportedAt) < REPORT_INTERVAL_MICROS) {
      return;
    }
    reportedAt = context.getNow();
    unreportedBytesBySite.forEach(
        (site, byteCount) -> {
          RangeFrame usage = new RangeFrame.LinkUsage(site, byteCount);
          links.getLiveSitePeers().forEach(peer -> peer.send(usage));
        });
    unreportedBytesBySite.clear();
  }
}

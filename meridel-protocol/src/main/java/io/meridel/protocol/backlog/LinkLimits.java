package io.meridel.protocol.backlog;

import io.meridel.protocol.runtime.Context;
import java.util.HashMap;
import java.util.Map;

/** The {@link LinkLimit} of each other site. */
public final class LinkLimits {
  private final Context context;
  private final Map<String, LinkLimit> limitsBySite = new HashMap<>();

  LinkLimits(Context context) {
    this.context = context;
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
}

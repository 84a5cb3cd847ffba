package io.meridel.core.delivery;

import io.meridel.core.log.Log;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import java.util.Collection;
import java.util.List;

/**
 * The site that stored a named producer's last delivered message. Marks only rise, so its mark has
 * the message's number above a hash of the site. Its key is a control id, which counts no messages.
 */
public final class ProducerSites {
  private static final int SITE_BITS = 20;
  private static final int SITE_MASK = (1 << SITE_BITS) - 1;
  private static final long MAX_SEQUENCE = 1L << 40;

  private ProducerSites() {}

  /** Returns those of {@code sites} that match the mark of {@code name}, which may be absent. */
  public static List<String> selectLastSites(Log log, ProducerId name, Collection<String> sites) {
    long mark = log.getProducerMark(createKey(name));
    return sites.stream()
        .filter(site -> mark != 0 && hashSite(site) == (mark & SITE_MASK))
        .toList();
  }

  static void recordSite(Log log, ProducerRun run, String site) {
    long sequence = Math.min(run.getLastSequence(), MAX_SEQUENCE);
    log.setProducerMark(createKey(run.producer()), (sequence << SITE_BITS) | hashSite(site));
  }

  private static ProducerId createKey(ProducerId name) {
    return ProducerId.createControl(name.high());
  }

  private static int hashSite(String site) {
    return site.hashCode() & SITE_MASK;
  }
}

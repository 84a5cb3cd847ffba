package io.meridel.protocol.repair;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.retention.BaselineCoverage;
import io.meridel.protocol.retention.Budget;
import io.meridel.protocol.retention.Custody;
import io.meridel.protocol.retention.HistoryFloor;
import io.meridel.protocol.retention.Reclaimer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.storage.BatchLocation;
import io.meridel.storage.Log;
import io.meridel.storage.StreamRange;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.peer.PeerFrame;
import io.meridel.wire.peer.RepairFrame;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Fetches batches below a stream's received prefix, which were damaged or released, from any server
 * that has them. A request is a lease: its owner repeats it until the log has the batches.
 */
public final class RangeFetcher implements Custody.Collector {
  private static final int MAX_JOBS = 64;
  private static final int MAX_LOOKUPS = 256;
  private static final long LEASE_DURATION = 3 * SECOND;
  static final long MAX_SEARCH_INTERVAL = 3 * SECOND;

  private record Key(long stream, long lastSequence) {}

  private static final class Job {
    long nextSequence;
    long leasedAt;
    long nextSearchAt;
    long searchInterval;
    long offeredAt;
    @Nullable Peer holder;
  }

  private final Links links;
  private final Budget budget;
  private final Custody custody;
  private final BaselineCoverage baselines;
  private final HistoryFloor floor;
  private final Reclaimer reclaimer;
  private final Context context;
  private final Log log;
  private final Map<Key, Job> jobs = new LinkedHashMap<>();

  public RangeFetcher(
      Context context,
      Links links,
      Budget budget,
      Custody custody,
      BaselineCoverage baselines,
      HistoryFloor floor,
      Reclaimer reclaimer) {
    this.context = context;
    this.links = links;
    this.budget = budget;
    this.custody = custody;
    this.baselines = baselines;
    this.floor = floor;
    this.reclaimer = reclaimer;
    this.log = context.getLog();
  }

  @Override
  public long collect(StreamRange range) {
    long first = Math.max(range.firstSequence(), baselines.getSequence(range.stream()) + 1);
    return fetchMissing(new StreamRange(range.stream(), first, range.lastSequence()));
  }

  /**
   * Starts or continues to fetch {@code range}, which must be received. Returns its first sequence
   * number that is not yet known to be in the log.
   */
  long fetchMissing(StreamRange range) {
    long sequence = range.firstSequence();
    for (int count = 0; sequence <= range.lastSequence() && count < MAX_LOOKUPS; count++) {
      BatchLocation location = log.findBatch(range.stream(), sequence);
      if (location == null) {
        lease(new Key(range.stream(), range.lastSequence()), sequence);
        break;
      }
      if (reclaimer.isCompacting(location.segment())) {
        break;
      }
      sequence = location.lastSequence() + 1;
    }
    return sequence;
  }

  /** Returns whether a server has lately offered the next batch of {@code range}. */
  boolean isObtainable(StreamRange range) {
    Job job = jobs.get(new Key(range.stream(), range.lastSequence()));
    return job != null && context.getAge(job.offeredAt) < Timing.TRANSFER_TIMEOUT_MICROS;
  }

  public void onHolding(Peer holder, ReplicationFrame.Holding holding) {
    if (!holding.available() || holding.received() < holding.sequence()) {
      return;
    }
    jobs.forEach(
        (key, job) -> {
          if (job.holder == null
              && key.stream() == holding.stream()
              && job.nextSequence == holding.sequence()) {
            request(key, job, holder);
          }
        });
  }

  public void onRangeBatch(Peer sender, RepairFrame.RangeBatch frame) {
    Batch batch = frame.batch();
    BatchHeader header = batch.header();
    long lastSequence = header.computeLastSequence();
    // What only other servers need must not take the reserve from what this one has to deliver.
    int length = batch.bytes().size();
    List<Long> damagedSegments = budget.hasFreeSpace() ? List.of() : listSegmentsWith(header);
    boolean fits =
        custody.isAwaited(header.stream(), header.firstSequence())
            ? budget.canPin(length, List.of())
            : budget.hasFreeSpace() || (isInCustody(header) && budget.canPin(0, List.of()));
    fits |=
        isInCustody(header) && damagedSegments.stream().anyMatch(reclaimer::mayRepairBeyondReserve);
    if (floor.covers(header.stream(), lastSequence)
        ? !(fits && budget.hasReserve(length))
        : !budget.hasRepairReserve(length)) {
      return;
    }
    jobs.forEach(
        (key, job) -> {
          if (key.stream() != header.stream()
              || job.nextSequence < header.firstSequence()
              || job.nextSequence > Math.min(lastSequence, key.lastSequence())) {
            return;
          }
          if (log.findBatch(header.stream(), lastSequence) == null) {
            log.appendBatch(batch);
            damagedSegments.forEach(reclaimer::releaseDamagedCopy);
          }
          job.nextSequence = lastSequence + 1;
          job.searchInterval = 0;
          job.nextSearchAt = context.getNow() + Timing.TRANSFER_TIMEOUT_MICROS;
          if (frame.endsReply() && job.nextSequence <= key.lastSequence()) {
            if (frame.hasNext()) {
              request(key, job, sender);
            } else {
              search(key, job);
            }
          }
        });
  }

  public void tick() {
    jobs.entrySet()
        .removeIf(
            entry ->
                entry.getValue().nextSequence > entry.getKey().lastSequence()
                    || context.getAge(entry.getValue().leasedAt) > LEASE_DURATION);
    jobs.forEach(
        (key, job) -> {
          if (context.getNow() >= job.nextSearchAt) {
            search(key, job);
          }
        });
  }

  private List<Long> listSegmentsWith(BatchHeader header) {
    List<Long> segments = new ArrayList<>();
    log.forEachBatch(
        new StreamRange(header.stream(), header.firstSequence(), header.computeLastSequence()),
        location -> segments.add(location.segment()));
    return segments;
  }

  private boolean isInCustody(BatchHeader header) {
    StreamRange range =
        new StreamRange(header.stream(), header.firstSequence(), header.computeLastSequence());
    return range.lastSequence() > baselines.getSequence(header.stream())
        && (header.custodians().contains(context.getSelfId())
            || !custody.listRecorded(range).isEmpty());
  }

  private void lease(Key key, long firstMissing) {
    Job job = jobs.size() < MAX_JOBS ? jobs.computeIfAbsent(key, _ -> new Job()) : jobs.get(key);
    if (job != null) {
      job.leasedAt = context.getNow();
      if (job.nextSequence != firstMissing) {
        job.nextSequence = firstMissing;
        job.nextSearchAt = 0;
        job.searchInterval = 0;
      }
    }
  }

  /** Asks this site first, so that a repair crosses a wide-area link only if it must. */
  private void search(Key key, Job job) {
    long self = context.getSelfId();
    PeerFrame local = new ReplicationFrame.Locate(key.stream(), job.nextSequence, self, false);
    links.getLiveSitePeers().forEach(peer -> peer.send(local));
    if (job.searchInterval > 0) {
      PeerFrame relayed = new ReplicationFrame.Locate(key.stream(), job.nextSequence, self, true);
      links.getSiteLinks().forEach(peer -> peer.send(relayed));
    }
    job.holder = null;
    job.searchInterval =
        Math.clamp(2 * job.searchInterval, Timing.RETRY_INTERVAL_MICROS, MAX_SEARCH_INTERVAL);
    job.nextSearchAt = context.getNow() + job.searchInterval;
  }

  private void request(Key key, Job job, Peer holder) {
    job.holder = holder;
    job.offeredAt = context.getNow();
    job.nextSearchAt = context.getNow() + Timing.TRANSFER_TIMEOUT_MICROS;
    holder.require();
    holder.send(new RepairFrame.RangeRequest(key.stream(), job.nextSequence, key.lastSequence()));
  }
}

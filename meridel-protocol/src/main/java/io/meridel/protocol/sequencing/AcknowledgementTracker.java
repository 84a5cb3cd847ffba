package io.meridel.protocol.sequencing;

import io.meridel.protocol.Rule;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.retention.Custody;
import io.meridel.protocol.runtime.Context;
import io.meridel.storage.StreamRange;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.peer.CustodyFrame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Acknowledges a stream's batches, in order, once two custodians have each synced them. */
final class AcknowledgementTracker {
  private record Callback(int messageCount, Consumer<Submission.Receipt> onStored) {}

  private record SealedBatch(
      BatchHeader header, long lastSequence, int length, long sealedAt, List<Callback> callbacks) {}

  private final Context context;
  private final Links links;
  private final Custody custody;
  private final CustodianSelector selector;
  private final long stream;
  private final ArrayDeque<SealedBatch> batches = new ArrayDeque<>();
  private final Map<Long, Long> durableByServer = new HashMap<>();

  /** The end of each grant that covers the oldest unacknowledged batch. */
  private final Map<Long, Long> grantedByServer = new TreeMap<>();

  private final Set<Long> askedServers = new LinkedHashSet<>();
  private long acknowledgedSequence;
  private final Map<Long, Long> epochByServer = new HashMap<>();
  private final Map<Long, Long> requestedByServer = new TreeMap<>();
  private long byteCount;
  private long askedAt;
  private final HedgeDelay hedgeDelay = new HedgeDelay();
  private long progressAt;

  AcknowledgementTracker(
      Context context, Links links, Custody custody, CustodianSelector selector, long stream) {
    this.context = context;
    this.links = links;
    this.custody = custody;
    this.selector = selector;
    this.stream = stream;
  }

  long getStream() {
    return stream;
  }

  long getAcknowledgedSequence() {
    return acknowledgedSequence;
  }

  long getUnacknowledgedBytes() {
    return byteCount;
  }

  boolean isEmpty() {
    return batches.isEmpty();
  }

  /** Returns for how long batches have waited without any acknowledgement. */
  long getStallDuration() {
    return batches.isEmpty() ? 0 : context.getAge(progressAt);
  }

  /** Returns whether a live neighbour has all of the stream that is acknowledged. */
  boolean hasInSyncNeighbour() {
    return links.getLivePeers().stream()
        .anyMatch(
            peer ->
                Math.max(
                        durableByServer.getOrDefault(peer.getId(), 0L),
                        grantedByServer.getOrDefault(peer.getId(), 0L))
                    >= acknowledgedSequence);
  }

  void add(BatchHeader header, int length, List<Submission> submissions) {
    if (batches.isEmpty()) {
      progressAt = context.getNow();
    }
    List<Callback> callbacks =
        submissions.stream()
            .map(submission -> new Callback(submission.run().count(), submission.onStored()))
            .toList();
    batches.add(
        new SealedBatch(header, header.computeLastSequence(), length, context.getNow(), callbacks));
    byteCount += length;
  }

  void onCopy(long server, long durable) {
    forgetIfRestarted(server);
    durableByServer.put(server, durable);
    acknowledgeReady();
  }

  /** Ignores a grant that leaves out an earlier unacknowledged batch, as a transfer's may. */
  void onGrant(long server, long firstSequence, long lastSequence) {
    forgetIfRestarted(server);
    if (firstSequence
        > Math.max(acknowledgedSequence, grantedByServer.getOrDefault(server, 0L)) + 1) {
      return;
    }
    grantedByServer.merge(server, lastSequence, Math::max);
    acknowledgeReady();
  }

  /** Drops all batches without acknowledging them. */
  void clear() {
    batches.forEach(batch -> withdrawRequests(batch, batch.header().custodians()));
    batches.clear();
  }

  /** Asks one more server for custody each time the oldest batch has waited another 100 ms. */
  void tick() {
    if (batches.isEmpty()) {
      return;
    }
    SealedBatch oldest = batches.element();
    long delay =
        hedgeDelay.computeMicros(links.getLiveSitePeers().isEmpty() ? links.getMaxRoundTrip() : 0);
    if (context.getAge(Math.max(oldest.sealedAt(), askedAt)) < delay) {
      return;
    }
    askedAt = context.getNow();
    selector.rotate();
    List<Long> candidates = selector.rankCandidates();
    askedServers.retainAll(candidates);
    candidates.stream()
        .filter(
            server ->
                !askedServers.contains(server) && !oldest.header().custodians().contains(server))
        .findFirst()
        .ifPresent(askedServers::add);
    // The named custodians are asked again too, since a report of theirs may be lost.
    Set<Long> servers = new LinkedHashSet<>(askedServers);
    servers.addAll(oldest.header().custodians());
    StreamRange range =
        new StreamRange(stream, oldest.header().firstSequence(), batches.getLast().lastSequence());
    for (long server : servers) {
      requestedByServer.put(server, range.lastSequence());
      Peer peer = links.find(server);
      if (peer != null) {
        peer.send(
            new CustodyFrame.CustodyRequest(
                stream, range.firstSequence(), range.lastSequence(), true));
      } else if (server == context.getSelfId()) {
        custody.accept(
            range, true, () -> onGrant(server, range.firstSequence(), range.lastSequence()));
      }
    }
  }

  /** A server that has restarted may have come back with an empty or old disk. */
  private void forgetIfRestarted(long server) {
    Peer peer = links.find(server);
    long epoch = peer == null ? 0 : peer.getEpoch();
    Long previous = epochByServer.put(server, epoch);
    if (previous != null && previous != epoch) {
      durableByServer.remove(server);
      grantedByServer.remove(server);
    }
  }

  /**
   * Lets all servers but {@code storedOn} release the batch, or a slow site would keep many copies.
   * The copy of a leaving server is about to vanish.
   */
  private void withdrawRequests(SealedBatch batch, List<Long> storedOn) {
    long firstSequence = batch.header().firstSequence();
    requestedByServer.values().removeIf(lastSequence -> lastSequence < firstSequence);
    if (requestedByServer.isEmpty() || storedOn.stream().anyMatch(links::isLeaving)) {
      return;
    }
    boolean acknowledged = batch.lastSequence() <= acknowledgedSequence;
    for (long server : requestedByServer.keySet()) {
      Peer peer = links.find(server);
      if (storedOn.contains(server)) {
        continue;
      }
      if (peer != null) {
        peer.send(
            new CustodyFrame.CustodyWithdrawal(
                stream, firstSequence, batch.lastSequence(), acknowledged));
      } else if (server == context.getSelfId()) {
        custody.withdraw(
            new StreamRange(stream, firstSequence, batch.lastSequence()), acknowledged);
      }
    }
  }

  private void acknowledgeReady() {
    while (!batches.isEmpty()) {
      SealedBatch batch = batches.element();
      List<Long> holders = findHolders(batch);
      if (holders.size() < 2) {
        return;
      }
      batches.remove();
      byteCount -= batch.length();
      acknowledgedSequence = batch.lastSequence();
      hedgeDelay.recordLatency(context.getAge(batch.sealedAt()));
      progressAt = context.getNow();
      askedServers.clear();
      List<Long> storedOn = List.copyOf(holders.subList(0, 2));
      withdrawRequests(batch, storedOn);
      // The accepting server may not know a custodian that has just joined the roster.
      List<String> names = storedOn.stream().map(links::getName).toList();
      long sequence = batch.header().firstSequence();
      for (Callback callback : batch.callbacks()) {
        callback
            .onStored()
            .accept(new Submission.Receipt(stream, sequence, batch.header().dependencies(), names));
        sequence += callback.messageCount();
      }
    }
  }

  private List<Long> findHolders(SealedBatch batch) {
    List<Long> holders = new ArrayList<>(2);
    batch.header().custodians().forEach(this::forgetIfRestarted);
    if (!grantedByServer.isEmpty()) {
      List.copyOf(grantedByServer.keySet()).forEach(this::forgetIfRestarted);
    }
    for (long custodian : batch.header().custodians()) {
      if (durableByServer.getOrDefault(custodian, 0L) >= batch.lastSequence()) {
        holders.add(custodian);
      }
    }
    grantedByServer.forEach(
        (server, granted) -> {
          if (granted >= batch.lastSequence() && !holders.contains(server)) {
            holders.add(server);
          }
        });
    return holders.isEmpty() || context.isEnabled(Rule.ACKNOWLEDGE_AFTER_TWO_DISKS)
        ? holders
        : batch.header().custodians();
  }
}

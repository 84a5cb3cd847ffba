package io.meridel.core.checkpoint;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.Rule;
import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.replication.Replicator;
import io.meridel.protocol.replication.ReserveGate;
import io.meridel.protocol.retention.Budget;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.storage.Log;
import io.meridel.wire.ProducerId;
import io.meridel.wire.peer.PeerFrame;
import io.meridel.wire.peer.RepairFrame;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gets a peer's baseline when this server needs a batch that the peer has trimmed. Only an empty or
 * old disk can lack a stable batch, so no peer offers a baseline to any other server. A baseline
 * that only one peer has is also downloaded, and is then stored without being adopted.
 *
 * <p>The archived streams and the producer marks are staged in the journal and take effect together
 * with the frontier, so a download that fails or is interrupted changes nothing.
 */
public final class BaselineDownload {

  private static final int MAX_QUERIES = 4;
  private static final int QUERIES_PER_RELAY = 3;
  private static final long PAGE_TIMEOUT = 3 * SECOND;
  private static final long MAX_PAGE_TIMEOUT_MICROS = 20 * SECOND;
  private static final int MAX_PAGE_ATTEMPTS = 3;
  private static final int STAGED_BYTES_PER_MARK = 26;

  /** The first missing message of a stream, and the intervals for which it has been missing. */
  private record Gap(long sequence, int intervalCount) {}

  private static final class Download {
    final Peer source;
    final long checkpoint;

    /** The first journal index of the staged pages, or the maximum if none are staged. */
    final long firstIndex;

    /** The pages so far, or null once they exceed the space for a copy. */
    @Nullable List<AdoptedBaselines.Exchange> exchanges = new ArrayList<>();

    long receivedBytes;
    boolean complete;
    byte[] state = new byte[0];
    long afterStream;
    List<ProducerId> afterProducer = List.of();
    long requestId;
    long firstRequestedAt;
    long requestedAt;
    int attemptCount;

    Download(Peer source, long checkpoint, long firstIndex) {
      this.source = source;
      this.checkpoint = checkpoint;
      this.firstIndex = firstIndex;
    }

    boolean isForAdoption() {
      return firstIndex != Long.MAX_VALUE;
    }

    RepairFrame.BaselineRequest createRequest() {
      return new RepairFrame.BaselineRequest(
          requestId, checkpoint, state.length, afterStream, afterProducer);
    }
  }

  private final Links links;
  private final StreamTable streams;
  private final Journal journal;
  private final Budget budget;
  private final ReserveGate gate;
  private final Replicator replicator;
  private final Baselines baselines;
  private final Context context;
  private final BaselineAdoption adoption;

  /** Runs an adoption once nothing needs the history that it discards. */
  private final Consumer<Runnable> adoptionExecutor;

  private Map<Long, Gap> gapsByStream = Map.of();
  private @Nullable Download download;
  private long queriedAt;

  /** Follows the time that pages take, so that a slow link does not fill with their copies. */
  private long pageTimeoutMicros = PAGE_TIMEOUT;

  /** The last checkpoint that exceeded the space for copies. */
  private long oversizedCheckpoint;

  public BaselineDownload(
      Context context,
      Links links,
      StreamTable streams,
      Journal journal,
      Budget budget,
      ReserveGate gate,
      Replicator replicator,
      Baselines baselines,
      BaselineAdoption adoption,
      Consumer<Runnable> adoptionExecutor) {
    this.adoptionExecutor = adoptionExecutor;
    this.context = context;
    this.links = links;
    this.streams = streams;
    this.journal = journal;
    this.budget = budget;
    this.gate = gate;
    this.replicator = replicator;
    this.baselines = baselines;
    this.adoption = adoption;
  }

  /** Returns the first journal index with marks of the download in progress, or the maximum. */
  public long getStagingIndex() {
    return download == null ? Long.MAX_VALUE : download.firstIndex;
  }

  public void onOffer(Peer source, RepairFrame.BaselineOffer offer) {
    if (download == null
        && !adoption.isPending()
        && findFirstMissing(streams.get(offer.stream())) == offer.sequence()) {
      download = new Download(source, offer.checkpoint(), context.getLog().getJournalEnd());
      requestPage(download);
    }
  }

  /** Stores a copy of the baseline {@code checkpoint} of {@code source}, if it fits. */
  public void startCopy(Peer source, long checkpoint) {
    if (download == null
        && checkpoint != Baselines.NONE
        && checkpoint != oversizedCheckpoint
        && budget.canPin(0, List.of())) {
      download = new Download(source, checkpoint, Long.MAX_VALUE);
      requestPage(download);
    }
  }

  public void onPage(RepairFrame.BaselinePage page) {
    Download current = download;
    if (current == null
        || current.complete
        || page.requestId() != current.requestId
        || !budget.hasReserve(current.state.length + computeStagedBytes(page))) {
      return;
    }
    setPageTimeout(2 * context.getAge(current.firstRequestedAt));
    recordExchange(current, page);
    if (!current.isForAdoption() && current.exchanges == null) {
      oversizedCheckpoint = current.checkpoint;
      download = null;
      return;
    }
    if (page.statePart().length > 0) {
      int offset = current.state.length;
      current.state = Arrays.copyOf(current.state, offset + page.statePart().length);
      System.arraycopy(page.statePart(), 0, current.state, offset, page.statePart().length);
    } else if (!page.streams().isEmpty()) {
      List<StreamState.Snapshot> streams =
          page.streams().stream().map(StreamState.Snapshot.CODEC::decode).toList();
      stagePage(current, new JournalRecord.StreamsStaged(streams));
      current.afterStream = streams.getLast().id();
    } else if (!page.marks().isEmpty()) {
      stagePage(current, new JournalRecord.MarksStaged(page.marks()));
      current.afterProducer = List.of(page.marks().getLast().producer());
    } else {
      completeDownload(current);
      return;
    }
    current.attemptCount = 0;
    requestPage(current);
  }

  public void tick() {
    if (download != null && download.complete) {
      return;
    }
    if (download != null) {
      download.source.require();
      if (context.getAge(download.requestedAt) > pageTimeoutMicros) {
        if (download.attemptCount < MAX_PAGE_ATTEMPTS && download.source.isUsable()) {
          requestPage(download);
        } else {
          setPageTimeout(download.source.isUsable() ? 2 * pageTimeoutMicros : 0);
          download = null;
        }
      }
    } else if (context.getAge(queriedAt) > Timing.REFRESH_INTERVAL_MICROS
        && !adoption.isPending()
        && context.isEnabled(Rule.ADOPT_BASELINE)) {
      // Replication gets one interval to find a server that still has the batch.
      queriedAt = context.getNow();
      queryPersistentGaps();
    }
  }

  private void setPageTimeout(long timeoutMicros) {
    pageTimeoutMicros = Math.clamp(timeoutMicros, PAGE_TIMEOUT, MAX_PAGE_TIMEOUT_MICROS);
  }

  private void stagePage(Download current, JournalRecord.Event page) {
    if (current.isForAdoption()) {
      journal.append(page);
    }
  }

  private void recordExchange(Download current, RepairFrame.BaselinePage page) {
    current.receivedBytes += page.statePart().length + computeStagedBytes(page);
    if (current.receivedBytes > baselines.adopted.getAvailableBytes()) {
      current.exchanges = null;
    } else if (current.exchanges != null) {
      current.exchanges.add(new AdoptedBaselines.Exchange(current.createRequest(), page));
    }
  }

  /** The copy is durable before the adoption, so that a server that is ready can pass it on. */
  private void completeDownload(Download current) {
    current.complete = true;
    NodeSnapshot baseline = NodeSnapshot.decode(current.state);
    Runnable adopt =
        () -> {
          download = null;
          adoption.adopt(baseline, current.firstIndex);
          context.logWarning(
              "messages that this server lacks are trimmed; its history now begins after the baseline of "
                  + current.source.getInfo().name());
        };
    Runnable finish =
        current.isForAdoption() ? () -> adoptionExecutor.accept(adopt) : () -> download = null;
    if (current.exchanges == null || !budget.canPin(current.receivedBytes, List.of())) {
      finish.run();
      return;
    }
    Log log = context.getLog();
    log.deleteFreeFiles(current.receivedBytes - log.getCopyableBytes());
    baselines.adopted.storeCopy(
        new AdoptedBaselines.Copy(baseline.position().delivered(), current.exchanges), finish);
  }

  private static int computeStagedBytes(RepairFrame.BaselinePage page) {
    return page.streams().stream().mapToInt(state -> state.length).sum()
        + page.marks().size() * STAGED_BYTES_PER_MARK;
  }

  private void queryPersistentGaps() {
    Map<Long, Gap> gaps = new LinkedHashMap<>();
    for (StreamState stream : streams.getUndelivered()) {
      long sequence = findFirstMissing(stream);
      if (sequence <= stream.getReceived() || mayBeTrimmed(stream, sequence)) {
        Gap previous = gapsByStream.get(stream.getId());
        boolean persists = previous != null && previous.sequence() == sequence;
        gaps.put(
            stream.getId(),
            new Gap(sequence, previous != null && persists ? previous.intervalCount() + 1 : 0));
      }
    }
    gapsByStream = gaps;
    List<Map.Entry<Long, Gap>> persistent = new ArrayList<>(gaps.entrySet());
    persistent.removeIf(entry -> entry.getValue().intervalCount() == 0);
    Collections.shuffle(persistent, context.getRandom());
    persistent.stream()
        .limit(MAX_QUERIES)
        .forEach(entry -> query(entry.getKey(), entry.getValue()));
  }

  /** No server offers a trimmed batch, so it suffices that one has delivered it. */
  private boolean mayBeTrimmed(StreamState stream, long sequence) {
    return sequence <= stream.getKnown()
        && !gate.hasWaiting(stream)
        && !replicator.hasSupplier(stream)
        && (sequence <= stream.getCommitted() || replicator.isOffered(stream));
  }

  private void query(long stream, Gap gap) {
    long self = context.getSelfId();
    PeerFrame local = new RepairFrame.BaselineQuery(stream, gap.sequence(), self, false);
    links.getLiveSitePeers().forEach(peer -> peer.send(local));
    PeerFrame remote =
        new RepairFrame.BaselineQuery(
            stream, gap.sequence(), self, gap.intervalCount() % QUERIES_PER_RELAY == 0);
    links.getSiteLinks().forEach(peer -> peer.send(remote));
  }

  /** The next batch to deliver can be missing because of damage. */
  private long findFirstMissing(StreamState stream) {
    long next = stream.getDeliveryAppended() + 1;
    return next <= stream.getReceived() && context.getLog().findBatch(stream.getId(), next) == null
        ? next
        : stream.getReceived() + 1;
  }

  private void requestPage(Download current) {
    if (current.attemptCount == 0) {
      current.requestId = context.generateId();
      current.firstRequestedAt = context.getNow();
    }
    current.requestedAt = context.getNow();
    current.attemptCount++;
    current.source.send(current.createRequest());
  }
}

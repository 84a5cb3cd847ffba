package io.meridel.services.durable;

import io.meridel.protocol.Subscription;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.subscription.CursorLocator;
import io.meridel.storage.SpillFiles;
import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.peer.Lane;
import io.meridel.wire.peer.SubscriptionFrame.MatchPage;
import io.meridel.wire.peer.SubscriptionFrame.MatchQuery;
import io.meridel.wire.peer.SubscriptionFrame.MatchStatus;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Answers other servers' queries for the matches that their copies have skipped. A scan stays open
 * between two pages, and a query whose scan was closed opens another at its cursor.
 */
public final class MatchScans {
  /** The limit on the pages in progress, and that on the idle scans. */
  private static final int MAX_SCAN_COUNT = 32;

  private record IdleScan(MatchScan scan, long idleSinceMicros) {}

  private final Context context;
  private final CursorLocator locator;
  private final StreamTable streams;
  private final DurablePins pins;
  private final LogSpace space;
  private final Function<Frontier, Subscription> journalOpener;
  private final SequencedMap<Long, IdleScan> idleScansByQueryId = new LinkedHashMap<>();
  private int activeCount;

  public MatchScans(
      Context context,
      CursorLocator locator,
      DurablePins pins,
      LogSpace space,
      Function<Frontier, Subscription> journalOpener) {
    this.context = context;
    this.locator = locator;
    this.streams = locator.streams();
    this.pins = pins;
    this.space = space;
    this.journalOpener = journalOpener;
  }

  public void onQuery(Peer sender, MatchQuery query) {
    Consumer<MatchPage> reply =
        page -> {
          activeCount--;
          sender.send(page.entries().isEmpty() ? Lane.CONTROL : Lane.BACKLOG, page);
        };
    DurableCopy local = pins.findCopy(query.copy().name());
    if (++activeCount > MAX_SCAN_COUNT || local == null || !canServe(local, query)) {
      // Only the requester's acknowledgements would free this log, and they follow the limit.
      boolean deadlocked =
          !space.hasFreeSpace()
              && !streams.covers(StreamState::getDelivered, query.limit())
              && pins.listLimitingNames().contains(query.copy().name());
      reply.accept(
          MatchPage.createFailure(
              query.queryId(), deadlocked ? MatchStatus.INCOMPLETE : MatchStatus.UNAVAILABLE));
      return;
    }
    IdleScan idle = idleScansByQueryId.remove(query.previousQueryId());
    if (idle != null) {
      readPage(idle.scan(), query, reply);
    } else {
      collectMarks(local, query, 0, new HashMap<>(), reply);
    }
  }

  public void tick() {
    while (!idleScansByQueryId.isEmpty()
        && (idleScansByQueryId.size() > MAX_SCAN_COUNT
            || context.getAge(idleScansByQueryId.firstEntry().getValue().idleSinceMicros())
                > Timing.REQUEST_TIMEOUT_MICROS)) {
      idleScansByQueryId.pollFirstEntry().getValue().scan().close();
    }
  }

  /** The requester must need nothing in the limit that {@code local} has skipped or released. */
  private boolean canServe(DurableCopy local, MatchQuery query) {
    return local.isSameGeneration(query.copy())
        && local.filters().equals(query.copy().filters())
        && streams.covers(
            StreamState::getDelivered, local.cursor().join(query.cursor()).join(query.limit()))
        && streams.implies(query.cursor(), streams.intersect(local.cursor(), query.limit()));
  }

  /**
   * Collects the duplicates in the limit from the chunk {@code minChunkId} on, and opens a scan.
   */
  private void collectMarks(
      DurableCopy local,
      MatchQuery query,
      long minChunkId,
      Map<ProducerId, Long> marks,
      Consumer<MatchPage> reply) {
    SpillFiles files = context.getLog().getSpillFiles();
    SpillStore store = pins.getStore();
    Runnable fail =
        () -> reply.accept(MatchPage.createFailure(query.queryId(), MatchStatus.UNAVAILABLE));
    Frontier covered = store.expandForDuplicates(query.limit());
    SpillChunk chunk = store.findChunkWithDuplicates(minChunkId, covered);
    if (chunk != null) {
      files.submitTask(
          chunk.file::readDuplicates,
          result ->
              result.ifPresentOrElse(
                  duplicates -> {
                    ChunkIndex.addCoveredMarks(duplicates, covered, marks);
                    collectMarks(local, query, chunk.id + 1, marks, reply);
                  },
                  fail));
      return;
    }
    long firstIndex = locator.journal().getFirstIndex();
    Frontier expanded =
        streams.expand(query.limit(), stream -> stream.getFirstJournalIndex() < firstIndex);
    if (!locator.collectCoveredDuplicates(
        new CursorLocator.Location(firstIndex, expanded), marks)) {
      fail.run();
      return;
    }
    Subscription reader =
        pins.openReader(
            local.name(),
            local.cursor().join(query.cursor()),
            journalOpener,
            new ReaderAttachment() {});
    readPage(
        new MatchScan(streams, files, reader, local.filters(), query.limit(), marks), query, reply);
  }

  private void readPage(MatchScan scan, MatchQuery query, Consumer<MatchPage> reply) {
    scan.readPage(
        query.queryId(),
        page -> {
          if (page.status() == MatchStatus.READ && !streams.implies(page.cursor(), query.limit())) {
            IdleScan replaced =
                idleScansByQueryId.putLast(query.queryId(), new IdleScan(scan, context.getNow()));
            if (replaced != null) {
              replaced.scan().close();
            }
          } else {
            scan.close();
          }
          reply.accept(page);
        });
  }
}

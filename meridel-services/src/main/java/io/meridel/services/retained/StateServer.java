package io.meridel.services.retained;

import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.wire.Frontier;
import io.meridel.wire.message.RetainedMessage;
import io.meridel.wire.peer.Lane;
import io.meridel.wire.peer.RetainedFrame;
import io.meridel.wire.peer.RetainedFrame.StatePage;
import io.meridel.wire.peer.RetainedFrame.StateRequest;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sends snapshots to peers, a page for each request. */
final class StateServer {
  private static final int PAGE_BYTES = 256 << 10;

  private static final class Transfer {
    final long id;
    final Frontier cursor;
    final Iterator<List<RetainedMessage>> messages;

    /** Null while a page is being encoded. */
    @Nullable StatePage lastPage;

    int attempt;
    long usedAt;

    Transfer(long id, RetainedSnapshot snapshot) {
      this.id = id;
      this.cursor = snapshot.cursor();
      this.messages = StatePages.iterateMessages(snapshot.state());
    }
  }

  private final Context context;
  private final Map<Long, Transfer> transfersByPeer = new HashMap<>();

  StateServer(Context context) {
    this.context = context;
  }

  void startTransfer(Peer peer, StateRequest request, RetainedSnapshot snapshot) {
    if (!continueTransfer(peer, request)) {
      Transfer transfer = new Transfer(request.transferId(), snapshot);
      transfersByPeer.put(peer.getId(), transfer);
      sendNextPage(peer, transfer, 0);
    }
  }

  /** Returns false if {@code request} belongs to no open transfer. */
  boolean continueTransfer(Peer peer, StateRequest request) {
    Transfer transfer = transfersByPeer.get(peer.getId());
    if (transfer == null || transfer.id != request.transferId()) {
      return false;
    }
    StatePage last = transfer.lastPage;
    if (last != null && last.pageIndex() == request.pageIndex()) {
      transfer.usedAt = context.getNow();
      peer.send(
          Lane.BACKLOG,
          request.attempt() > transfer.attempt
              ? last
              : new RetainedFrame.StatePageSent(transfer.id, last.pageIndex(), transfer.attempt));
      transfer.attempt = Math.max(transfer.attempt, request.attempt());
    } else if (last != null && last.pageIndex() + 1 == request.pageIndex()) {
      sendNextPage(peer, transfer, request.pageIndex());
    }
    return true;
  }

  void tick() {
    if (transfersByPeer.isEmpty()) {
      return;
    }
    transfersByPeer
        .values()
        .removeIf(transfer -> context.getAge(transfer.usedAt) > Timing.LEASE_DURATION_MICROS);
  }

  private void sendNextPage(Peer peer, Transfer transfer, int index) {
    transfer.lastPage = null;
    transfer.attempt = 0;
    transfer.usedAt = context.getNow();
    context
        .getLog()
        .getRetainedFiles()
        .submitTask(
            () -> StatePages.encodePage(transfer.messages, PAGE_BYTES),
            messages -> {
              boolean last = !transfer.messages.hasNext();
              transfer.lastPage =
                  new StatePage(transfer.id, index, last, transfer.cursor, messages);
              peer.send(Lane.BACKLOG, transfer.lastPage);
            });
  }
}

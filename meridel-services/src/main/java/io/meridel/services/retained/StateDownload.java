package io.meridel.services.retained;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.wire.Frontier;
import io.meridel.wire.message.RetainedMessage;
import io.meridel.wire.peer.RetainedFrame;
import io.meridel.wire.peer.RetainedFrame.StatePage;
import io.meridel.wire.peer.RetainedFrame.StateRefusal;
import io.meridel.wire.peer.RetainedFrame.StateRequest;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks one server after another for its retained state, in rounds, until one supplies it. A round
 * goes beyond the live neighbours only if all of them have an incomplete state.
 */
final class StateDownload {
  private static final long RETRY_INTERVAL_MICROS = Timing.TRANSFER_TIMEOUT_MICROS;

  private static final long INITIAL_PAGE_TIMEOUT_MICROS = 30 * Context.SECOND;

  /** A round of requests that found no whole state. */
  private record FailedRound(long startedAt, Map<Long, Long> incompleteBytes) {}

  private final Context context;
  private final Links links;
  private final Supplier<Frontier> required;
  private final long startedAt;
  private final LinkedHashSet<Long> unasked = new LinkedHashSet<>();

  /** The size of the state of each server that has called it incomplete in this round. */
  private final Map<Long, Long> incompleteBytes = new HashMap<>();

  private final Map<RetainedMessage.Origin, RetainedMessage.Origin> origins = new HashMap<>();

  private @Nullable Peer source;
  private @Nullable RetainedSnapshot result;
  private RetainedState received = RetainedState.EMPTY;
  private long transferId;
  private long requestedAt;
  private long answeredAt;

  /** Doubles each time that it expires, so that a page of any size crosses a link of any speed. */
  private long pageTimeoutMicros = INITIAL_PAGE_TIMEOUT_MICROS;

  private long roundStartedAt;
  private int pageIndex;
  private int attempt;
  private int askedCount;
  private boolean decoding;
  private @Nullable FailedRound failedRound;

  StateDownload(Context context, Links links, Supplier<Frontier> required) {
    this.context = context;
    this.links = links;
    this.required = required;
    this.startedAt = context.getNow();
  }

  @Nullable RetainedSnapshot getResult() {
    return result;
  }

  /** Returns whether the source has been silent or finished for a whole transfer's timeout. */
  boolean isExpired() {
    return context.getAge(requestedAt) > Timing.LEASE_DURATION_MICROS;
  }

  boolean isReceiving() {
    return pageIndex > 0;
  }

  /** Returns whether every reachable server has been asked in vain. */
  boolean isStalled() {
    return failedRound != null && !isReceiving();
  }

  /** See {@link RetainedStore#findRemainders}. */
  @Nullable Map<Long, Long> findRemainders(long since) {
    return failedRound != null && failedRound.startedAt() >= since && !isReceiving()
        ? failedRound.incompleteBytes()
        : null;
  }

  void tick() {
    if (result != null || decoding) {
      return;
    }
    if (source != null) {
      source.require();
    }
    if (context.getAge(requestedAt) < RETRY_INTERVAL_MICROS) {
      return;
    }
    if (source == null) {
      startRound();
    } else if (source.isLive() && context.getAge(answeredAt) < pageTimeoutMicros) {
      requestPage(source);
    } else {
      pageTimeoutMicros *= source.isLive() ? 2 : 1;
      askNextServer();
    }
  }

  void onRefusal(Peer peer, StateRefusal refusal) {
    if (source != null && refusal.transferId() == transferId && !decoding && result == null) {
      if (refusal.incomplete()) {
        incompleteBytes.put(peer.getId(), refusal.stateBytes());
      }
      askNextServer();
    }
  }

  /**
   * Only this proof of a loss repeats a page, since a slow link would otherwise fill with copies.
   */
  void onPageSent(Peer peer, RetainedFrame.StatePageSent sent) {
    if (source != null
        && sent.equals(new RetainedFrame.StatePageSent(transferId, pageIndex, attempt))) {
      attempt++;
      requestPage(peer);
    }
  }

  void onPage(Peer peer, StatePage page) {
    if (source == null || page.transferId() != transferId || page.pageIndex() != pageIndex) {
      return;
    }
    pageIndex++;
    decoding = true;
    RetainedState previous = received;
    context
        .getLog()
        .getRetainedFiles()
        .submitTask(
            () -> StatePages.appendPage(previous, page.messages(), origins),
            state -> {
              decoding = false;
              received = state;
              attempt = 0;
              answeredAt = context.getNow();
              requestedAt = answeredAt;
              if (page.last()) {
                result = new RetainedSnapshot(state, page.cursor());
              } else {
                requestPage(peer);
              }
            });
  }

  private void startRound() {
    links.getLiveSitePeers().forEach(peer -> unasked.add(peer.getId()));
    links.getLivePeers().forEach(peer -> unasked.add(peer.getId()));
    incompleteBytes.clear();
    askedCount = 0;
    roundStartedAt = context.getNow();
    long isolationMicros = Math.min(links.getIsolationDuration(), context.getAge(startedAt));
    if (!unasked.isEmpty() || isolationMicros > RETRY_INTERVAL_MICROS) {
      askNextServer();
    }
  }

  private void askNextServer() {
    if (unasked.isEmpty() && askedCount > 0 && askedCount == incompleteBytes.size()) {
      unasked.addAll(links.getRoster().getMembers());
      unasked.removeIf(id -> id == context.getSelfId() || incompleteBytes.containsKey(id));
    }
    received = RetainedState.EMPTY;
    pageIndex = 0;
    attempt = 0;
    answeredAt = context.getNow();
    source = unasked.isEmpty() ? null : links.require(unasked.removeFirst());
    if (source == null) {
      failedRound = new FailedRound(roundStartedAt, new TreeMap<>(incompleteBytes));
    } else {
      askedCount++;
      transferId = context.generateId();
      requestPage(source);
    }
  }

  private void requestPage(Peer peer) {
    requestedAt = context.getNow();

    peer.send(new StateRequest(transferId, pageIndex, attempt, required.get()));
  }
}

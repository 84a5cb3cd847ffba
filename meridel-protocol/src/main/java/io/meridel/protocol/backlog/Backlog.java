package io.meridel.protocol.backlog;

import io.meridel.protocol.delivery.BacklogWaits;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.SyncDelay;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.view.CurrentView;
import io.meridel.wire.peer.RangeFrame;
import java.util.Collection;

/**
 * Moves the batches that are too old for the relay trees, as ranges from many holders. See
 * docs/routing.md.
 */
public final class Backlog {
  private final StreamTable streams;
  private final CurrentView view;
  private final BatchSink sink;
  private final LinkLimits limits;
  private final LinkMeter meter;
  private final Detours detours;
  private final PathSelector selector;
  private final PieceOwners owners;
  private final BacklogFetcher fetcher;
  private final RangeResponder responder;
  private final HolderDirectory directory;

  public Backlog(
      Context context,
      StreamTable streams,
      Links links,
      CurrentView view,
      SyncDelay syncDelay,
      BatchSink sink) {
    this.streams = streams;
    this.view = view;
    this.sink = sink;
    this.limits = new LinkLimits(context);
    this.meter = new LinkMeter(context, links, limits);
    this.detours = new Detours(context, links, meter);
    this.selector = new PathSelector(context, links, view, limits, meter, detours);
    this.owners =
        new PieceOwners(
            context, links, view, peer -> selector.isPenalized(HolderPath.createDirect(peer)));
    FetchServices services =
        new FetchServices(
            context,
            links,
            sink,
            selector,
            owners,
            limits,
            detours,
            new Concentrators(context, links, meter),
            new SiteTree(context, links, view),
            new RequestTable(),
            new BacklogCredit(syncDelay, context.getConfig().host().backlogMemoryBytes()));
    this.directory = new HolderDirectory(context, streams, links);
    this.fetcher = new BacklogFetcher(services, this::listDemands);
    this.responder = new RangeResponder(services, syncDelay, directory, fetcher::find);
  }

  public LinkLimits getLimits() {
    return limits;
  }

  /** Fetches {@code stream} as ranges until {@link BatchSink#onCaughtUp}. */
  public void start(StreamState stream) {
    fetcher.start(stream);
  }

  /** Returns whether {@code stream} lacks so much that it need not ask a parent what is backlog. */
  public boolean isFarBehind(StreamState stream) {
    return stream.getKnown() - stream.getReceived() > HolderDirectory.BLOCK_MESSAGES
        && isForeign(stream);
  }

  /** Returns whether the sequencer of {@code stream} is outside this server's view. */
  public boolean isForeign(StreamState stream) {
    return !view.contains(stream.getSequencer());
  }

  /** Notes that {@code path} leads to the prefix {@code received}, if the stream is fetched. */
  public void recordPrefix(StreamState stream, HolderPath path, long received) {
    StreamBacklog backlog = fetcher.find(stream.getId());
    if (backlog != null) {
      backlog.getHolders().recordPrefix(path, received);
    }
  }

  /**
   * Notes that a live batch of the site of {@code link} waits for {@code sequence}. It matters only
   * inside the view, since the other side's new batches wait for the whole backlog.
   */
  public void onDependentHeld(StreamState stream, Peer link, long sequence) {
    StreamBacklog backlog = fetcher.find(stream.getId());
    if (backlog != null && view.contains(link.getId())) {
      backlog.getTransfers().onDependentHeld(link, sequence);
      fetcher.markChanged(backlog);
    }
  }

  /** Returns whether the next batch of a fetched stream has arrived, or has a known holder. */
  public boolean hasHolder(StreamState stream) {
    StreamBacklog backlog = fetcher.find(stream.getId());
    return backlog != null && backlog.hasHolder(stream.getReceived() + 1);
  }

  /** Returns whether some server has released a part of {@code stream} that this one lacked. */
  public boolean isScattered(StreamState stream) {
    StreamBacklog backlog = fetcher.find(stream.getId());
    return backlog != null && backlog.getHolders().isScattered();
  }

  public boolean isSending() {
    return responder.isSending();
  }

  /** Returns whether the last cycle has left appends or answers to the next. */
  public boolean hasDeferredWork() {
    return fetcher.hasDeferredAppends() || responder.hasDeferredAnswers();
  }

  /** Returns why the batch after the received prefix of {@code stream} is not in the log. */
  public BacklogWaits.Reason findWaitReason(StreamState stream) {
    StreamBacklog backlog = fetcher.find(stream.getId());
    long next = stream.getReceived() + 1;
    if (backlog == null || backlog.getTransfers().findRequest(next) != null) {
      return BacklogWaits.Reason.RANGE;
    }
    if (backlog.getBuffer().find(next) != null) {
      return BacklogWaits.Reason.DISK;
    }
    return backlog.hasHolder(next) ? BacklogWaits.Reason.CREDIT : BacklogWaits.Reason.HOLDER;
  }

  /** Notes that the received prefix of {@code stream} has grown. */
  public void onAppended(StreamState stream) {
    responder.onBatches(stream);
    markChanged(stream.getId());
  }

  public void onFrame(Peer sender, RangeFrame frame) {
    switch (frame) {
      case RangeFrame.Request request -> onRequest(sender, request);
      case RangeFrame.Answer answer -> onAnswer(sender, answer);
      case RangeFrame.End end -> {
        responder.onUpstreamEnd(sender, end);
        fetcher.onEnd(sender, end);
      }
      case RangeFrame.Pending pending -> {
        for (long id : pending.requestIds()) {
          if (!responder.onUpstreamPending(sender, id)) {
            fetcher.onPending(sender, id);
          }
        }
      }
      case RangeFrame.Cancel cancel -> responder.onCancel(sender, cancel);
      case RangeFrame.LinkUsage usage -> meter.onUsage(usage);
      case RangeFrame.OwnerSuspension suspension -> owners.onSuspension(sender, suspension);
      case RangeFrame.DetourQuery query -> detours.onQuery(sender, query);
      case RangeFrame.HolderQuery query -> directory.onQuery(sender, query);
      case RangeFrame.Holdings holdings -> onHoldings(sender, holdings);
    }
  }

  /** Repeats the requests whose frames from or to {@code peer} may be lost. */
  public void onConnectionLost(Peer peer) {
    fetcher.restartAll(peer);
    responder.onConnectionLost(peer);
  }

  public void tick() {
    owners.tick();
    fetcher.tick();
    responder.tick();
    meter.tick();
  }

  /** Relays the buffered batches and passes them to the log. Must precede delivery in a cycle. */
  public void appendBatches() {
    responder.runCycle();
    fetcher.appendBatches();
  }

  public void runCycle() {
    fetcher.requestRanges();
  }

  private void onRequest(Peer sender, RangeFrame.Request request) {
    StreamState stream = streams.get(request.stream());
    sink.recordSecondCopy(sender, request.stream(), request.position().durable());
    ServedRange demand = responder.open(sender, request, stream);
    if (demand != null) {
      sink.onDelegated(stream, request.extent().lastSequence());
    }
    recordPrefix(stream, HolderPath.createDirect(sender), request.position().received());
    StreamBacklog backlog = fetcher.find(request.stream());
    if (backlog != null && demand != null && demand.isFromSitePeer()) {
      backlog.onDemand(demand);
      fetcher.markChanged(backlog);
    }
  }

  private void onAnswer(Peer sender, RangeFrame.Answer answer) {
    if (!sender.isLocal()
        && (responder.forwardsBacklog(sender, answer.requestId())
            || !selector.isUrgent(streams.get(answer.getStream()), sender))) {
      meter.onAnswer(sender, answer);
    }
    if (!responder.onUpstreamAnswer(sender, answer)) {
      fetcher.onAnswer(sender, answer);
      responder.onBatches(streams.get(answer.getStream()));
    }
  }

  private void onHoldings(Peer sender, RangeFrame.Holdings holdings) {
    StreamBacklog backlog = fetcher.find(holdings.stream());
    if (!holdings.returnPath().isEmpty()) {
      directory.forwardHoldings(sender, holdings);
    } else if (backlog != null) {
      backlog.getHolders().recordHoldings(new HolderPath(sender, holdings.hops()), holdings);
      if (!holdings.extents().isEmpty()) {
        sink.onAvailable(backlog.getStream(), holdings.received());
      }
      fetcher.markChanged(backlog);
    }
  }

  private void markChanged(long stream) {
    StreamBacklog backlog = fetcher.find(stream);
    if (backlog != null) {
      fetcher.markChanged(backlog);
    }
  }

  private Collection<ServedRange> listDemands(StreamState stream) {
    return responder.listDemands(stream);
  }
}

package io.meridel.core.sequencing;

import io.meridel.core.Publisher;
import io.meridel.core.log.Log;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.SendHistory;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.UnknownPast;
import io.meridel.wire.message.RetainedBlocks;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Looks for the causes that a session's tokens lack, and for earlier copies of a named producer's
 * possible resends. It then passes the runs on in order.
 *
 * <ul>
 *   <li>The first run follows the sites of the session's {@link UnknownPast}.
 *   <li>A run depends on the copies that are held here, so it does not overtake their causes.
 *   <li>A retained run without a first token replaces only the {@link CommonPast}, unless it proves
 *       to be new. This server's frontier may cover successors of an earlier copy.
 *   <li>A run is refused for a reused number only if no server can have a copy of it.
 * </ul>
 */
final class ResendChecker implements Publisher {
  /** {@code submission} returns false while the run must wait. */
  private record Run(SharedBuffer block, BooleanSupplier submission) {}

  private final Publishing publishing;
  private final Admission admission;
  private final ProducerId producer;
  private final UnknownPast unknownPast;
  private final LongFunction<Frontier> requiredReplacements;
  private final PublishSession target;
  private final UndigestedCopies undigestedCopies;
  private final ArrayDeque<Run> waiting = new ArrayDeque<>(1);
  private boolean started;
  private SiteChecks.@Nullable Check siteCheck;
  private Frontier barrierToken = Frontier.EMPTY;

  ResendChecker(
      Publishing publishing,
      Admission admission,
      Log log,
      ProducerId producer,
      UnknownPast unknownPast,
      LongFunction<Frontier> requiredReplacements,
      PublishSession target) {
    this.requiredReplacements = requiredReplacements;
    this.unknownPast =
        new UnknownPast(
            publishing.getPreviousSites().omitDrainedServers(unknownPast.servers()),
            unknownPast.lastResendSequence());
    this.publishing = publishing;
    this.admission = admission;
    this.producer = producer;
    this.target = target;
    this.undigestedCopies = new UndigestedCopies(log, producer, this::wake);
  }

  @Override
  public void publish(long firstSequence, int count, Frontier token, SharedBuffer block) {
    checkSitesOnce(firstSequence, false);
    enqueue(block, () -> target.publish(firstSequence, count, joinBarrier(token), block));
  }

  @Override
  public void publishNamed(
      List<ProducerRun> messages, SendHistory history, Frontier token, SharedBuffer block) {
    long firstSequence = messages.getFirst().firstSequence();
    checkSitesOnce(
        firstSequence,
        history != SendHistory.NEVER_SENT && firstSequence <= unknownPast.lastResendSequence());
    if (history == SendHistory.NEVER_SENT) {
      enqueue(block, () -> target.publishNamed(messages, history, joinBarrier(token), block));
    } else {
      enqueue(new Run(block, new PossibleResend(messages, history, token, block)::trySubmit));
    }
  }

  @Override
  public void close() {
    waiting.forEach(run -> run.block().release());
    waiting.clear();
    cancelSiteCheck();
    undigestedCopies.close();
    target.close();
  }

  /** Passes on the runs whose checks have ended. */
  void submitChecked() {
    while (!waiting.isEmpty() && waiting.element().submission().getAsBoolean()) {
      waiting.remove().block().release();
    }
  }

  private void checkSitesOnce(long firstSequence, boolean lacksToken) {
    if (!started && (lacksToken || !unknownPast.servers().isEmpty())) {
      enqueue(new Run(Publishing.NO_BLOCK, () -> tryFinishSiteCheck(firstSequence, lacksToken)));
    }
    started = true;
  }

  private boolean tryFinishSiteCheck(long firstSequence, boolean lacksToken) {
    RefusalReason refusal = publishing.findSiteCheckRefusal(siteCheck);
    if (refusal != null) {
      cancelSiteCheck();
      target.refuse(firstSequence, refusal);
      return true;
    }
    if (siteCheck == null) {
      Set<String> sites = findPreviousSites(lacksToken);
      if (sites == null) {
        wake();
        return false;
      }
      if (sites.isEmpty()) {
        return true;
      }
      siteCheck =
          publishing
              .getSiteChecks()
              .startCheck(
                  sites,
                  lacksToken ? List.of() : unknownPast.servers().ids(),
                  unknownPast.servers().lastFrontier(),
                  this::wake);
    }
    Frontier token = siteCheck.findToken();
    if (token != null) {
      barrierToken = token;
    }
    return token != null;
  }

  /** Returns null while the held batches are being read. */
  private @Nullable Set<String> findPreviousSites(boolean lacksToken) {
    PreviousSites previousSites = publishing.getPreviousSites();
    Set<String> sites = new TreeSet<>(previousSites.selectForServers(unknownPast.servers()));
    if (lacksToken) {
      List<HeldNames.Span> spans = admission.getHeldNames().findSpans(producer);
      if (spans == null) {
        return null;
      }
      sites.addAll(
          previousSites.selectForResends(producer, unknownPast.lastResendSequence(), spans));
    }
    return sites;
  }

  private void cancelSiteCheck() {
    if (siteCheck != null) {
      siteCheck.cancel();
    }
  }

  /** Only the first run gets the barrier, since the others follow that run. */
  private Frontier joinBarrier(Frontier token) {
    Frontier joined = token.join(barrierToken);
    barrierToken = Frontier.EMPTY;
    return joined;
  }

  private void enqueue(SharedBuffer block, Runnable submission) {
    if (waiting.isEmpty()) {
      submission.run();
    } else {
      enqueue(
          new Run(
              block,
              () -> {
                submission.run();
                return true;
              }));
    }
  }

  private void enqueue(Run run) {
    run.block().retain();
    waiting.add(run);
    if (waiting.size() == 1) {
      submitChecked();
    }
  }

  private void wake() {
    publishing.schedule(this);
  }

  private final class PossibleResend {
    private final List<ProducerRun> messages;
    private final SendHistory history;
    private final Frontier token;
    private final SharedBuffer block;
    private final Frontier commonPast = publishing.getCommonPast().getFrontier();

    /** What the run replaces if it is new. It is from before the check, so no copy precedes it. */
    private @Nullable Frontier pastIfNew;

    private HistoryChecks.@Nullable Check check;

    PossibleResend(
        List<ProducerRun> messages, SendHistory history, Frontier token, SharedBuffer block) {
      this.messages = messages;
      this.history = history;
      this.token = token;
      this.block = block;
      if (RetainedBlocks.isEnvelope(block)
          && RetainedBlocks.decodeContext(block).predecessors().isEmpty()) {
        pastIfNew =
            token.join(publishing.captureFrontier(RetainedBlocks.hashRetainedSubjects(block)));
        check = startCheck();
      }
    }

    boolean trySubmit() {
      boolean conflicting =
          history == SendHistory.UNKNOWN
              && publishing.getNamedProducers().findRefusal(producer, messages, history)
                  == RefusalReason.SEQUENCE_CONFLICT;
      if (conflicting && check == null) {
        check = startCheck();
      }
      if (check != null && !check.isDone()) {
        return false;
      }
      List<HeldNames.Span> spans = admission.getHeldNames().findSpans(producer);
      if (spans == null) {
        wake();
        return false;
      }
      List<HeldNames.Span> copies = spans.stream().filter(this::overlaps).toList();
      List<HeldNames.Span> awaited = selectAwaited(copies);
      List<ProducerRun> ids = undigestedCopies.selectIds(messages, awaited);
      if (ids == null) {
        return false;
      }
      Frontier dependencies =
          awaited.stream().map(admission.getHeldNames()::readToken).reduce(token, Frontier::join);
      SharedBuffer checked = block;
      Frontier replaced = Frontier.EMPTY;
      if (pastIfNew != null && copies.isEmpty()) {
        replaced = hasPassed(HistoryChecks.MAX_SILENT_SERVERS) ? pastIfNew : commonPast;
        dependencies = dependencies.join(replaced);
        checked =
            RetainedBlocks.createEnvelope(block, RetainedBlocks.Context.createForResend(replaced));
      }
      long firstSequence = messages.getFirst().firstSequence();
      if (!admission.implies(replaced, requiredReplacements.apply(firstSequence))
          && !publishing.hasDeliveredRuns(messages)) {
        target.refuseUnlessEnded(firstSequence, RefusalReason.RETAINED_QUOTA);
        return true;
      }
      // Like a message that this process has sent, it is stored beside the conflicting one.
      target.publishNamed(
          ids,
          conflicting && !hasPassed(0) ? SendHistory.SENT : history,
          joinBarrier(dependencies),
          checked);
      return true;
    }

    private HistoryChecks.Check startCheck() {
      return publishing
          .getHistoryChecks()
          .startCheck(HistoryChecks.MAX_SILENT_SERVERS, ResendChecker.this::wake);
    }

    private boolean hasPassed(int maxSilentCount) {
      return check != null && check.hasPassed(maxSilentCount);
    }

    private boolean overlaps(HeldNames.Span span) {
      return span.firstNumber() <= messages.getLast().getLastSequence()
          && span.lastNumber() >= messages.getFirst().firstSequence();
    }

    /** Leaves out the copies behind a number that is not here, since they may wait for this run. */
    private List<HeldNames.Span> selectAwaited(List<HeldNames.Span> copies) {
      if (copies.isEmpty()) {
        return copies;
      }
      long nextNumber =
          Math.max(
              messages.getFirst().firstSequence(),
              publishing.getNamedProducers().getLastSequence(producer) + 1);
      List<HeldNames.Span> awaited = new ArrayList<>();
      for (HeldNames.Span span : copies) {
        if (span.firstNumber() <= nextNumber) {
          awaited.add(span);
          nextNumber = Math.max(nextNumber, span.lastNumber() + 1);
        }
      }
      return awaited;
    }
  }
}

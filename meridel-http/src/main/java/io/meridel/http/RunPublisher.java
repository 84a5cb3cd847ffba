package io.meridel.http;

import io.meridel.protocol.Publisher;
import io.meridel.server.session.Login;
import io.meridel.server.session.PublishSession;
import io.meridel.wire.Frontier;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.message.MessageId;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the runs of a connection's current request, each after the one before. The session
 * lasts while requests continue its producer, so that admission sees one producer and its rate.
 */
final class RunPublisher implements PublishSession.Listener {
  /** Why a run and all behind it were not stored by this request. */
  record Refusal(RefusalReason reason, String detail) {}

  /** Is told when no run of the request is in progress any more. */
  interface Listener {
    void onFinished(@Nullable Refusal refusal);
  }

  private final HttpApi api;
  private final Executor executor;
  private final ArrayDeque<InboundRun> waitingRuns = new ArrayDeque<>(1);
  private final ArrayDeque<InboundRun> publishedRuns = new ArrayDeque<>(1);
  private @Nullable PublishSession session;
  private @Nullable MessageId nextInSession;
  private @Nullable Request request;

  /** The next id for messages that the server numbers, while no request uses it, and its user. */
  private @Nullable MessageId idleId;

  private String idleIdUser = "";

  private static final class Request {
    final Login login;
    final Listener listener;
    Frontier acknowledgedToken = Frontier.EMPTY;

    /** Differs from {@code acknowledgedToken} if the last stored message had a first copy. */
    Frontier lastOutcomeToken = Frontier.EMPTY;

    @Nullable Refusal refusal;

    Request(Login login, Listener listener) {
      this.login = login;
      this.listener = listener;
    }
  }

  RunPublisher(HttpApi api, Executor executor) {
    this.api = api;
    this.executor = executor;
  }

  /** See {@link Producers#acquireId}. */
  MessageId acquireId(String user) {
    if (!user.equals(idleIdUser)) {
      returnIdleId();
    }
    MessageId id = idleId != null ? idleId : api.producers.acquireId(user);
    idleId = null;
    return id;
  }

  /** See {@link Producers#releaseId}. */
  void releaseId(String user, MessageId nextId) {
    idleId = nextId;
    idleIdUser = user;
  }

  /** Sets {@link InboundRun#stored} of a prefix of {@code runs}. */
  void publishRuns(List<InboundRun> runs, Login login, Listener listener) {
    request = new Request(login, listener);
    waitingRuns.addAll(runs);
    advance(request);
  }

  /** Drops an unfinished request. Its runs without an outcome may still be delivered. */
  void abandonRequest() {
    if (request != null) {
      request = null;
      waitingRuns.clear();
      publishedRuns.clear();
      closeSession();
    }
  }

  void close() {
    abandonRequest();
    closeSession();
    returnIdleId();
  }

  @Override
  public Frontier getPreviousOutcomeToken() {
    return Objects.requireNonNull(request).lastOutcomeToken;
  }

  @Override
  public void onStored(Publisher.Stored stored) {
    Request current = Objects.requireNonNull(request);
    publishedRuns.remove().stored = stored;
    current.acknowledgedToken =
        stored
            .dependencies()
            .advance(stored.stream(), stored.streamSequence() + stored.count() - 1);
    current.lastOutcomeToken = stored.getLastToken();
    advance(current);
  }

  @Override
  public void onRefused(long firstSequence, RefusalReason reason, String detail) {
    Request current = Objects.requireNonNull(request);
    // A run that fails validation is reported before the node refuses an earlier one, or after it.
    if (publishedRuns.removeIf(run -> run.firstId.sequence() >= firstSequence)) {
      current.refusal = new Refusal(reason, detail);
    }
    waitingRuns.clear();
    advance(current);
  }

  private void advance(Request current) {
    while (!waitingRuns.isEmpty()) {
      InboundRun run = waitingRuns.element();
      if (session == null || !run.firstId.equals(nextInSession)) {
        // Only the token of the last stored message orders a new session after the previous one.
        if (!publishedRuns.isEmpty()) {
          return;
        }
        closeSession();
        session =
            new PublishSession(
                api.services, executor, run.firstId.producer(), current.login.getUser(), this);
      } else if (session.needsBackpressure()) {
        return;
      }
      publishedRuns.add(waitingRuns.remove());
      nextInSession = run.getNextId();
      if (run.numbering != null) {
        session.markNextRunResent(run.numbering.firstToken());
      }
      session.publish(
          current.login.getPermissions(),
          run.firstId.sequence(),
          run.getCount(),
          current.acknowledgedToken.join(run.computeToken()),
          run.takeBlock());
    }
    if (publishedRuns.isEmpty()) {
      request = null;
      if (current.refusal != null) {
        closeSession();
      }
      current.listener.onFinished(current.refusal);
    }
  }

  private void closeSession() {
    if (session != null) {
      session.close();
      session = null;
    }
  }

  private void returnIdleId() {
    if (idleId != null) {
      closeSession();
      api.producers.releaseId(idleIdUser, idleId);
      idleId = null;
    }
  }
}

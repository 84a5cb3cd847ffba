package io.meridel.protocol.replication;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.view.CurrentView;
import io.meridel.wire.WorkCounter;
import io.meridel.wire.peer.ReplicationFrame;
import io.meridel.wire.peer.ReplicationFrame.Route;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The sending side of replication: one session for each requester of each stream. */
final class ReplicationSender {
  private static final long TIMER_INTERVAL_MICROS = 500 * MILLISECOND;

  /** A batch is backlog when it is too late for P6 by this age. */
  private static final long BACKLOG_AGE_MICROS = SECOND;

  /** The age is extended by the round trips that a child needs to return from a range fetch. */
  private static final int RETURN_ROUND_TRIPS = 3;

  private record Sample(long received, long sampledAt) {}

  /** A requester, and the child through which it is served. */
  private record Recipient(long requester, long child) {}

  /** The sessions of one stream, and the prefix of it that counts as backlog for a new request. */
  private static final class StreamSessions {
    final StreamState stream;
    final Map<Recipient, ReplicationSession> sessions = new LinkedHashMap<>();
    long backlogSequence;

    /** The received prefixes above {@code backlogSequence}, oldest first. */
    final ArrayDeque<Sample> samples = new ArrayDeque<>();

    StreamSessions(StreamState stream, long backlogSequence) {
      this.stream = stream;
      this.backlogSequence = backlogSequence;
    }
  }

  private final Context context;
  private final Function<StreamState, Route> routes;
  private final CurrentView view;
  private final Links links;
  private final RecentSyncs recentSyncs;
  private final Map<Long, StreamSessions> sessionsByStream = new LinkedHashMap<>();
  private final ArrayDeque<ReplicationSession> resumedSessions = new ArrayDeque<>();
  private final TimerQueue<StreamSessions> timers = new TimerQueue<>();

  ReplicationSender(
      Context context, Function<StreamState, Route> routes, CurrentView view, Links links) {
    this.context = context;
    this.routes = routes;
    this.view = view;
    this.links = links;
    this.recentSyncs = new RecentSyncs(context);
  }

  boolean isSending() {
    return sessionsByStream.values().stream().anyMatch(entry -> !entry.sessions.isEmpty());
  }

  boolean isSending(StreamState stream, long requester) {
    StreamSessions entry = sessionsByStream.get(stream.getId());
    ReplicationSession session =
        entry == null ? null : entry.sessions.get(new Recipient(requester, requester));
    return session != null && !session.isClosed();
  }

  void open(Peer child, StreamState stream, ReplicationFrame.Fetch fetch) {
    StreamSessions entry = getSessions(stream, stream.getReceived());
    child.requireFastPings();
    ReplicationSession session =
        new ReplicationSession(
            context, view, recentSyncs, child, stream, fetch, resumedSessions::add);
    ReplicationSession previous =
        entry.sessions.put(new Recipient(fetch.requester(), child.getId()), session);
    if (previous != null) {
      previous.close();
    }
    session.sendOffer(routes.apply(stream));
    advance(session);
  }

  void onAppended(StreamState stream, long firstSequence, boolean backlog) {
    StreamSessions entry = getSessions(stream, firstSequence - 1);
    if (backlog) {
      entry.backlogSequence = stream.getReceived();
    }
    entry.sessions.values().forEach(this::advance);
  }

  void onCredit(Peer child, ReplicationFrame.Credit credit) {
    ReplicationSession session = findSession(child, credit);
    if (session == null) {
      child.send(new ReplicationFrame.SessionEnded(credit.stream(), credit.requestId(), 0));
    } else {
      session.onCredit(credit);
      advance(session);
    }
  }

  void onResend(Peer child, ReplicationFrame.Resend resend) {
    ReplicationSession session = findSession(child, resend);
    if (session != null) {
      session.onResend(resend);
    }
  }

  void onCancel(Peer child, ReplicationFrame.Cancel cancel) {
    ReplicationSession session = findSession(child, cancel);
    if (session != null) {
      session.close();
    }
  }

  /** Ends the sessions whose frames to {@code child} may be lost. */
  void closeAll(Peer child) {
    sessionsByStream.values().stream()
        .flatMap(entry -> entry.sessions.values().stream())
        .filter(session -> session.getChild().equals(child))
        .forEach(ReplicationSession::end);
  }

  void sendOffers(StreamState stream) {
    sendOffers(stream, false);
  }

  /** Tells the children of {@code stream} of its new durable prefix. */
  void reportSync(StreamState stream) {
    sendOffers(stream, recentSyncs.recordSync(stream));
  }

  void runCycle() {
    while (!resumedSessions.isEmpty()) {
      advance(resumedSessions.remove());
      context.wakeAt(context.getNow());
    }
  }

  void tick() {
    recentSyncs.removeExpired(this::sendOffers);
    for (StreamSessions entry : timers.pollDue(context.getNow())) {
      WorkCounter.addVisits(1);
      Route route = routes.apply(entry.stream);
      entry.sessions.values().removeIf(session -> !session.runTimers(route));
      entry.samples.add(new Sample(entry.stream.getReceived(), context.getNow()));
      long maxAgeMicros =
          BACKLOG_AGE_MICROS
              + RETURN_ROUND_TRIPS * links.getMaxRoundTrip()
              + links.getMaxPathAllowance();
      while (context.getAge(entry.samples.element().sampledAt()) >= maxAgeMicros) {
        entry.backlogSequence = Math.max(entry.backlogSequence, entry.samples.remove().received());
      }
      if (entry.sessions.isEmpty() && entry.backlogSequence >= entry.stream.getReceived()) {
        sessionsByStream.remove(entry.stream.getId());
      } else {
        timers.schedule(entry, context.getNow() + TIMER_INTERVAL_MICROS);
      }
    }
  }

  /** With {@code carried}, a child that transfers reach at once gets no offer. */
  private void sendOffers(StreamState stream, boolean carried) {
    StreamSessions entry = sessionsByStream.get(stream.getId());
    if (entry != null) {
      for (ReplicationSession session : entry.sessions.values()) {
        if (!carried || !session.isCaughtUpInSite()) {
          session.sendOffer(routes.apply(stream));
        }
      }
    }
  }

  private StreamSessions getSessions(StreamState stream, long backlogSequence) {
    StreamSessions entry = sessionsByStream.get(stream.getId());
    if (entry == null) {
      entry = new StreamSessions(stream, backlogSequence);
      sessionsByStream.put(stream.getId(), entry);
      timers.schedule(entry, context.getNow() + TIMER_INTERVAL_MICROS);
    }
    return entry;
  }

  private @Nullable ReplicationSession findSession(
      Peer child, ReplicationFrame.RequestFrame frame) {
    StreamSessions entry = sessionsByStream.get(frame.stream());
    if (entry != null) {
      for (ReplicationSession session : entry.sessions.values()) {
        if (session.isServing(child, frame.requestId())) {
          return session;
        }
      }
    }
    return null;
  }

  private void advance(ReplicationSession session) {
    StreamSessions entry = sessionsByStream.get(session.getStream().getId());
    if (entry != null) {
      session.sendBatches(entry.backlogSequence);
    }
  }
}

package io.meridel.core.node;

import io.meridel.protocol.NodeStatus;
import io.meridel.protocol.Publisher;
import io.meridel.protocol.Subscription;
import io.meridel.protocol.service.ReplicatedStateMachine;
import io.meridel.protocol.subscription.CursorLeases;
import io.meridel.services.admin.Administration;
import io.meridel.services.group.Groups;
import io.meridel.services.investigation.Investigation;
import io.meridel.services.retained.RetainedSource;
import io.meridel.services.session.SessionStore;
import io.meridel.wire.CausalOrder;
import io.meridel.wire.Frontier;
import io.meridel.wire.PreviousServers;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.peer.Lane;
import io.meridel.wire.peer.PeerFrame;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One server's protocol state machine. It has no threads, sockets, files or clocks.
 *
 * <p>One thread makes all calls, including the completion callbacks of the log and the encoder. It
 * repeats: {@link #setTime}, any number of events, {@link #runCycle}. Callbacks into the caller
 * must not re-enter the node. Frontier arguments are causally closed tokens or cursors.
 */
public interface Node {
  /** Sets the monotonic time that all timeouts use, and the wall time that only labels batches. */
  void setTime(long monotonicMicros, long wallMillis);

  /**
   * Reports, after {@link #setTime}, the age of the oldest waiting live event, that of the oldest
   * waiting backlog, and the time that the disk's thread takes for a commit.
   */
  void recordDelays(long queueDelayMicros, long backlogDelayMicros, long syncMicros);

  /** Runs due timers, sends coalesced frames and commits the log. Returns the next deadline. */
  long runCycle();

  /** Returns whether the last cycle left backlog to the next, which should then start at once. */
  boolean hasDeferredBacklog();

  /** Returns the part, from 0 to 1, of a wait between cycles that the present load justifies. */
  double getBatchingFactor();

  /** Returns the random id of this start of the server, which the transport tells each peer. */
  long getIncarnation();

  /** Handles a frame from {@code peer} as it introduced itself. The attachment is borrowed. */
  void onFrame(ServerInfo peer, long incarnation, PeerFrame frame);

  /** Reports more bytes of a frame from {@code peer} that began to arrive {@code ageMicros} ago. */
  void onPartialFrame(ServerInfo peer, Lane lane, long ageMicros);

  /** Reports that the host of {@code peer} has just acknowledged bytes of its backlog. */
  void onBacklogAcknowledged(ServerInfo peer);

  /** Reports a new control connection with {@code peer}, and the round trip of its handshake. */
  void onConnected(ServerInfo peer, long roundTripMicros);

  /** Reports that an established connection with {@code peer} ended, so frames may be lost. */
  void onConnectionLost(ServerInfo peer);

  /** Opens a session in which {@code producer} publishes consecutive runs. */
  Publisher openPublisher(ProducerId producer, Publisher.Listener listener);

  /**
   * Returns the past of a message that is published now: what this server has delivered. A
   * publisher that puts it into the token of every copy gives all copies that past.
   */
  Frontier captureFrontier();

  /**
   * Like {@link #captureFrontier}, for a client whose {@code previousServers} gave it no frontier.
   * The result also follows their deliveries, by a site barrier if they are unreachable. It is null
   * if this server refuses sends.
   *
   * @param onWaiting runs several times a second until {@code callback} does
   */
  void captureFrontierAfter(
      PreviousServers previousServers, Runnable onWaiting, Consumer<@Nullable Frontier> callback);

  /** Returns whether this server has caught up, and the members list it. */
  boolean isServing();

  /** Returns whether this server has been able to store a send at some time since its start. */
  boolean hasAcceptedSends();

  /**
   * Returns {@link #getDelivered}, or null unless this server is serving. It covers every message
   * that a client of this server has received or had acknowledged, apart from held ones.
   * Thread-safe.
   */
  @Nullable Frontier findServingFrontier();

  /** Returns {@link #captureFrontier}, or null while this server is catching up. */
  @Nullable Frontier findCurrentFrontier();

  /** Returns whether a copy of each message of {@code run} is delivered here. */
  boolean hasDeliveredRun(ProducerRun run);

  /** Opens a reader of all delivered messages and, if {@code withViews}, of view changes. */
  Subscription openSubscription(Subscription.Start start, boolean withViews);

  /**
   * Returns whether the log was empty and has not caught up with a server that has history, in this
   * or an earlier start. Until then it may lack any change to users, keys and retained values.
   */
  boolean isCatchUpPending();

  /** Returns the compact frontier of what this server has durably delivered. */
  Frontier getDelivered();

  boolean hasDelivered(Frontier token);

  /** Returns whether every server of the roster has durably delivered {@code token}. */
  boolean isStable(Frontier token);

  /**
   * Returns whether the stable {@code token} covers a message that some server may have passed
   * over. A token that follows the declaration of the loss leaves that message out.
   */
  boolean coversLostMessage(Frontier token);

  /** Returns the order of two tokens, or null until this server has received their streams. */
  @Nullable CausalOrder compareTokens(Frontier first, Frontier second);

  /** Returns {@code token} without the entries that its other entries are known to imply. */
  Frontier compactToken(Frontier token);

  /**
   * Joins {@code group} under {@code name}. {@code listener} gets the group's members in this
   * server's view, sorted, at first and after each change. Running the result leaves the group.
   *
   * @param user whose quota the membership counts against
   * @throws io.meridel.services.group.JoinRefusedException if a limit forbids it
   */
  Runnable joinGroup(
      String group, String name, String user, Consumer<List<Groups.Member>> listener);

  /**
   * Returns the log budget that the cluster file or an operator has set. Any thread may call this.
   */
  long getLogBudgetBytes();

  /**
   * Passes true to {@code action} once this server has delivered what its component has
   * acknowledged by now, or false if that takes over 3 s.
   */
  void awaitComponent(Consumer<Boolean> action);

  /**
   * Like {@link #awaitComponent} for the members of the view, so it does not wait for a merge. It
   * also waits for the sites of those {@code previousMembers} that are outside the view.
   */
  void awaitViewSites(List<Long> previousMembers, Consumer<Boolean> action);

  List<Long> getViewMembers();

  RetainedSource getRetained();

  /** Returns the client sessions that all servers share. */
  SessionStore getSessions();

  /**
   * Opens a subscription that also reads the spill files of the copy or session pin {@code name}.
   */
  default Subscription openPinnedSubscription(
      Subscription.Start.After start, boolean withViews, String name) {
    return getAdministration()
        .durableSubscriptions
        .openReader(
            name,
            start.cursor(),
            cursor -> openSubscription(new Subscription.Start.After(cursor), withViews));
  }

  /**
   * Opens a subscription without views. While it waits for its cursor, the server keeps its unread
   * matches of {@code filters} beyond the history. The events may then omit other messages.
   */
  Subscription resumeSubscription(Subscription.Start.After start, List<String> filters);

  /** See {@link CursorLeases#renewLease}. */
  void renewCursorLease(String key, CursorLeases.Client client, Frontier cursor);

  void releaseCursorLease(String key);

  /**
   * Lists a subscriber to the site peers that keep its history if this server fails. {@code id}
   * must be the same at every server. Returns false, and does nothing, if {@code cursor} is
   * trimmed.
   */
  boolean attachSubscriber(long id, Frontier cursor);

  /** Reverts a successful {@link #attachSubscriber}. */
  void detachSubscriber(long id);

  /** Returns why clients should move to a site peer, or null if they should stay. */
  @Nullable String findMoveReason();

  /**
   * Returns whether a client of {@code server} may move here, and then keeps the history after its
   * {@code cursors} until it arrives.
   *
   * @param waiting whether {@code server} has not delivered one of {@code cursors}
   */
  boolean acceptMove(String server, List<Frontier> cursors, boolean waiting);

  NodeStatus getStatus();

  Investigation getInvestigation();

  /** Returns the cluster's feature level as this server knows it. Thread-safe. */
  int getFeatureLevel();

  /** Returns the registered service of class {@code type}. */
  <T extends ReplicatedStateMachine> T getService(Class<T> type);

  /** Returns the operator's commands and the durable subscriptions. */
  Administration getAdministration();
}

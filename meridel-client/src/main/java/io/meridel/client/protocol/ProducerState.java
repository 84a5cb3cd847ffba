package io.meridel.client.protocol;

import io.meridel.wire.FirstCopy;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.PreviousServers;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.UnknownPast;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ServerFrame;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The resend and refusal rules of one producer. It has no threads, sockets or clocks.
 *
 * <p>The caller enqueues runs, calls {@link #startSession} for each connection and each retry,
 * transmits what {@link #pollFrontierQuery} and {@link #pollTransmission} return, and passes in the
 * server's answers and outcomes.
 *
 * <p>A run's causal past is fixed before its first copy exists: its token takes the frontier of the
 * server before the first transmission, and every copy has that token. So no copy precedes a cause,
 * and none replaces a successor in the retained state. If that server does not answer, the query to
 * the next one names it. Until an answer follows it, so does each session's {@link UnknownPast}.
 *
 * <p>A run is refused only if no session can have appended it. Its sequence numbers are then free,
 * and are reused after {@link #resume}, so that the producer never skips a number. A run from
 * {@link #enqueueFixed} is never refused, since another process may have transmitted it.
 *
 * @param <T> the caller's representation of a run's messages
 */
public final class ProducerState<T> {
  /**
   * Asks outside any session what the server has delivered. If the server later fails before it
   * answers for a run, the run follows at least that.
   */
  public static final ClientFrame.GetFrontier REFRESH_QUERY =
      new ClientFrame.GetFrontier(0, List.of(), PreviousServers.NONE);

  /** The window of a session until its first outcome, which bounds the cost of a failed retry. */
  static final int INITIAL_WINDOW_BYTES = 1 << 20;

  /** Reasons that say nothing about other servers. */
  private static final Set<RefusalReason> SERVER_LOCAL_REASONS =
      EnumSet.of(
          RefusalReason.CATCHING_UP,
          RefusalReason.DRAINING,
          RefusalReason.RETIRED,
          RefusalReason.DISK_FULL,
          RefusalReason.NO_SECOND_SERVER);

  /** Reasons that may concern one message of a run. */
  static final Set<RefusalReason> MESSAGE_REASONS =
      EnumSet.of(
          RefusalReason.RETAINED_QUOTA,
          RefusalReason.NOT_AUTHORIZED,
          RefusalReason.TOO_LARGE,
          RefusalReason.INVALID_MESSAGE);

  private final CausalContext context;

  private final int serverCount;
  private final Listener<T> listener;
  private final Deque<Transmission<T>> inFlight = new ArrayDeque<>();
  private final Deque<Run<T>> unsent = new ArrayDeque<>();

  private long nextSequence = 1;
  private Frontier lastAcknowledgedToken = Frontier.EMPTY;
  private long lastAcknowledgedSequence = -1;

  /** The token that the app got for the last acknowledged message, which can be a first copy's. */
  private Frontier lastOutcomeToken = Frontier.EMPTY;

  private @Nullable Refusal refusal;
  private int refusingServerCount;

  /** The highest sequence that an earlier session of this process may have appended. */
  private long possiblyAppendedSequence;

  /** The runs up to this number may be transmitted in this session without a further query. */
  private long fixedSequence;

  /** The last number that this session's pending frontier query covers, or -1 without a query. */
  private long queriedSequence = -1;

  private ServerContact contact = new ServerContact(Ids.NONE, "");
  private long session;
  private boolean sessionOpen;
  private boolean sessionAcknowledged;
  private long inFlightBytes;

  /** The window that an overloaded server has set. It doubles with each window of outcomes. */
  private long grantedWindowBytes = Integer.MAX_VALUE;

  /** Creates a producer with no session, whose first sequence number is 1. */
  public ProducerState(int serverCount, CausalContext context, Listener<T> listener) {
    this.serverCount = serverCount;
    this.context = context;
    this.listener = listener;
  }

  /**
   * Ends the session, drops all runs without an outcome, and continues at {@code firstSequence},
   * possibly of another producer id. Every run then follows {@code previousToken}, which is empty
   * or covers that producer's previous message.
   */
  public void restart(long firstSequence, Frontier previousToken) {
    endSession();
    unsent.clear();
    refusal = null;
    nextSequence = firstSequence;
    possiblyAppendedSequence = 0;
    fixedSequence = 0;
    lastAcknowledgedToken = previousToken;
    lastOutcomeToken = Frontier.EMPTY;
    lastAcknowledgedSequence =
        firstSequence == 1 || previousToken.isEmpty() ? -1 : firstSequence - 1;
  }

  /** Appends a run that depends on the current context. Requires that there is no refusal. */
  public Run<T> enqueue(int count, int blockBytes, T messages) {
    return appendRun(
        new Run<>(nextSequence, count, blockBytes, context.getFrontier(), null, contact, messages));
  }

  /**
   * Appends a run whose past an outbox has stored, so that it needs no frontier query. It follows
   * both tokens, and its retained messages replace only the values in {@code firstToken}.
   */
  public Run<T> enqueueFixed(
      int count, int blockBytes, Frontier token, Frontier firstToken, T messages) {
    return appendRun(
        new Run<>(
            nextSequence, count, blockBytes, token.join(firstToken), firstToken, null, messages));
  }

  private Run<T> appendRun(Run<T> run) {
    if (refusal != null) {
      throw new IllegalStateException("enqueue before resume, after refusal " + refusal.reason());
    }
    nextSequence += run.count();
    unsent.addLast(run);
    return run;
  }

  /** Starts a connection, whose server's deliveries precede the runs enqueued from now on. */
  public void setServer(String name, String site) {
    contact = new ServerContact(Ids.hashName(name), site);
  }

  /** Returns the present or last connection's server. */
  public ServerContact getContact() {
    return contact;
  }

  /** Ends the current session, if any, and starts one that resends every run with no outcome. */
  public void startSession() {
    endSession();
    sessionOpen = true;
  }

  /** Ends the session. The server may have appended any of its runs that have no outcome. */
  public void endSession() {
    if (!inFlight.isEmpty()) {
      possiblyAppendedSequence =
          Math.max(possiblyAppendedSequence, inFlight.getLast().run().getLastSequence());
    }
    requeueFrom(0);
    // A run without a copy also follows the server that takes it.
    fixedSequence = possiblyAppendedSequence;
    queriedSequence = -1;
    session++;
    // This server has not refused, so the next refusal may be a repeated one of another.
    refusingServerCount = sessionOpen ? 0 : refusingServerCount;
    sessionOpen = false;
    sessionAcknowledged = false;
  }

  /** Returns the query that the enqueued runs wait for, or null if none is due. */
  public ClientFrame.@Nullable GetFrontier pollFrontierQuery() {
    if (!sessionOpen || isQueryPending()) {
      return null;
    }

    Deque<Run<T>> unfixedRuns = listUnfixedRuns();
    boolean hasPreviousServer = false;
    for (Run<T> run : unfixedRuns) {
      if (run.firstToken == null) {
        queriedSequence = run.getLastSequence();
        hasPreviousServer |=
            run.unansweredContact != null && !run.unansweredContact.equals(contact);
      } else if (!isQueryPending()) {
        fixedSequence = run.getLastSequence();
      }
    }
    if (!isQueryPending()) {
      return null;
    }
    return new ClientFrame.GetFrontier(
        session,
        List.of(),
        hasPreviousServer ? describePreviousServers(unfixedRuns.stream()) : PreviousServers.NONE);
  }

  /** Joins the answer into the tokens of the runs that were enqueued before its query. */
  public void onFrontier(ServerFrame.SessionFrontier answer) {
    if (answer.session() == REFRESH_QUERY.session()) {
      contact.onRefresh(answer);
      return;
    }
    if (answer.session() != session || !isQueryPending()) {
      return;
    }
    for (Run<T> run : listUnfixedRuns()) {
      if (run.firstSequence() <= queriedSequence && run.firstToken == null) {
        run.token = run.token.join(answer.frontier());
        ServerContact first = run.unansweredContact;
        if (first != null && !first.equals(contact)) {
          run.token = run.token.join(first.getFrontier());
        }
        if (contact.equals(first) || answer.complete()) {
          run.unansweredContact = null;
        }
      }
    }
    fixedSequence = Math.max(fixedSequence, queriedSequence);
    queriedSequence = -1;
  }

  public boolean isQueryPending() {
    return queriedSequence >= 0;
  }

  /**
   * Returns the next run to transmit, or null if there is none, it waits for a frontier or it does
   * not fit the window.
   */
  public @Nullable Transmission<T> pollTransmission(int windowBytes) {
    Run<T> run = unsent.peekFirst();
    if (run == null
        || (run.firstSequence() > fixedSequence && run.firstToken == null)
        || !hasWindow(run.blockBytes(), windowBytes)) {
      return null;
    }
    boolean startsSession = !sessionAcknowledged && inFlight.isEmpty();
    UnknownPast unknownPast =
        startsSession
            ? new UnknownPast(
                describePreviousServers(unsent.stream()), UnknownPast.UNDECLARED_SEQUENCE)
            : UnknownPast.DEFAULT;
    Transmission<T> transmission =
        new Transmission<>(
            session,
            unsent.removeFirst(),
            run.token.join(lastAcknowledgedToken),
            Objects.requireNonNullElse(run.firstToken, run.token),
            !isRefusable(run),
            !sessionAcknowledged && run.firstSequence() == lastAcknowledgedSequence + 1,
            unknownPast,
            startsSession ? lastOutcomeToken : Frontier.EMPTY);
    inFlight.addLast(transmission);
    inFlightBytes += run.blockBytes();
    return transmission;
  }

  /** Returns whether a run of {@code blockBytes} would wait only for a frontier if enqueued now. */
  public boolean canTransmit(int blockBytes, int windowBytes) {
    return unsent.isEmpty() && hasWindow(blockBytes, windowBytes);
  }

  /** Completes the oldest run. Throws {@link MalformedDataException} if the frame names another. */
  public void onStored(ServerFrame.Stored stored) {
    onStored(stored, List.of());
  }

  /** Does the same for a run whose messages in {@code firstCopies} were delivered earlier. */
  public void onStored(ServerFrame.Stored stored, List<FirstCopy> firstCopies) {
    if (stored.session() != session) {
      return;
    }
    Transmission<T> oldest = inFlight.peekFirst();
    if (oldest == null
        || oldest.run().firstSequence() != stored.firstSequence()
        || oldest.run().count() != stored.count()) {
      throw new MalformedDataException(
          "outcome for "
              + stored.count()
              + " messages from sequence "
              + stored.firstSequence()
              + " is not for the oldest run");
    }
    inFlight.removeFirst();
    inFlightBytes -= oldest.run().blockBytes();
    sessionAcknowledged = true;
    grantedWindowBytes =
        Math.min(Integer.MAX_VALUE, grantedWindowBytes + oldest.run().blockBytes());
    refusingServerCount = 0;
    lastAcknowledgedToken =
        stored
            .dependencies()
            .advance(stored.stream(), stored.streamSequence() + stored.count() - 1);
    lastAcknowledgedSequence = oldest.run().getLastSequence();
    lastOutcomeToken =
        FirstCopy.selectToken(firstCopies, lastAcknowledgedSequence, lastAcknowledgedToken);
    context.replace(oldest.token(), lastAcknowledgedToken);
    listener.onStored(oldest.run(), stored);
  }

  /** Applies the window of a server at which runs wait for admission. */
  public void onThrottled(int windowBytes) {
    grantedWindowBytes = windowBytes;
  }

  /** Returns the size up to which a run of several messages passes the window in good time. */
  public long getMaxRunBytes() {
    return grantedWindowBytes / 2;
  }

  /** Applies a refusal, and returns what the caller must do for the runs that remain. */
  public Retry onRefused(ServerFrame.Refused refused) {
    if (refused.session() != session) {
      return Retry.NONE;
    }
    sessionOpen = false;
    requeueFrom(refused.firstSequence());
    RefusalReason reason = refused.reason();
    if (unsent.isEmpty()) {
      return Retry.NONE;
    }
    if (reason == RefusalReason.OVERLOADED) {
      return Retry.AT_SAME_SERVER;
    }
    // The earlier messages of the run may pass, such as deletions at the quota.
    Run<T> first = unsent.getFirst();
    if (first.count() > 1
        && (reason == RefusalReason.RETAINED_QUOTA
            || (first.firstToken != null && MESSAGE_REASONS.contains(reason)))) {
      splitFirstUnsent();
      return Retry.AFTER_SPLIT;
    }
    if (SERVER_LOCAL_REASONS.contains(reason) && refusingServerCount < serverCount - 1) {
      refusingServerCount++;
      if (reason == RefusalReason.CATCHING_UP) {
        contact.abandonIfStarting();
      }
      return Retry.AT_NEXT_SERVER;
    }
    // A server that is catching up accepts soon, so the caller's timeout bounds that wait.
    if (reason != RefusalReason.CATCHING_UP) {
      refuseUnsent(Refusal.createFromServer(reason));
    }
    return unsent.isEmpty() ? Retry.NONE : Retry.AFTER_DELAY;
  }

  /** Records that the message after all enqueued runs was refused without transmission. */
  public void refuseNext(Refusal cause) {
    if (refusal == null) {
      refusal = cause;
    }
  }

  /** Refuses, in order, every run that is not in flight and cannot have been appended. */
  public void refuseUnsent(Refusal cause) {
    Deque<Run<T>> refusedRuns = new ArrayDeque<>();
    while (!unsent.isEmpty() && isRefusable(unsent.getLast())) {
      refusedRuns.addFirst(unsent.removeLast());
    }
    if (!refusedRuns.isEmpty()) {
      refusal = cause;

      nextSequence = refusedRuns.getFirst().firstSequence();
      fixedSequence = Math.min(fixedSequence, nextSequence - 1);
      queriedSequence = Math.min(queriedSequence, nextSequence - 1);
      refusedRuns.forEach(run -> listener.onRefused(run, cause));
    }
  }

  /** Clears the refusal. If the server refused, the caller must also start a session. */
  public void resume() {
    refusal = null;

    refusingServerCount = 0;
  }

  /** Returns the refusal that blocks publishing, or null. */
  public @Nullable Refusal getRefusal() {
    return refusal;
  }

  public boolean isCurrentSession(long sessionId) {
    return sessionId == session;
  }

  public boolean isSessionOpen() {
    return sessionOpen;
  }

  public long getNextSequence() {
    return nextSequence;
  }

  public boolean hasUnsentRuns() {
    return !unsent.isEmpty();
  }

  public int getInFlightRunCount() {
    return inFlight.size();
  }

  /** Returns the next run to transmit if {@link #refuseUnsent} would refuse it, and else null. */
  public @Nullable Run<T> findRefusableHead() {
    Run<T> head = unsent.peekFirst();
    return head != null && isRefusable(head) ? head : null;
  }

  private PreviousServers describePreviousServers(Stream<Run<T>> runs) {
    return ServerContact.describeServers(
        runs.flatMap(run -> Stream.ofNullable(run.unansweredContact))
            .filter(previous -> previous.getServerId() != contact.getServerId()));
  }

  private Deque<Run<T>> listUnfixedRuns() {
    Deque<Run<T>> runs = new ArrayDeque<>();
    for (Iterator<Run<T>> iterator = unsent.descendingIterator(); iterator.hasNext(); ) {
      Run<T> run = iterator.next();
      if (run.firstSequence() <= fixedSequence) {
        break;
      }
      runs.addFirst(run);
    }
    return runs;
  }

  private boolean isRefusable(Run<T> run) {
    return run.firstToken == null && run.firstSequence() > possiblyAppendedSequence;
  }

  private boolean hasWindow(int blockBytes, int windowBytes) {
    int limit = sessionAcknowledged ? windowBytes : Math.min(windowBytes, INITIAL_WINDOW_BYTES);
    return sessionOpen
        && (inFlight.isEmpty()
            || inFlightBytes + blockBytes <= Math.min(limit, grantedWindowBytes));
  }

  /** Replaces the first unsent run by a run for each of its messages. */
  private void splitFirstUnsent() {
    Run<T> run = unsent.removeFirst();
    List<T> parts = listener.splitMessages(run.messages());
    for (int index = run.count() - 1; index >= 0; index--) {
      unsent.addFirst(
          new Run<>(
              run.firstSequence() + index,
              1,
              listener.getBlockBytes(parts.get(index)),
              run.token,
              run.firstToken,
              run.unansweredContact,
              parts.get(index)));
    }
  }

  private void requeueFrom(long firstSequence) {
    while (!inFlight.isEmpty() && inFlight.getLast().run().firstSequence() >= firstSequence) {
      Run<T> run = inFlight.removeLast().run();
      inFlightBytes -= run.blockBytes();
      unsent.addFirst(run);
    }
  }

  /** Consecutive messages. */
  public static final class Run<T> {
    private final long firstSequence;
    private final int count;
    private final int blockBytes;
    private final @Nullable Frontier firstToken;
    private final T messages;

    /** The client's context at the time of {@link #enqueue}, and the answers before any copy. */
    private Frontier token;

    /** The server at the time of {@link #enqueue}, until {@link #token} has its frontier. */
    private @Nullable ServerContact unansweredContact;

    private Run(
        long firstSequence,
        int count,
        int blockBytes,
        Frontier token,
        @Nullable Frontier firstToken,
        @Nullable ServerContact unansweredContact,
        T messages) {
      this.firstSequence = firstSequence;
      this.count = count;
      this.blockBytes = blockBytes;
      this.unansweredContact = unansweredContact;
      this.token = token;
      this.firstToken = firstToken;
      this.messages = messages;
    }

    public long firstSequence() {
      return firstSequence;
    }

    public int count() {
      return count;
    }

    public int blockBytes() {
      return blockBytes;
    }

    public T messages() {
      return messages;
    }

    public long getLastSequence() {
      return firstSequence + count - 1;
    }
  }

  /**
   * The fields of one {@code ClientFrame.Publish}.
   *
   * @param firstToken the values that the run replaces, which are the same in every copy
   * @param resend whether a server may already have appended the run
   * @param continuesProducer whether the run starts its session, and {@code token} covers the
   *     producer's previous message
   * @param unknownPast differs from {@link UnknownPast#DEFAULT} only if the run starts its session
   * @param previousOutcomeToken the token of the app's last outcome if the run starts its session,
   *     else empty
   */
  public record Transmission<T>(
      long session,
      Run<T> run,
      Frontier token,
      Frontier firstToken,
      boolean resend,
      boolean continuesProducer,
      UnknownPast unknownPast,
      Frontier previousOutcomeToken) {}

  /** A reason code such as {@code budget_full}, and a description. */
  public record Refusal(String reason, String detail) {
    public static Refusal createFromServer(RefusalReason reason) {
      return new Refusal(
          reason.getCode(),
          switch (reason) {
            case OVERLOADED ->
                "the cluster is overloaded, and this message or an earlier one waited too long for admission";
            case RETAINED_QUOTA ->
                "this message or an earlier one would make the retained state exceed its quota; delete retained subjects";
            default -> "the server refused the message or an earlier one";
          });
    }
  }

  /** When to start the next session after a server's refusal. */
  public enum Retry {
    NONE,
    AT_NEXT_SERVER,
    AFTER_DELAY,

    /** After a delay, and once the runs in flight have outcomes. */
    AT_SAME_SERVER,

    /** At the same server, as soon as the runs in flight have outcomes. */
    AFTER_SPLIT
  }

  /** Receives each run's final outcome. It must not call the producer. */
  public interface Listener<T> {
    void onStored(Run<T> run, ServerFrame.Stored stored);

    /** No server has appended {@code run}. */
    void onRefused(Run<T> run, Refusal refusal);

    /** Returns each of the {@code messages} of a run, which has no outcome, by itself. */
    List<T> splitMessages(T messages);

    int getBlockBytes(T messages);
  }
}

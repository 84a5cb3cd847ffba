package io.meridel.server.session;

import io.meridel.protocol.Publisher;
import io.meridel.server.loop.NodeLoop;
import io.meridel.server.security.Permissions;
import io.meridel.wire.CausalOrder;
import io.meridel.wire.Frontier;
import io.meridel.wire.PreviousServers;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.message.InvalidMessageException;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.MessageReader;
import io.meridel.wire.message.RetainedBlocks;
import io.meridel.wire.message.RetainedMessage;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One producer's consecutive runs: validates and authorizes them, passes them to the node, and
 * accounts for their bytes until they have an outcome. All calls and callbacks are on one executor.
 */
public final class PublishSession {
  private static final int RUN_OVERHEAD_BYTES = 256;
  private static final int TOKEN_ENTRY_BYTES = 2 * Long.BYTES;

  private static final long UNPACED_ADMISSION_TIMEOUT_MICROS = 30_000_000;

  private final SessionServices services;
  private final boolean pacedByClient;
  private final boolean needsFirstCopies;
  private final Frontier previousOutcomeToken;
  private final boolean predecessorInToken;
  private final boolean exemptFromDrain;
  private final Publisher.@Nullable Fence fence;
  private final PreviousServers previousServers;
  private final NodeLoop loop;
  private final Executor executor;
  private final ProducerId producer;
  private final String user;
  private final Listener listener;
  private final ArrayDeque<Run> runs = new ArrayDeque<>();
  private RetainedBlocks.Context nextRetainedContext = RetainedBlocks.Context.EMPTY;
  private long nextSequence;
  private long blockBytes;
  private int windowBytes = SessionConfig.PUBLISH_WINDOW_BYTES;
  private boolean refused;

  /** Only the node's thread uses this. */
  private boolean refusedAtNode;

  private boolean closed;

  /** Confined to the node's thread, where the task that sets it runs first. */
  private @Nullable Publisher publisher;

  /** Receives the outcomes that {@link Publisher.Listener} specifies, never during a call. */
  public interface Listener {
    void onStored(Publisher.Stored stored);

    /** {@code detail} is empty, or names the value that failed validation. */
    void onRefused(long firstSequence, RefusalReason reason, String detail);

    /**
     * Returns whether the client follows {@link #onWaiting} and resends what is refused as
     * overloaded. Any other is slowed by not reading its connection, and its runs wait longer.
     */
    default boolean isPacedByClient() {
      return false;
    }

    /** See {@link Publisher.Listener#isPredecessorInToken}. */
    default boolean isPredecessorInToken() {
      return false;
    }

    default PreviousServers getPreviousServers() {
      return PreviousServers.NONE;
    }

    /** See {@link Publisher.Listener#getFence}. */
    default Publisher.@Nullable Fence getFence() {
      return null;
    }

    /** See {@link Publisher.Listener#isExemptFromDrain}. */
    default boolean isExemptFromDrain() {
      return false;
    }

    /** See {@link Publisher.Listener#getPreviousOutcomeToken}. */
    default Frontier getPreviousOutcomeToken() {
      return Frontier.EMPTY;
    }

    /** See {@link Publisher.Listener#needsFirstCopies}. */
    default boolean needsFirstCopies() {
      return true;
    }

    /** See {@link Publisher.Listener#onWaiting}. Called only if {@link #isPacedByClient}. */
    default void onWaiting(int windowBytes) {}
  }

  private record Run(
      long lastSequence,
      int blockBytes,
      int chargedBytes,
      @Nullable Runnable releaseQuota,
      @Nullable InvalidMessageException quotaError) {}

  public PublishSession(
      SessionServices services,
      Executor executor,
      ProducerId producer,
      String user,
      Listener listener) {
    this.user = services.selectVerifiedUser(user);
    this.services = services;
    this.loop = services.getLoop();
    this.executor = executor;
    this.producer = producer;
    this.listener = listener;
    this.pacedByClient = listener.isPacedByClient();
    this.needsFirstCopies = listener.needsFirstCopies();
    this.previousOutcomeToken = listener.getPreviousOutcomeToken();
    this.predecessorInToken = listener.isPredecessorInToken();
    this.fence = listener.getFence();
    this.exemptFromDrain = listener.isExemptFromDrain();
    this.previousServers = listener.getPreviousServers();
    loop.execute(() -> publisher = loop.getNode().openPublisher(producer, new OutcomeForwarder()));
  }

  /**
   * Publishes a run, which must continue the previous one. It is ignored after a refusal.
   *
   * @throws MalformedDataException if {@code block} is not {@code count} well-formed messages
   */
  public void publish(
      Permissions permissions, long firstSequence, int count, Frontier token, SharedBuffer block) {
    SharedBuffer accepted = acceptRun(permissions, firstSequence, count, token, block);
    if (accepted != null) {
      passToNode(new ProducerRun(producer, firstSequence, count), token, accepted);
    }
  }

  /** Limits what the next run replaces. Its token must cover {@code firstToken}. */
  public void markNextRunResent(Frontier firstToken) {
    markNextRunResent(firstToken, Frontier.EMPTY);
  }

  /**
   * Also lets the run replace its client's values in {@code clientToken}, which its token covers.
   */
  public void markNextRunResent(Frontier firstToken, Frontier clientToken) {
    nextRetainedContext = RetainedBlocks.Context.createForResend(firstToken, clientToken);
  }

  /** Lets the next run replace the earlier entries of its outbox, under any producer id. */
  void setNextEntryMarks(Frontier marks) {
    nextRetainedContext = nextRetainedContext.withEntryMarks(marks);
  }

  /** A run that exceeds the quota passes if it is a duplicate, which only the node can tell. */
  private void passToNode(ProducerRun run, Frontier token, SharedBuffer block) {
    InvalidMessageException reservationError = runs.getLast().quotaError;
    block.retain();
    loop.execute(
        () -> {
          InvalidMessageException quotaError =
              reservationError != null ? reservationError : findReplacementError(run, block);
          if (!refusedAtNode && quotaError != null && !loop.getNode().hasDeliveredRun(run)) {
            refusedAtNode = true;
            postRefusal(run.firstSequence(), quotaError);
          }
          if (!refusedAtNode) {
            Objects.requireNonNull(publisher)
                .publish(run.firstSequence(), run.count(), token, block);
          }
          block.release();
        });
  }

  /**
   * A reservation assumes that a run replaces all values of its subjects. Only the node can tell
   * whether the run's first token covers them.
   */
  private @Nullable InvalidMessageException findReplacementError(
      ProducerRun run, SharedBuffer block) {
    RetainedBlocks.Context context =
        RetainedBlocks.isEnvelope(block) ? RetainedBlocks.decodeContext(block) : null;
    return context == null
            || !context.resent()
            || services.retainedQuota.fitsAsReplacement(
                RetainedBlocks.unwrapBlock(block), run.count(), value -> mayReplace(context, value))
        ? null
        : new InvalidMessageException(
            RefusalReason.RETAINED_QUOTA,
            "the retained state is at its quota, and the message's first token does not cover the present values of its subject");
  }

  private boolean mayReplace(RetainedBlocks.Context context, RetainedMessage value) {
    ProducerId valueProducer = value.id().producer();
    if (valueProducer.equals(producer)
        || (valueProducer.high() == producer.high() && !context.clientPredecessors().isEmpty())) {
      return true;
    }
    CausalOrder order = loop.getNode().compareTokens(value.computeToken(), context.predecessors());
    return order != CausalOrder.AFTER && order != CausalOrder.CONCURRENT;
  }

  /**
   * Validates a run and charges its bytes. Returns its block for the node, or null if it is refused
   * or ignored.
   */
  private @Nullable SharedBuffer acceptRun(
      Permissions permissions, long firstSequence, int count, Frontier token, SharedBuffer block) {
    if (refused || closed) {
      return null;
    }
    if (nextSequence != 0 && firstSequence != nextSequence) {
      throw new SessionException(
          ErrorCode.MALFORMED_FRAME,
          "run starts at sequence " + firstSequence + ", expected " + nextSequence);
    }
    RetainedBlocks.Context retainedContext = nextRetainedContext;
    nextRetainedContext = RetainedBlocks.Context.EMPTY;
    if (!token.covers(retainedContext.predecessors())) {
      throw new SessionException(
          ErrorCode.MALFORMED_FRAME,
          "the token of the run at sequence " + firstSequence + " does not cover its firstToken");
    }
    boolean replacesOnlyOwnValues =
        retainedContext.resent() && retainedContext.predecessors().isEmpty();
    boolean hasRetained;
    try {
      hasRetained = validateRun(permissions, count, token, block);
    } catch (InvalidMessageException e) {
      refused = true;
      postRefusal(firstSequence, e);
      return null;
    }
    Runnable releaseQuota = null;
    InvalidMessageException quotaError = null;
    if (hasRetained) {
      try {
        releaseQuota =
            services.retainedQuota.reserveGrowth(block, replacesOnlyOwnValues ? producer : null);
      } catch (InvalidMessageException e) {
        quotaError = e;
      }
    }
    nextSequence = firstSequence + count;
    Run run =
        new Run(
            nextSequence - 1,
            block.size(),
            block.size() + RUN_OVERHEAD_BYTES + token.size() * TOKEN_ENTRY_BYTES,
            releaseQuota,
            quotaError);
    runs.add(run);
    blockBytes += run.blockBytes;
    services.publishBytes.charge(run.chargedBytes);
    return hasRetained ? RetainedBlocks.createEnvelope(block, retainedContext) : block;
  }

  private void postRefusal(long firstSequence, InvalidMessageException error) {
    Tasks.post(
        executor,
        () -> handleRefusal(firstSequence, error.getReason(), String.valueOf(error.getMessage())));
  }

  /**
   * Returns whether the connection must stop reading until the next outcome. A session without
   * outstanding runs may always publish, so clients that exhaust the total cannot starve it.
   */
  public boolean needsBackpressure() {
    return (runs.size() > 1 && blockBytes > windowBytes)
        || (!runs.isEmpty() && services.publishBytes.isExhausted());
  }

  /** Ends the session. Runs without an outcome may still be delivered. */
  public void close() {
    if (!closed) {
      closed = true;
      while (!runs.isEmpty()) {
        releaseRun(runs.remove());
      }
      loop.execute(() -> Objects.requireNonNull(publisher).close());
    }
  }

  /** Throws {@link InvalidMessageException} unless {@code permissions} allow {@code subject}. */
  public static void checkPermission(Permissions permissions, String subject) {
    if (!permissions.canPublishAll() && !permissions.canPublish(subject)) {
      throw new InvalidMessageException(
          RefusalReason.NOT_AUTHORIZED, "no permission to publish to " + subject);
    }
  }

  /** Returns whether the run has a retained message. */
  private boolean validateRun(
      Permissions permissions, int count, Frontier token, SharedBuffer block) {
    if (token.size() > SessionConfig.MAX_TOKEN_ENTRIES) {
      throw new InvalidMessageException(
          RefusalReason.TOO_LARGE,
          "token of "
              + token.size()
              + " entries exceeds the limit of "
              + SessionConfig.MAX_TOKEN_ENTRIES);
    }
    boolean hasRetained = MessageBlock.validate(block, count, services.getConfig().messageLimits());
    if (!permissions.canPublishAll()) {
      MessageReader reader = MessageBlock.parse(block).createReader();
      while (reader.advance()) {
        checkPermission(permissions, reader.getSubject());
      }
    }
    return hasRetained;
  }

  private void handleStored(Publisher.Stored stored) {
    while (!runs.isEmpty()
        && runs.getFirst().lastSequence < stored.firstSequence() + stored.count()) {
      windowBytes =
          Math.min(SessionConfig.PUBLISH_WINDOW_BYTES, windowBytes + runs.getFirst().blockBytes);
      releaseRun(runs.removeFirst());
    }
    if (!closed) {
      listener.onStored(stored);
    }
  }

  private void handleRefusal(long firstSequence, RefusalReason reason, String detail) {
    refused = true;
    while (!runs.isEmpty() && runs.getLast().lastSequence >= firstSequence) {
      releaseRun(runs.removeLast());
    }
    if (!closed) {
      listener.onRefused(firstSequence, reason, detail);
    }
  }

  private void releaseRun(Run run) {
    blockBytes -= run.blockBytes;
    services.publishBytes.release(run.chargedBytes);
    Runnable releaseQuota = run.releaseQuota;
    if (releaseQuota != null) {
      // The snapshot follows the deliveries, which trail an acknowledgement by about one sync.
      var _ = services.readRetainedSnapshot().whenComplete((_, _) -> releaseQuota.run());
    }
  }

  private void handleWaiting(int newWindowBytes) {
    if (pacedByClient && !closed) {
      listener.onWaiting(newWindowBytes);
    } else if (newWindowBytes > 0) {
      windowBytes = Math.min(SessionConfig.PUBLISH_WINDOW_BYTES, newWindowBytes);
    }
  }

  private final class OutcomeForwarder implements Publisher.Listener {
    @Override
    public void onWaiting(int newWindowBytes) {
      Tasks.post(executor, () -> handleWaiting(newWindowBytes));
    }

    @Override
    public String getUser() {
      return user;
    }

    @Override
    public boolean isPredecessorInToken() {
      return predecessorInToken;
    }

    @Override
    public PreviousServers getPreviousServers() {
      return previousServers;
    }

    @Override
    public Publisher.@Nullable Fence getFence() {
      return fence;
    }

    @Override
    public boolean isExemptFromDrain() {
      return exemptFromDrain;
    }

    @Override
    public Frontier getPreviousOutcomeToken() {
      return previousOutcomeToken;
    }

    @Override
    public boolean needsFirstCopies() {
      return needsFirstCopies;
    }

    @Override
    public long getAdmissionTimeoutMicros() {
      return pacedByClient
          ? Publisher.Listener.super.getAdmissionTimeoutMicros()
          : UNPACED_ADMISSION_TIMEOUT_MICROS;
    }

    @Override
    public void onStored(Publisher.Stored stored) {
      Tasks.post(executor, () -> handleStored(stored));
    }

    @Override
    public void onRefused(long firstSequence, RefusalReason reason) {
      Tasks.post(executor, () -> handleRefusal(firstSequence, reason, ""));
    }
  }
}

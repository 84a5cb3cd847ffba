package io.meridel.mqtt;

import io.meridel.server.loop.NodeLoop;
import io.meridel.server.session.SessionException;
import io.meridel.server.session.Tasks;
import io.meridel.services.session.HolderQueries;
import io.meridel.services.session.SessionContent;
import io.meridel.services.session.SessionKey;
import io.meridel.services.session.SessionLease;
import io.meridel.services.session.SessionStatus;
import io.meridel.services.session.Wills;
import io.meridel.wire.Frontier;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.client.ErrorCode;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A connection's {@link SessionLease}, on the connection's executor. It writes a persistent session
 * ahead of each packet that the next server must know about. One write is in flight, and the next
 * covers all changes that were made meanwhile.
 */
final class SessionRecorder {
  /** The session's end of the recorder. */
  interface Listener {
    void onGranted(SessionLease.@Nullable Restored session);

    /** The claim was refused, the lease was revoked, or a write was refused. */
    void onLeaseLost(MqttException cause);

    /** See {@link SessionLease.Listener#onCursorOutdated}. */
    void onCursorOutdated();

    SessionContent captureContent();
  }

  private final NodeLoop loop;
  private final Executor executor;
  private final SessionLease.Request request;
  private final Listener listener;
  private List<Runnable> waitingActions = new ArrayList<>();
  private SessionStatus status = SessionStatus.ATTACHED;
  private @Nullable Runnable onFinished;
  private long storedVersion;
  private boolean writing;

  /** Whether an action of {@code waitingActions} needs a write as soon as possible. */
  private boolean writeRequested;

  private final ConfirmationQueue ownershipQueue = new ConfirmationQueue(false);
  private final ConfirmationQueue deliveryQueue = new ConfirmationQueue(true);
  private Frontier confirmedFrontier = Frontier.EMPTY;
  private volatile Frontier grantedFrontier = Frontier.EMPTY;

  /** Once set, no action runs, and only the last write is made. */
  private boolean writeRefused;

  private boolean quotaExceeded;
  private boolean lastWriteStarted;

  /** Set on the node's thread, by a task that precedes all others of this recorder. */
  private volatile @Nullable SessionLease lease;

  SessionRecorder(
      NodeLoop loop, Executor executor, SessionLease.Request request, Listener listener) {
    this.loop = loop;
    this.executor = executor;
    this.request = request;
    this.listener = listener;
  }

  void claim(@Nullable StoredWill will) {
    byte[] willContent = will == null ? null : StoredWill.CODEC.encode(will);
    loop.execute(
        () -> {
          lease = loop.getNode().getSessions().claim(request, new EventForwarder());
          if (willContent != null) {
            lease.setWill(willContent);
          }
        });
  }

  /** Must follow a successful CONNACK. */
  void accept() {
    callLease(SessionLease::accept);
  }

  SessionKey getKey() {
    return request.key();
  }

  boolean isPersistent() {
    return request.persistent();
  }

  /**
   * Returns what was delivered at the grant, which has nothing of the client's later connections.
   */
  Frontier getGrantedFrontier() {
    return grantedFrontier;
  }

  boolean isWriteRefused() {
    return writeRefused;
  }

  /** Returns the version that has all changes so far, or 0 while a write is pending. */
  long getStoredVersion() {
    return writing || writeRefused || !waitingActions.isEmpty() ? 0 : storedVersion;
  }

  /**
   * Runs {@code action} once the session's present state is stored, and at once if the session is
   * not persistent. Actions run in order, and never after a refused write.
   */
  void runWhenStored(Runnable action) {
    runAfterNextWrite(action);
    requestWrite();
  }

  /** The same, but it causes no write. */
  void runAfterNextWrite(Runnable action) {
    if (!isPersistent()) {
      action.run();
    } else if (!writeRefused) {
      waitingActions.add(action);
    }
  }

  /** Writes for the waiting actions, after any write in flight. */
  void requestWrite() {
    writeRequested = !waitingActions.isEmpty();
    startWriteIfIdle();
  }

  private void startWriteIfIdle() {
    if (!writing && !waitingActions.isEmpty()) {
      writing = true;
      Tasks.post(executor, this::write);
    }
  }

  /**
   * Runs {@code action} once each later server of the session is certain to have {@code token} and
   * all that this server has delivered, and at once if the session is not persistent. It costs a
   * round trip to a witness and no write. Actions run in order, and never after a refused write.
   */
  void runWhenConfirmed(Frontier token, Runnable action) {
    ownershipQueue.addAction(token, action);
  }

  /** The same for a message to the client. See {@link SessionLease#confirmDeliveries}. */
  void runWhenDeliveriesConfirmed(Runnable action) {
    deliveryQueue.addAction(Frontier.EMPTY, action);
  }

  /** Runs on the node's thread. See {@link SessionLease#confirmRoute}. */
  void confirmRoute(Consumer<Boolean> onResult) {
    Objects.requireNonNull(lease).confirmRoute(onResult);
  }

  /** Returns whether {@link #runWhenCurrent} can be skipped. */
  boolean isCurrent() {
    return Objects.requireNonNull(lease).isCurrent(loop.getMonotonicMicros());
  }

  /** See {@link SessionLease#confirmCurrent}. */
  void runWhenCurrent(Runnable action) {
    long nowMicros = loop.getMonotonicMicros();
    callLease(target -> target.confirmCurrent(nowMicros, () -> Tasks.post(executor, action)));
  }

  /** Returns whether an earlier confirmation is known to have covered a message. */
  boolean isConfirmed(long stream, long sequence) {
    return confirmedFrontier.get(stream) >= sequence;
  }

  /** Makes the last write, releases the lease and then runs {@code action}. */
  void finish(SessionStatus finalStatus, Runnable action) {
    status = finalStatus;
    onFinished =
        () -> {
          callLease(SessionLease::release);
          action.run();
        };
    if (writeRefused && isPersistent()) {
      write();
    } else {
      runWhenStored(onFinished);
    }
  }

  /** Passes the connection's will to {@code action} on the node's thread, unless it is taken. */
  void takeWill(Consumer<Wills.Will> action) {
    callLease(target -> Optional.ofNullable(target.takeWill()).ifPresent(action));
  }

  void close() {
    callLease(SessionLease::close);
  }

  private void write() {
    if (lastWriteStarted || (writeRefused && onFinished == null)) {
      return;
    }
    Runnable finisher = onFinished;
    lastWriteStarted = finisher != null;
    if (finisher != null && quotaExceeded) {
      finisher.run();
      return;
    }
    List<Runnable> actions = waitingActions;
    waitingActions = new ArrayList<>();
    writeRequested = false;
    SessionStatus writtenStatus = status;
    SessionContent content = listener.captureContent();
    callLease(
        target -> {
          boolean accepted =
              target.write(
                  writtenStatus,
                  content,
                  version ->
                      Tasks.post(
                          executor,
                          finisher != null ? finisher : () -> completeWrite(version, actions)));
          if (!accepted) {
            Tasks.post(executor, finisher != null ? finisher : this::handleQuotaExceeded);
          }
        });
  }

  private void completeWrite(long version, List<Runnable> actions) {
    if (writeRefused) {
      return;
    }
    storedVersion = version;
    writing = false;
    actions.forEach(Runnable::run);
    if (writeRequested) {
      startWriteIfIdle();
    }
  }

  /**
   * The refused content may have the only copy of new filters, so no last write follows. The next
   * connection resumes the stored state as after a crash.
   */
  private void handleQuotaExceeded() {
    quotaExceeded = true;
    handleRefusedWrite(createQuotaError());
  }

  private void handleRefusedWrite(MqttException cause) {
    writeRefused = true;
    waitingActions.clear();
    ownershipQueue.unconfirmedActions.clear();
    deliveryQueue.unconfirmedActions.clear();
    if (onFinished == null) {
      listener.onLeaseLost(cause);
    } else if (isPersistent()) {
      write();
    }
  }

  private void callLease(Consumer<SessionLease> call) {
    loop.execute(() -> call.accept(Objects.requireNonNull(lease)));
  }

  private static MqttException createQuotaError() {
    return new MqttException(
        Disconnect.QUOTA_EXCEEDED,
        "limit_exceeded: the user's persistent sessions fill its share of the session table");
  }

  private static MqttException createTakeoverError() {
    return new MqttException(
        Disconnect.SESSION_TAKEN_OVER, "another connection has this client identifier");
  }

  /** One confirmation is in flight, and the next covers all actions that were added meanwhile. */
  private final class ConfirmationQueue {
    private final boolean forDeliveries;
    private List<Runnable> unconfirmedActions = new ArrayList<>();
    private Frontier unconfirmedToken = Frontier.EMPTY;
    private boolean confirming;

    ConfirmationQueue(boolean forDeliveries) {
      this.forDeliveries = forDeliveries;
    }

    void addAction(Frontier token, Runnable action) {
      if (!isPersistent()) {
        action.run();
      } else if (!writeRefused) {
        unconfirmedActions.add(action);
        unconfirmedToken = unconfirmedToken.join(token);
        if (!confirming) {
          confirming = true;
          Tasks.post(executor, this::requestConfirmation);
        }
      }
    }

    private void requestConfirmation() {
      List<Runnable> actions = unconfirmedActions;
      unconfirmedActions = new ArrayList<>();
      Frontier token = unconfirmedToken;
      unconfirmedToken = Frontier.EMPTY;
      callLease(
          target -> {
            Frontier delivered = loop.getNode().getDelivered();
            Runnable onConfirmed =
                () -> Tasks.post(executor, () -> completeConfirmation(delivered, actions));
            if (forDeliveries) {
              target.confirmDeliveries(onConfirmed);
            } else {
              target.confirmOwnership(token, onConfirmed);
            }
          });
    }

    private void completeConfirmation(Frontier delivered, List<Runnable> actions) {
      if (writeRefused) {
        return;
      }
      confirmedFrontier = delivered;
      actions.forEach(Runnable::run);
      confirming = !unconfirmedActions.isEmpty();
      if (confirming) {
        requestConfirmation();
      }
    }
  }

  private final class EventForwarder implements SessionLease.Listener {
    @Override
    public void onGranted(SessionLease.@Nullable Restored session) {
      grantedFrontier = loop.getNode().captureFrontier();
      Tasks.post(executor, () -> listener.onGranted(session));
    }

    @Override
    public void onRefused(RefusalReason reason, String detail) {
      forwardLoss(MqttException.fromRefusal(reason, detail));
    }

    @Override
    public void onOwnerUnreachable(String owner) {
      forwardLoss(
          new MqttException(
              MqttConnectReturnCode.CONNECTION_REFUSED_SERVER_UNAVAILABLE_5,
              "session_unreachable: the session's last state may be at "
                  + owner
                  + ", which is cut off from this server; retry, or discard it with Clean Start"));
    }

    @Override
    public void onHistoryMissing(HolderQueries.Result others) {
      forwardLoss(
          MqttException.fromFailure(
              new SessionException(ErrorCode.UNAVAILABLE, others.describeRemedy())));
    }

    @Override
    public void onCursorOutdated() {
      Tasks.post(executor, listener::onCursorOutdated);
    }

    @Override
    public void onQuotaExceeded() {
      forwardLoss(createQuotaError());
    }

    @Override
    public void onRevoked() {
      forwardLoss(createTakeoverError());
    }

    @Override
    public void onSuperseded() {
      Tasks.post(executor, () -> handleRefusedWrite(createTakeoverError()));
    }

    @Override
    public void onWriteFailed(RefusalReason reason, String detail) {
      Tasks.post(executor, () -> handleRefusedWrite(MqttException.fromRefusal(reason, detail)));
    }

    private void forwardLoss(MqttException cause) {
      Tasks.post(executor, () -> listener.onLeaseLost(cause));
    }
  }
}

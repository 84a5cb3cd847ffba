package io.meridel.mqtt;

import io.meridel.protocol.Publisher;
import io.meridel.server.net.ThrottledLog;
import io.meridel.server.security.Authenticator;
import io.meridel.server.security.Permissions;
import io.meridel.server.session.PublishSession;
import io.meridel.server.session.Quota;
import io.meridel.server.session.SessionServices;
import io.meridel.services.session.Wills;
import io.meridel.wire.Frontier;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.message.MessageBlockBuilder;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the wills of ended connections, and those that an earlier start of this server has
 * left. It runs on the node's thread.
 */
final class WillPublisher {
  private static final long RETRY_DELAY_MICROS = TimeUnit.SECONDS.toMicros(1);
  private static final long SHUTDOWN_TIMEOUT_MILLIS = 2_000;
  private static final int ENTRY_OVERHEAD_BYTES = 1 << 10;
  private static final Set<RefusalReason> FINAL_REFUSALS =
      EnumSet.of(
          RefusalReason.NOT_AUTHORIZED, RefusalReason.TOO_LARGE, RefusalReason.INVALID_MESSAGE);

  private final SessionServices services;
  private final Quota totalBytes;
  private final ThrottledLog log = new ThrottledLog("mqtt");

  /** The wills that had no delay, and have not ended. */
  private final Set<Wills.Will> dueWills = new HashSet<>();

  private Runnable onNoneDue = () -> {};

  WillPublisher(SessionServices services) {
    this.services = services;
    totalBytes = new Quota("bytes of delayed MQTT wills", services.getConfig().bufferBytes() / 2);
    services
        .getLoop()
        .execute(
            () ->
                services
                    .getLoop()
                    .getNode()
                    .getSessions()
                    .getWills()
                    .setOrphanListener(this::scheduleOrphan));
  }

  /**
   * Publishes {@code will} after {@code dependencies}, when its delay or {@code expirySeconds} has
   * passed, and at once if delayed wills have used up their memory.
   */
  void schedule(Wills.Will will, long expirySeconds, Frontier dependencies) {
    StoredWill content = StoredWill.CODEC.decode(will.getContent());
    long bytes = ENTRY_OVERHEAD_BYTES + 2L * will.getContent().length;
    totalBytes.charge(bytes);
    long delaySeconds =
        totalBytes.isExhausted() ? 0 : Math.min(content.delaySeconds(), expirySeconds);
    if (delaySeconds == 0) {
      dueWills.add(will);
    }
    will.setEndListener(
        () -> {
          totalBytes.release(bytes);
          dueWills.remove(will);
          notifyIfNoneDue();
        });
    will.schedule(
        TimeUnit.SECONDS.toMicros(delaySeconds),
        new Attempt(will, content, dependencies.join(content.after()))::publish);
  }

  /** Thread-safe. Waits for the wills that are due. The others remain for the next start. */
  void shutDown() {
    var _ =
        services
            .getLoop()
            .callAndAwait(
                (node, listener) -> {
                  onNoneDue =
                      () -> node.getSessions().getWills().runWhenWithdrawalsStored(listener);
                  notifyIfNoneDue();
                })
            .completeOnTimeout(false, SHUTDOWN_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
            .join();
  }

  private void notifyIfNoneDue() {
    if (dueWills.isEmpty()) {
      onNoneDue.run();
    }
  }

  /** No connection has told when it ended, so the whole delay applies. */
  private void scheduleOrphan(Wills.Will will) {
    schedule(will, StoredWill.CODEC.decode(will.getContent()).expirySeconds(), Frontier.EMPTY);
  }

  private final class Attempt implements PublishSession.Listener {
    private final Wills.Will will;
    private final StoredWill content;
    private final Frontier token;
    private @Nullable PublishSession session;

    Attempt(Wills.Will will, StoredWill content, Frontier token) {
      this.will = will;
      this.content = content;
      this.token = token;
    }

    void publish() {
      Authenticator users = services.getAuthenticator();
      Permissions permissions = users.findPermissions(content.user(), content.passwordSha256());
      if (permissions != null) {
        MessageBlockBuilder block = new MessageBlockBuilder();
        block.add(content.subject(), content.encodedHeaders(), ByteBuffer.wrap(content.payload()));
        session =
            new PublishSession(
                services, services.getLoop(), content.producer(), content.user(), this);
        session.publish(permissions, 1, 1, token, block.build());
      } else if (users.findUnavailableReason() != null) {
        will.schedule(RETRY_DELAY_MICROS, this::publish);
      } else {
        will.complete();
      }
    }

    @Override
    public boolean isExemptFromDrain() {
      return true;
    }

    @Override
    public void onStored(Publisher.Stored stored) {
      Objects.requireNonNull(session).close();
      will.complete();
    }

    @Override
    public void onRefused(long firstSequence, RefusalReason reason, String detail) {
      Objects.requireNonNull(session).close();
      if (FINAL_REFUSALS.contains(reason)) {
        log.logWarning("dropping a will: " + reason.getCode() + ": " + detail);
        will.complete();
      } else {
        will.setRefusal(reason.getCode() + ": " + detail);
        will.schedule(RETRY_DELAY_MICROS, this::publish);
      }
    }
  }
}

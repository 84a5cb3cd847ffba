package io.meridel.audit.recorder;

import io.meridel.audit.record.MessageKey;
import io.meridel.audit.record.PublisherKind;
import io.meridel.client.MeridelException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;

/**
 * A named producer that abandons its connection every few seconds, directly after a burst, and
 * resends all unconfirmed messages at a random server of the cluster.
 */
abstract class OutboxPublisher extends Publisher {
  private static final int MAX_OUTBOX_SIZE = 2000;

  private final NativeSubscriber tokenSource;
  private final Deque<Outgoing> outbox = new ArrayDeque<>();
  private final Set<MessageKey> unconfirmed = ConcurrentHashMap.newKeySet();
  private int oldestSerial = 1;
  private int reconnectTime;

  OutboxPublisher(Recording recording, PublisherKind kind, NativeSubscriber tokenSource) {
    super(recording, kind);
    this.tokenSource = tokenSource;
  }

  abstract void openConnection(int server, int firstSequence)
      throws InterruptedException, ExecutionException;

  abstract boolean isConnected();

  /** Sends {@code outgoing} with its serial as the producer's sequence number. */
  abstract void sendMessage(Outgoing outgoing);

  /** Returns whether this is the first confirmation of {@code key}. */
  final boolean confirmMessage(MessageKey key) {
    return unconfirmed.remove(key);
  }

  @Override
  final void maintainConnection() throws InterruptedException {
    while (!outbox.isEmpty() && !unconfirmed.contains(outbox.getFirst().key())) {
      outbox.removeFirst();
      oldestSerial++;
    }
    if (isConnected() && recording.getTime() < reconnectTime) {
      return;
    }
    closeConnection();
    try {
      openConnection(random.nextInt(recording.cluster.getServerCount()), oldestSerial);
      reconnectTime = recording.drawReconnectTime(random);
      outbox.forEach(this::sendMessage);
    } catch (MeridelException | ExecutionException error) {
      recording.delayRetry(kind + " publisher", error);
    }
  }

  @Override
  final void sendBurst() {
    if (!isConnected() || outbox.size() >= MAX_OUTBOX_SIZE) {
      return;
    }
    for (Outgoing outgoing : createBurst(0, null, tokenSource.getLastReceived())) {
      outbox.add(outgoing);
      unconfirmed.add(outgoing.key());
      sendMessage(outgoing);
    }
  }
}

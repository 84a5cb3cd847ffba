package io.meridel.client;

import io.meridel.client.protocol.OutboxContext;
import io.meridel.client.protocol.OutboxEntry;
import io.meridel.client.protocol.OutboxStore;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.Header;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.Subjects;
import java.io.Closeable;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Durable storage for messages that have no outcome yet. A client that has it from {@link
 * ClientOptions#setOutbox} sends them in order, and they are delivered once however often the app
 * crashes. Only a restored or cloned outbox can repeat a message.
 *
 * <p>It is thread-safe, and serves one client at a time. Close it after that client.
 */
public abstract sealed class Outbox implements Closeable permits FileOutbox, JdbcOutbox {
  /** Each message gets this header with a unique value, by which an app recognizes a repetition. */
  public static final String ENTRY_ID_HEADER = "meridel-entry-id";

  private static final int RANDOM_ID_BYTES = 12;
  private static final int COUNTER_DIGITS = 12;

  private final AtomicReference<@Nullable OutboxPipeline> pipeline = new AtomicReference<>();
  private final AtomicLong entryCounter = new AtomicLong();
  private final byte[] entryIdTemplate;

  Outbox() {
    byte[] prefix = new byte[RANDOM_ID_BYTES];
    new SecureRandom().nextBytes(prefix);
    String id = HexFormat.of().formatHex(prefix) + "0".repeat(COUNTER_DIGITS);
    entryIdTemplate = Header.encodeAll(List.of(new Header(ENTRY_ID_HEADER, id)));
  }

  /**
   * Stores a message, and returns once it is durable. It needs neither a client nor a server. The
   * message follows its {@code after} token and what this outbox's clients have received.
   *
   * @throws IllegalArgumentException if the message is invalid, too large or of another cluster
   * @throws IOException if the outbox is full or has failed
   */
  public abstract void enqueue(OutgoingMessage message) throws IOException;

  /** Returns the number of messages that have no outcome. */
  public final long getPendingCount() throws IOException {
    OutboxStore.Snapshot snapshot = getStore().readSnapshot();
    return snapshot.lastPosition() - snapshot.state().progress().position();
  }

  abstract OutboxStore getStore();

  /** Returns the longest interval at which a relay must look for other processes' changes. */
  abstract long getMaxPollMillis();

  final void attachPipeline(OutboxPipeline attached) {
    if (!pipeline.compareAndSet(null, attached)) {
      throw new IllegalStateException(this + " is in use by another client; close that first");
    }
  }

  final void detachPipeline(OutboxPipeline attached) {
    pipeline.compareAndSet(attached, null);
  }

  final void notifyPipeline() {
    OutboxPipeline attached = pipeline.get();
    if (attached != null) {
      attached.onEnqueued();
    }
  }

  /** Returns the headers of {@code message} with a new entry id, which replaces a forwarded one. */
  final byte[] encodeHeaders(OutgoingMessage message) {
    List<Header> headers = message.headers();
    byte[] own =
        Header.encodeAll(
            headers.isEmpty()
                ? headers
                : headers.stream().filter(each -> !each.name().equals(ENTRY_ID_HEADER)).toList());
    byte[] encoded = Arrays.copyOf(own, own.length + entryIdTemplate.length);
    System.arraycopy(entryIdTemplate, 0, encoded, own.length, entryIdTemplate.length);
    int index = encoded.length;
    for (long counter = entryCounter.incrementAndGet(); counter > 0; counter >>>= 4) {
      encoded[--index] = (byte) Character.forDigit((int) (counter & 15), 16);
    }
    return encoded;
  }

  /** An entry, and the cluster of its token, which is 0 for an empty one. */
  record CheckedEntry(OutboxEntry entry, long clusterId) {
    /** Returns the update that records the cluster in a store that has none. */
    UnaryOperator<OutboxContext> createClusterUpdate() {
      return stored ->
          stored.clusterId() == Ids.NONE
              ? new OutboxContext(clusterId, stored.limits(), stored.frontier())
              : stored;
    }
  }

  /**
   * Validates {@code message}, and fixes its token from the {@code stored} context and the
   * client's.
   */
  final CheckedEntry createEntry(OutgoingMessage message, OutboxContext stored) {
    OutboxPipeline attached = pipeline.get();
    OutboxContext known = attached == null ? stored : attached.getContext();
    long clusterId = stored.clusterId() == Ids.NONE ? known.clusterId() : stored.clusterId();
    Token after = message.after();
    if (after != null && clusterId == Ids.NONE) {
      clusterId = after.clusterId();
    }
    Frontier token =
        stored
            .frontier()
            .join(known.frontier())
            .join(after == null ? Frontier.EMPTY : after.requireCluster(clusterId));
    RunSender.checkTokenSize(token);
    byte[] subject = Subjects.encode(message.subject());
    byte[] headers = encodeHeaders(message);
    known.limits().checkLengths(subject.length, headers.length, message.payload().remaining());
    MessageBlockBuilder block = new MessageBlockBuilder();
    block.add(subject, headers, message.payload());
    return new CheckedEntry(
        new OutboxEntry(1, message.isRetained(), token, block.build()), clusterId);
  }
}

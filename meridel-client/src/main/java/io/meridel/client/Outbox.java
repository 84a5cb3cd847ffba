package io.meridel.client;

import io.meridel.client.protocol.OutboxContext;
import io.meridel.client.protocol.OutboxEntry;
import io.meridel.client.protocol.OutboxEntryIds;
import io.meridel.client.protocol.OutboxStore;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.EntryId;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.Subjects;
import java.io.Closeable;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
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
  /**
   * The header by which an app recognizes a repetition. Every message that a copy of the outbox
   * could repeat has it, with a unique value.
   */
  public static final String ENTRY_ID_HEADER = EntryId.HEADER_NAME;

  private final AtomicReference<@Nullable OutboxPipeline> pipeline = new AtomicReference<>();
  private final OutboxEntryIds entryIds = new OutboxEntryIds(new SecureRandom());

  Outbox() {}

  /**
   * Stores a message, and returns once it is durable. It needs neither a client nor a server. The
   * message follows its {@code after} token and what this outbox's clients have received.
   *
   * @throws IllegalArgumentException if the message is invalid, too large or of another cluster
   * @throws IOException if the outbox is full or has failed
   */
  public abstract void enqueue(OutgoingMessage message) throws IOException;

  /** Returns the number of committed messages that have no outcome. */
  public final long getPendingCount() throws IOException {
    OutboxStore.Snapshot snapshot = readAppSnapshot();
    return snapshot.lastPosition() - snapshot.state().progress().position();
  }

  abstract OutboxStore getStore();

  /** Reads the store for an app's thread, which may be in a transaction that has enqueued. */
  OutboxStore.Snapshot readAppSnapshot() throws IOException {
    return getStore().readSnapshot();
  }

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

  /**
   * Runs {@code write}, which adds an entry of the app. The relay can find the entry before the
   * write returns, so it learns first which server's deliveries the entry must follow.
   */
  final <E extends Exception> void runEnqueue(EntryWrite<E> write) throws E {
    notifyPipeline(OutboxPipeline::onEnqueuing);
    write.run();
    notifyPipeline(OutboxPipeline::onEnqueued);
  }

  private void notifyPipeline(Consumer<OutboxPipeline> notification) {
    OutboxPipeline attached = pipeline.get();
    if (attached != null) {
      notification.accept(attached);
    }
  }

  interface EntryWrite<E extends Exception> {
    void run() throws E;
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
   * client's. The caller excludes other calls until it has appended the entry, so that entry ids
   * ascend with positions.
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
    byte[] headers = OutboxEntryIds.encodeOtherHeaders(message.headers());
    known
        .limits()
        .checkLengths(
            subject.length,
            headers.length + OutboxEntryIds.HEADER_BYTES,
            message.payload().remaining());
    MessageBlockBuilder block = new MessageBlockBuilder();
    block.add(subject, headers, message.payload());
    return new CheckedEntry(
        entryIds.addHeaders(new OutboxEntry(1, message.isRetained(), token, block.build())),
        clusterId);
  }
}

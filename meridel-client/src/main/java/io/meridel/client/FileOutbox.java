package io.meridel.client;

import io.meridel.client.protocol.OutboxContext;
import io.meridel.client.protocol.OutboxStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * An outbox in one file, for one process at a time. It keeps {@code FILE.lock} beside the file, and
 * {@code FILE.tmp} while it creates the file or drops the messages that have outcomes.
 */
public final class FileOutbox extends Outbox {
  public static final long DEFAULT_MAX_BYTES = 1L << 30;

  private final FileOutboxStore store;

  private FileOutbox(FileOutboxStore store) {
    this.store = store;
  }

  /**
   * Opens or creates an outbox for up to 1 GiB of messages.
   *
   * @throws IOException if the file is in use, empty, damaged or not an outbox. It is then
   *     unchanged.
   */
  public static FileOutbox open(Path file) throws IOException {
    return open(file, DEFAULT_MAX_BYTES);
  }

  /** Does the same for up to {@code maxBytes} of messages without an outcome. */
  public static FileOutbox open(Path file, long maxBytes) throws IOException {
    if (maxBytes < 1) {
      throw new IllegalArgumentException("maxBytes " + maxBytes + " must be positive");
    }
    return new FileOutbox(FileOutboxStore.open(file, maxBytes));
  }

  @Override
  public void enqueue(OutgoingMessage message) throws IOException {
    runEnqueue(() -> appendMessage(message));
  }

  private synchronized void appendMessage(OutgoingMessage message) throws IOException {
    OutboxContext context = store.readSnapshot().context();
    CheckedEntry checked = createEntry(message, context);
    if (checked.clusterId() != context.clusterId()) {
      store.updateContext(checked.createClusterUpdate());
    }
    store.appendEntries(List.of(checked.entry()));
  }

  @Override
  public void close() throws IOException {
    store.close();
  }

  @Override
  OutboxStore getStore() {
    return store;
  }

  @Override
  long getMaxPollMillis() {
    return Integer.MAX_VALUE;
  }

  @Override
  public String toString() {
    return store.toString();
  }
}

package io.meridel.client;

import io.meridel.client.protocol.OutboxContext;
import io.meridel.client.protocol.OutboxStore;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import javax.sql.DataSource;

/**
 * An outbox in three tables of the app's PostgreSQL or SQLite database, so that a message is
 * published if and only if its transaction commits. Several processes may share it; one of their
 * clients sends at a time. It keeps one connection of the data source, and {@link #getPendingCount}
 * borrows another.
 */
public final class JdbcOutbox extends Outbox {
  private static final long MAX_POLL_MILLIS = 200;

  private final JdbcOutboxStore store;

  private JdbcOutbox(JdbcOutboxStore store) {
    this.store = store;
  }

  /** Opens the outbox {@code meridel_outbox}, and creates its tables if none exists. */
  public static JdbcOutbox open(DataSource dataSource) throws SQLException {
    return open(dataSource, "meridel_outbox");
  }

  /**
   * Opens the outbox in the tables {@code NAME_entries}, {@code NAME_counter} and {@code
   * NAME_state}.
   */
  public static JdbcOutbox open(DataSource dataSource, String name) throws SQLException {
    if (!name.matches("([a-z_][a-z0-9_]*\\.)?[a-z_][a-z0-9_]{0,49}")) {
      throw new IllegalArgumentException(
          "name '" + name + "' must be [SCHEMA.]NAME, of at most 50 characters of a-z, 0-9 and _");
    }
    return new JdbcOutbox(JdbcOutboxStore.open(dataSource, name));
  }

  /**
   * Stores a message in the current transaction of {@code connection}. It needs neither a client
   * nor a server. Messages are delivered in the order of their commits, because other transactions
   * that enqueue wait until this one ends.
   *
   * @throws IllegalArgumentException if the message is invalid, too large or of another cluster.
   *     The transaction then remains usable.
   */
  public void enqueue(Connection connection, OutgoingMessage message) throws SQLException {
    if (connection.getAutoCommit()) {
      runEnqueue(
          () -> store.runCall(own -> insertMessage(own, message), /* transactional= */ true));
    } else {
      runEnqueue(() -> insertMessage(connection, message));
    }
  }

  @Override
  public void enqueue(OutgoingMessage message) throws IOException {
    runEnqueue(() -> store.runTransaction(connection -> insertMessage(connection, message)));
  }

  private long insertMessage(Connection connection, OutgoingMessage message) throws SQLException {
    JdbcOutboxStore.LockedCounter counter = store.lockCounter(connection);
    long lastPosition = counter.lastPosition();
    OutboxContext context = counter.context();
    CheckedEntry checked = createEntry(message, context);
    if (checked.clusterId() != context.clusterId()) {
      store.updateContext(connection, checked.createClusterUpdate());
    }
    store.insertRows(connection, List.of(new OutboxStore.Row(lastPosition + 1, checked.entry())));
    return lastPosition + 1;
  }

  @Override
  public void close() throws IOException {
    store.close();
  }

  @Override
  OutboxStore getStore() {
    return store;
  }

  /** The store's connection may be waiting for the counter that the caller's transaction locks. */
  @Override
  OutboxStore.Snapshot readAppSnapshot() throws IOException {
    try (JdbcOutboxStore reader = store.createReader()) {
      return reader.readSnapshot();
    }
  }

  @Override
  long getMaxPollMillis() {
    return MAX_POLL_MILLIS;
  }

  @Override
  public String toString() {
    return store.toString();
  }
}

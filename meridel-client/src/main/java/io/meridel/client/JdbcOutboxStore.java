package io.meridel.client;

import io.meridel.client.protocol.OutboxContext;
import io.meridel.client.protocol.OutboxEntry;
import io.meridel.client.protocol.OutboxRecord;
import io.meridel.client.protocol.OutboxState;
import io.meridel.client.protocol.OutboxStore;
import io.meridel.wire.MalformedDataException;
import java.io.Closeable;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * The store of a {@link JdbcOutbox}.
 *
 * <p>An append locks the counter's row until its commit. So positions are in commit order, and a
 * rollback leaves no gap. The relay's state and the context have rows of their own, and so wait for
 * no app's transaction. Each transaction starts with its write, since SQLite cannot upgrade a read.
 */
final class JdbcOutboxStore implements OutboxStore, Closeable {
  private static final int MAX_READ_ROWS = 4096;

  private final DataSource dataSource;
  private final String name;
  private @Nullable Connection ownConnection;
  private boolean closed;

  /** Statements on one connection. */
  interface SqlCall<R> {
    R apply(Connection connection) throws SQLException;
  }

  private JdbcOutboxStore(DataSource dataSource, String name) {
    this.dataSource = dataSource;
    this.name = name;
  }

  static JdbcOutboxStore open(DataSource dataSource, String name) throws SQLException {
    JdbcOutboxStore store = new JdbcOutboxStore(dataSource, name);
    try {
      store.runCall(store::selectSnapshot, false);
    } catch (SQLException readError) {
      try {
        store.runCall(store::createTables, true);
      } catch (SQLException creationError) {
        // Another process may have created them meanwhile.
        try {
          store.runCall(store::selectSnapshot, false);
        } catch (SQLException e) {
          throw new SQLException(
              "cannot read %s (%s) or create it (%s)"
                  .formatted(store, e.getMessage(), creationError.getMessage()),
              e.getSQLState(),
              e);
        }
      }
    }
    return store;
  }

  /** Returns a store on the same tables with a connection of its own. The caller closes it. */
  JdbcOutboxStore createReader() {
    return new JdbcOutboxStore(dataSource, name);
  }

  private int createTables(Connection connection) throws SQLException {
    executeUpdate(
        connection,
        "CREATE TABLE $_entries (last_position BIGINT PRIMARY KEY, body BYTEA NOT NULL)");
    executeUpdate(
        connection, "CREATE TABLE $_counter (id INT PRIMARY KEY, last_position BIGINT NOT NULL)");
    executeUpdate(
        connection,
        "CREATE TABLE $_state (id VARCHAR(16) PRIMARY KEY, version BIGINT NOT NULL, body BYTEA NOT NULL)");
    executeUpdate(connection, "INSERT INTO $_counter VALUES (1, 0)");
    return executeUpdate(
        connection,
        "INSERT INTO $_state VALUES ('relay', 0, ?), ('context', 0, ?)",
        new OutboxRecord.State(0, OutboxState.EMPTY).encode(),
        new OutboxRecord.Context(OutboxContext.EMPTY).encode());
  }

  @Override
  public Snapshot readSnapshot() throws IOException {
    return runChecked(this::selectSnapshot, false);
  }

  private Snapshot selectSnapshot(Connection connection) throws SQLException {
    try (PreparedStatement statement =
            prepareStatement(
                connection,
                "SELECT r.version, r.body, n.last_position, c.body FROM $_state r, $_counter n,"
                    + " $_state c WHERE r.id = 'relay' AND c.id = 'context'");
        ResultSet result = queryOneRow(statement)) {
      return new Snapshot(
          result.getLong(1),
          decodeRecord(result.getBytes(2), OutboxRecord.State.class, "the relay's row").state(),
          result.getLong(3),
          decodeContext(result.getBytes(4)));
    }
  }

  @Override
  public long appendEntries(List<OutboxEntry> entries) throws IOException {
    return runWrite(
        connection -> {
          long lastPosition = lockCounter(connection).lastPosition();
          insertRows(connection, Row.createRows(lastPosition, entries));
          return lastPosition + 1;
        });
  }

  /** Throws {@link RejectedException} for an error before the commit. */
  private <R> R runWrite(SqlCall<R> call) throws IOException {
    AtomicBoolean committing = new AtomicBoolean();
    try {
      return runTransaction(
          connection -> {
            R result = call.apply(connection);
            committing.set(true);
            return result;
          });
    } catch (IOException e) {
      throw committing.get() ? e : new RejectedException(String.valueOf(e.getMessage()), false);
    }
  }

  /**
   * The last position, which no other transaction can change until this one ends, and the context.
   */
  record LockedCounter(long lastPosition, OutboxContext context) {}

  LockedCounter lockCounter(Connection connection) throws SQLException {
    try (PreparedStatement statement =
            prepareStatement(
                connection,
                "UPDATE $_counter SET last_position = last_position WHERE id = 1"
                    + " RETURNING last_position, (SELECT body FROM $_state WHERE id = 'context')");
        ResultSet result = queryOneRow(statement)) {
      return new LockedCounter(result.getLong(1), decodeContext(result.getBytes(2)));
    }
  }

  private long readCounter(Connection connection) throws SQLException {
    try (PreparedStatement statement =
            prepareStatement(connection, "SELECT last_position FROM $_counter");
        ResultSet result = queryOneRow(statement)) {
      return result.getLong(1);
    }
  }

  /** The counter is written last, so that an app that commits after an error leaves no gap. */
  void insertRows(Connection connection, List<Row> rows) throws SQLException {
    for (Row row : rows) {
      byte[] body = new OutboxRecord.Entry(row.position(), row.entry()).encode();
      executeUpdate(connection, "INSERT INTO $_entries VALUES (?, ?)", row.getLastPosition(), body);
    }
    long lastPosition = rows.get(rows.size() - 1).getLastPosition();
    executeUpdate(connection, "UPDATE $_counter SET last_position = ? WHERE id = 1", lastPosition);
  }

  @Override
  public boolean writeState(
      long expectedVersion, long version, OutboxState state, List<Row> newRows) throws IOException {
    return runWrite(
        connection -> {
          String lockState =
              "UPDATE $_state SET version = version WHERE id = 'relay' AND version = ?";
          // An app's transaction may hold the counter for long, so the state is locked second.
          long lockedPosition = newRows.isEmpty() ? 0 : lockCounter(connection).lastPosition();
          if (executeUpdate(connection, lockState, expectedVersion) == 0
              || !OutboxStore.canApply(
                  newRows.isEmpty() ? readCounter(connection) : lockedPosition, state, newRows)) {
            return false;
          }
          executeUpdate(
              connection,
              "UPDATE $_state SET version = ?, body = ? WHERE id = 'relay'",
              version,
              new OutboxRecord.State(version, state).encode());
          executeUpdate(
              connection,
              "DELETE FROM $_entries WHERE last_position <= ?",
              state.progress().position());
          if (!newRows.isEmpty()) {
            insertRows(connection, newRows);
          }
          return true;
        });
  }

  @Override
  public List<Row> readRows(long firstPosition, long lastPosition, int maxBytes)
      throws IOException {
    return runChecked(
        connection ->
            selectRows(
                connection,
                firstPosition,
                findReadLimit(connection, firstPosition, lastPosition, maxBytes)),
        false);
  }

  /** A driver may hold a whole result in memory, so the sizes are read first. */
  private long findReadLimit(
      Connection connection, long firstPosition, long lastPosition, int maxBytes)
      throws SQLException {
    try (PreparedStatement statement =
            prepareStatement(
                connection,
                "SELECT last_position, length(body) FROM $_entries WHERE last_position BETWEEN ?"
                    + " AND ? ORDER BY last_position LIMIT "
                    + MAX_READ_ROWS,
                firstPosition,
                lastPosition);
        ResultSet result = statement.executeQuery()) {
      long limit = 0;
      for (long bytes = 0; bytes < maxBytes && result.next(); bytes += result.getLong(2)) {
        limit = result.getLong(1);
      }
      return limit;
    }
  }

  private List<Row> selectRows(Connection connection, long firstPosition, long lastPosition)
      throws SQLException {
    List<Row> rows = new ArrayList<>();
    try (PreparedStatement statement =
            prepareStatement(
                connection,
                "SELECT last_position, body FROM $_entries WHERE last_position BETWEEN ? AND ?"
                    + " ORDER BY last_position",
                firstPosition,
                lastPosition);
        ResultSet result = statement.executeQuery()) {
      while (result.next()) {
        String description = "the entry with last_position " + result.getLong(1);
        byte[] body = result.getBytes(2);
        try {
          OutboxRecord.Entry record = decodeRecord(body, OutboxRecord.Entry.class, description);
          rows.add(new Row(record.position(), record.entry()));
        } catch (SQLException e) {
          if (rows.isEmpty()) {
            throw e;
          }
          break;
        }
      }
    }
    return rows;
  }

  @Override
  public OutboxContext updateContext(UnaryOperator<OutboxContext> update) throws IOException {
    return runTransaction(connection -> updateContext(connection, update));
  }

  OutboxContext updateContext(Connection connection, UnaryOperator<OutboxContext> update)
      throws SQLException {
    executeUpdate(connection, "UPDATE $_state SET version = version WHERE id = 'context'");
    OutboxContext context = update.apply(readContext(connection));
    executeUpdate(
        connection,
        "UPDATE $_state SET body = ? WHERE id = 'context'",
        (Object) new OutboxRecord.Context(context).encode());
    return context;
  }

  private OutboxContext readContext(Connection connection) throws SQLException {
    try (PreparedStatement statement =
            prepareStatement(connection, "SELECT body FROM $_state WHERE id = 'context'");
        ResultSet result = queryOneRow(statement)) {
      return decodeContext(result.getBytes(1));
    }
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    try {
      closeConnection();
    } catch (SQLException e) {
      throw new IOException("cannot close " + this + ": " + e.getMessage(), e);
    }
  }

  @Override
  public String toString() {
    return "outbox " + name;
  }

  <R> R runTransaction(SqlCall<R> call) throws IOException {
    return runChecked(call, true);
  }

  private <R> R runChecked(SqlCall<R> call, boolean transactional) throws IOException {
    try {
      return runCall(call, transactional);
    } catch (SQLException e) {
      throw new IOException("cannot use " + this + ": " + e.getMessage(), e);
    }
  }

  /** After an error, the next call takes a new connection. */
  synchronized <R> R runCall(SqlCall<R> call, boolean transactional) throws SQLException {
    if (closed) {
      throw new SQLException("it is closed");
    }
    try {
      if (ownConnection == null) {
        ownConnection = dataSource.getConnection();
        ownConnection.setAutoCommit(true);
      }
      if (!transactional) {
        return call.apply(ownConnection);
      }
      ownConnection.setAutoCommit(false);
      R result = call.apply(ownConnection);
      // This commits. After commit(), SQLite's driver would start and lock the next transaction.
      ownConnection.setAutoCommit(true);
      return result;
    } catch (SQLException | RuntimeException e) {
      try {
        closeConnection();
      } catch (SQLException closeError) {
        e.addSuppressed(closeError);
      }
      throw e;
    }
  }

  private void closeConnection() throws SQLException {
    Connection connection = ownConnection;
    ownConnection = null;
    if (connection != null) {
      try (connection) {
        if (!connection.getAutoCommit()) {
          connection.rollback();
        }
      }
    }
  }

  private OutboxContext decodeContext(byte[] body) throws SQLException {
    return decodeRecord(body, OutboxRecord.Context.class, "the context's row").context();
  }

  private <R> R decodeRecord(byte[] body, Class<R> type, String description) throws SQLException {
    try {
      return type.cast(OutboxRecord.decode(body));
    } catch (MalformedDataException | ClassCastException e) {
      throw new SQLException(description + " of " + this + " is damaged: " + e.getMessage(), e);
    }
  }

  private ResultSet queryOneRow(PreparedStatement statement) throws SQLException {
    ResultSet result = statement.executeQuery();
    if (!result.next()) {
      throw new SQLException(
          "%s is damaged: a row of %s_counter or %s_state is missing".formatted(this, name, name));
    }
    return result;
  }

  private int executeUpdate(Connection connection, String sql, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = prepareStatement(connection, sql, parameters)) {
      return statement.executeUpdate();
    }
  }

  /** Each {@code $} in {@code sql} stands for the outbox's name. */
  private PreparedStatement prepareStatement(
      Connection connection, String sql, Object... parameters) throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql.replace("$", name));
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
    return statement;
  }
}

package io.meridel.examples;

import io.meridel.client.Assignment;
import io.meridel.client.ConsumerListener;
import io.meridel.client.ConsumerOptions;
import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.client.Message;
import io.meridel.client.SubscriptionOptions;
import io.meridel.wire.client.Token;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Counts the messages on {@code track/TRACK/#} in SQLite or PostgreSQL, each exactly once, however
 * many instances run. Both sides of a split can own a partition, so a transaction counts a message
 * only if it also replaces the cursor that this instance has read.
 */
public final class TrackUsage implements ConsumerListener {
  private static final int PARTITION_COUNT = 16;
  private static final int KEY_LEVEL = 2;

  private final Connection database;
  private final Map<Integer, String> cursorsByPartition = new HashMap<>();
  private final CompletableFuture<MeridelException> failure = new CompletableFuture<>();

  private TrackUsage(Connection database) {
    this.database = database;
  }

  public static void main(String[] arguments) throws SQLException {
    if (arguments.length != 2) {
      System.err.println("usage: TrackUsage HOST:PORT[,HOST:PORT...] JDBC_URL");
      System.exit(2);
    }
    try (Connection database = DriverManager.getConnection(arguments[1]);
        MeridelClient client = MeridelClient.connect(arguments[0])) {
      TrackUsage app = new TrackUsage(database);
      app.update("CREATE TABLE IF NOT EXISTS usage (track TEXT PRIMARY KEY, messages BIGINT)");
      app.update("CREATE TABLE IF NOT EXISTS cursors (part INT PRIMARY KEY, token TEXT)");
      database.setAutoCommit(false);
      SubscriptionOptions subscription =
          new SubscriptionOptions().setDurableName("track-usage").addFilter("track/+/#");
      client.joinConsumerGroup(new ConsumerOptions(subscription, PARTITION_COUNT, KEY_LEVEL), app);
      throw app.failure.join();
    }
  }

  @Override
  public void onAssigned(Assignment assignment) {
    runTransaction(() -> resumeAfterStoredCursor(assignment));
  }

  @Override
  public void onMessage(Message message, Assignment assignment) {
    runTransaction(() -> countMessage(message, assignment));
  }

  @Override
  public void onError(MeridelException error) {
    failure.complete(error);
  }

  private void countMessage(Message message, Assignment assignment) throws SQLException {
    int partition = assignment.getPartition();
    String cursor = message.getCursor().toString();
    String expected = cursorsByPartition.getOrDefault(partition, "");
    if (update(
            "UPDATE cursors SET token = ? WHERE part = ? AND token = ?",
            cursor,
            partition,
            expected)
        == 0) {
      // Another owner has committed. The message comes again unless that one has counted it.
      resumeAfterStoredCursor(assignment);
      return;
    }
    update(
        "INSERT INTO usage VALUES (?, 1) ON CONFLICT (track) DO UPDATE SET messages = usage.messages + 1",
        message.getSubject().split("/", -1)[KEY_LEVEL - 1]);
    cursorsByPartition.put(partition, cursor);
  }

  private void resumeAfterStoredCursor(Assignment assignment) throws SQLException {
    int partition = assignment.getPartition();
    update("INSERT INTO cursors VALUES (?, '') ON CONFLICT DO NOTHING", partition);
    try (PreparedStatement query = prepare("SELECT token FROM cursors WHERE part = ?", partition);
        ResultSet row = query.executeQuery()) {
      row.next();
      String cursor = row.getString(1);
      cursorsByPartition.put(partition, cursor);
      if (!cursor.isEmpty()) {
        assignment.resumeAfter(Token.parse(cursor));
      }
    }
  }

  /** A failure ends the membership and the process, and another instance gets the message. */
  private void runTransaction(Transaction transaction) {
    try {
      transaction.run();
      database.commit();
    } catch (SQLException e) {
      throw new IllegalStateException("the transaction failed", e);
    }
  }

  private int update(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = prepare(sql, parameters)) {
      return statement.executeUpdate();
    }
  }

  private PreparedStatement prepare(String sql, Object... parameters) throws SQLException {
    PreparedStatement statement = database.prepareStatement(sql);
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
    return statement;
  }

  private interface Transaction {
    void run() throws SQLException;
  }
}

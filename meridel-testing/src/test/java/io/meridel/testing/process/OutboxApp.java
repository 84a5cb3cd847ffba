package io.meridel.testing.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.meridel.client.ClientOptions;
import io.meridel.client.FileOutbox;
import io.meridel.client.JdbcOutbox;
import io.meridel.client.MeridelClient;
import io.meridel.client.Outbox;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.wire.message.Header;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import javax.sql.DataSource;
import org.postgresql.ds.PGSimpleDataSource;
import org.sqlite.SQLiteDataSource;

/**
 * An app that is meant to be killed. Each of its workers numbers its messages from 1: a hold, its
 * release, and so on. It prints {@code WORKER NUMBER} once the outbox has a message.
 */
final class OutboxApp {
  private static final long PAUSE_NANOS = Duration.ofMillis(10).toNanos();
  private static final ThreadLocal<Connection> CONNECTION = new ThreadLocal<>();

  private OutboxApp() {}

  /** Takes the servers, the outbox's file or JDBC URL, and a name that no other process has. */
  public static void main(String[] arguments) throws IOException, SQLException {
    Outbox outbox = openOutbox(arguments[1]);
    String name = arguments[2];
    MeridelClient client =
        MeridelClient.connect(
            new ClientOptions(arguments[0])
                .setConnectTimeout(Duration.ofMillis(500))
                .setOutbox(outbox));
    if (outbox instanceof JdbcOutbox jdbcOutbox) {
      startWorker(
          name + "a", (worker, number) -> commitMessage(jdbcOutbox, arguments[1], worker, number));
      startWorker(
          name + "b", (worker, number) -> commitMessage(jdbcOutbox, arguments[1], worker, number));
      return;
    }
    startWorker(
        name + "a",
        (worker, number) -> {
          outbox.enqueue(createMessage(worker, number));
          System.out.println(worker + " " + number);
        });
    startWorker(
        name + "b",
        (worker, number) ->
            client.publish(
                createMessage(worker, number),
                outcome -> {
                  if (!(outcome instanceof PublishOutcome.Refused)) {
                    System.out.println(worker + " " + number);
                  }
                }));
  }

  static Outbox openOutbox(String location) throws IOException, SQLException {
    return location.startsWith("jdbc:")
        ? JdbcOutbox.open(createDataSource(location))
        : FileOutbox.open(Path.of(location));
  }

  static DataSource createDataSource(String url) {
    if (url.startsWith("jdbc:sqlite:")) {
      SQLiteDataSource source = new SQLiteDataSource();
      // This data source's own default overrides the URL's.
      source.setTransactionMode(
          url.contains("transaction_mode=IMMEDIATE") ? "IMMEDIATE" : "DEFERRED");
      source.setUrl(url);
      return source;
    }
    PGSimpleDataSource source = new PGSimpleDataSource();
    source.setUrl(url);
    return source;
  }

  private interface Step {
    void sendMessage(String worker, int number) throws IOException, SQLException;
  }

  private static void startWorker(String worker, Step step) {
    Thread.ofPlatform()
        .start(
            () -> {
              for (int number = 1; ; LockSupport.parkNanos(PAUSE_NANOS)) {
                try {
                  step.sendMessage(worker, number);
                  number++;
                } catch (IOException | SQLException e) {
                  System.err.println(worker + ": " + e);
                }
              }
            });
  }

  /** The app's own table then has exactly the messages that must be delivered. */
  private static void commitMessage(JdbcOutbox outbox, String url, String worker, int number)
      throws SQLException {
    if (CONNECTION.get() == null) {
      CONNECTION.set(createDataSource(url).getConnection());
      CONNECTION.get().setAutoCommit(false);
    }
    Connection connection = CONNECTION.get();
    try (PreparedStatement insert = connection.prepareStatement("INSERT INTO sent VALUES (?, ?)")) {
      while (ThreadLocalRandom.current().nextInt(5) == 0) {
        outbox.enqueue(connection, createMessage(worker, -number));
        connection.rollback();
      }
      insert.setString(1, worker);
      insert.setInt(2, number);
      insert.executeUpdate();
      outbox.enqueue(connection, createMessage(worker, number));
      connection.commit();
    } catch (SQLException e) {
      connection.rollback();
      throw e;
    }
  }

  private static OutgoingMessage createMessage(String worker, int number) {
    return OutgoingMessage.of(
            "holds/" + worker + "/" + (number + 1) / 2,
            (number % 2 == 0 ? "" : "held").getBytes(UTF_8))
        .withHeaders(List.of(new Header("number", worker + " " + number)))
        .withRetain();
  }
}

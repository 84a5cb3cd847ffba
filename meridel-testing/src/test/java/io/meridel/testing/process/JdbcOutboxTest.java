package io.meridel.testing.process;

import static io.meridel.testing.process.OutboxFaultTest.queryRows;
import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.client.JdbcOutbox;
import io.meridel.client.MeridelClient;
import io.meridel.client.OutboxListener;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The outbox in an app's database, on SQLite and on PostgreSQL. */
class JdbcOutboxTest {
  @RegisterExtension final ProcessCluster harness = new ProcessCluster();
  @TempDir Path directory;
  private final List<String> errors = new CopyOnWriteArrayList<>();

  @Test
  void messagesFollowTheirTransactionsThroughDatabaseFaults() throws Exception {
    harness.start(1, 2);
    String sqlite = "jdbc:sqlite:" + directory.resolve("app.db") + "?transaction_mode=IMMEDIATE";
    try (PostgresServer postgres = new PostgresServer()) {
      for (String url : List.of(sqlite, postgres.getUrl())) {
        String prefix = "in_" + url.split(":", 3)[1];
        checkTransactions(url, prefix + "_transactions");
        checkTakeover(url, prefix + "_takeover");
        checkDamage(url, prefix + "_damage");
      }
      checkCountInTransaction(postgres.getUrl(), "counted");
      checkLostConnection(postgres.getUrl(), "lost");
    }
    checkLockedDatabase(sqlite, "locked");
  }

  private void checkTransactions(String url, String name) throws Exception {
    List<String> payloads = harness.collectPayloads("site1-2", name);
    try (JdbcOutbox outbox = openOutbox(url, name)) {
      try (Connection connection = OutboxApp.createDataSource(url).getConnection()) {
        outbox.enqueue(connection, createMessage(name, "auto-commit, with no client"));
      }
      try (MeridelClient client = connectClient(outbox)) {
        FutureTask<Object> waiter =
            new FutureTask<>(
                () -> {
                  outbox.enqueue(createMessage(name, "after the commit"));
                  return name;
                });
        try (Connection connection = OutboxApp.createDataSource(url).getConnection()) {
          connection.setAutoCommit(false);
          outbox.enqueue(connection, createMessage(name, "rolled back"));
          connection.rollback();
          outbox.enqueue(connection, createMessage(name, "hold"));
          Thread.ofPlatform().start(waiter);
          assertThatThrownBy(() -> outbox.enqueue(connection, createMessage("a/#", "invalid")))
              .isInstanceOf(IllegalArgumentException.class);
          outbox.enqueue(connection, createMessage(name, "release"));
          connection.commit();
        }
        assertThat(waiter).succeedsWithin(TIMEOUT);
        assertThat(client.publish(createMessage(name, "published")).join())
            .isInstanceOf(PublishOutcome.Stored.class);
        assertThat(client.awaitOutcomes(TIMEOUT)).isTrue();
      }
    }
    assertPayloads(
        payloads,
        "auto-commit, with no client",
        "hold",
        "release",
        "after the commit",
        "published");
    assertThat(queryRows(url, "SELECT count(*) FROM " + name + "_entries")).containsExactly("0");
  }

  private void checkTakeover(String url, String name) throws Exception {
    List<String> payloads = harness.collectPayloads("site1-2", name);
    try (JdbcOutbox first = openOutbox(url, name);
        JdbcOutbox second = openOutbox(url, name);
        MeridelClient standby = connectClient(first)) {
      try (MeridelClient relay = connectClient(second)) {
        assertThat(relay.publish(createMessage(name, "hold")).join())
            .isInstanceOf(PublishOutcome.Stored.class);
        first.enqueue(createMessage(name, "from the standby"));
        assertThat(standby.awaitOutcomes(TIMEOUT)).isTrue();
      }
      second.enqueue(createMessage(name, "release"));
      assertPayloads(payloads, "hold", "from the standby", "release");
    }
  }

  private void checkDamage(String url, String name) throws Exception {
    List<String> payloads = harness.collectPayloads("site1-2", name);
    String entries = name + "_entries";
    try (JdbcOutbox outbox = openOutbox(url, name)) {
      for (String payload : List.of("first", "hold", "release")) {
        outbox.enqueue(createMessage(name, payload));
      }
      queryRows(url, "CREATE TABLE " + name + "_backup AS SELECT * FROM " + entries);
      queryRows(url, "UPDATE " + entries + " SET body = substr(body, 2) WHERE last_position = 2");
      try (MeridelClient client = connectClient(outbox)) {
        waitForError("the entry with last_position 2 of outbox " + name + " is damaged");
        queryRows(url, "DELETE FROM " + entries + " WHERE last_position = 2");
        waitForError("message 2 is missing");
        assertPayloads(payloads, "first");
        queryRows(
            url,
            "INSERT INTO "
                + entries
                + " SELECT * FROM "
                + name
                + "_backup WHERE last_position = 2");
        assertThat(client.awaitOutcomes(TIMEOUT)).isTrue();
      }
    }
    assertPayloads(payloads, "first", "hold", "release");
    queryRows(url, "DROP TABLE " + name + "_state");
    assertThatThrownBy(() -> openOutbox(url, name)).hasMessageContaining("cannot read outbox");
  }

  private static void checkCountInTransaction(String url, String name) throws Exception {
    try (JdbcOutbox outbox = openOutbox(url, name);
        Connection connection = OutboxApp.createDataSource(url).getConnection()) {
      outbox.enqueue(createMessage(name, "committed"));
      connection.setAutoCommit(false);
      outbox.enqueue(connection, createMessage(name, "locks the counter"));
      FutureTask<Object> waiter =
          new FutureTask<>(
              () -> {
                outbox.enqueue(createMessage(name, "waits for the counter"));
                return name;
              });
      Thread.ofPlatform().start(waiter);
      waitUntil(
          "an enqueue waits for the counter",
          () -> !queryRows(url, "SELECT pid FROM pg_locks WHERE NOT granted").isEmpty());
      FutureTask<Long> pendingCount = new FutureTask<>(outbox::getPendingCount);
      Thread.ofPlatform().start(pendingCount);
      assertThat(pendingCount).succeedsWithin(TIMEOUT).isEqualTo(1L);
      connection.commit();
      assertThat(waiter).succeedsWithin(TIMEOUT);
      assertThat(outbox.getPendingCount()).isEqualTo(3);
    }
  }

  private void checkLostConnection(String url, String name) throws Exception {
    List<String> payloads = harness.collectPayloads("site1-2", name);
    try (JdbcOutbox outbox = openOutbox(url, name);
        MeridelClient _ = connectClient(outbox)) {
      outbox.enqueue(createMessage(name, "hold"));
      queryRows(
          url,
          "SELECT pg_terminate_backend(pid) FROM pg_stat_activity"
              + " WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()");
      waitForError("cannot use outbox " + name);
      outbox.enqueue(createMessage(name, "release"));
      assertPayloads(payloads, "hold", "release");
    }
  }

  private void checkLockedDatabase(String url, String name) throws Exception {
    List<String> payloads = harness.collectPayloads("site1-2", name);
    try (JdbcOutbox outbox = openOutbox(url, name);
        MeridelClient client = connectClient(outbox)) {
      try (Connection locking = OutboxApp.createDataSource(url).getConnection()) {
        locking.setAutoCommit(false);
        assertThat(client.publish(createMessage(name, "refused")).join().toString())
            .contains("Refused", "outbox_error", "locked");
      }
      waitUntil(
          "a message is stored",
          () -> {
            client.resumePublishing();
            return client.publish(createMessage(name, "stored")).join()
                instanceof PublishOutcome.Stored;
          });
      assertPayloads(payloads, "stored");
    }
  }

  private void waitForError(String text) {
    waitUntil(
        "an error says: " + text, () -> errors.stream().anyMatch(each -> each.contains(text)));
    errors.clear();
  }

  private static void assertPayloads(List<String> payloads, String... expected) {
    waitUntil("the messages are delivered", () -> payloads.size() >= expected.length);
    assertThat(payloads).containsExactly(expected);
  }

  private static JdbcOutbox openOutbox(String url, String name) throws SQLException {
    return JdbcOutbox.open(OutboxApp.createDataSource(url), name);
  }

  private MeridelClient connectClient(JdbcOutbox outbox) {
    OutboxListener listener =
        new OutboxListener() {
          @Override
          public void onError(IOException error) {
            errors.add(error.getMessage());
          }
        };
    return MeridelClient.connect(
        harness.createClientOptions("site1-1").setOutbox(outbox).setOutboxListener(listener));
  }

  private static OutgoingMessage createMessage(String subject, String payload) {
    return OutgoingMessage.of(subject, payload.getBytes(UTF_8));
  }
}

package io.meridel.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.client.ClientOptions;
import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.client.Message;
import io.meridel.client.PublishOutcome;
import io.meridel.client.SubscriptionListener;
import io.meridel.client.SubscriptionOptions;
import io.meridel.wire.client.Token;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * An app that moves between sites with its token and its cursor. It publishes consecutive numbers,
 * each as a new producer, so only the token orders them.
 */
final class MigratingClient {
  static final String SUBJECT = "migrating/number";

  private final SequenceChecker checker = new SequenceChecker();
  private MeridelClient client;
  private Token token;
  private int storedCount;
  private int heldCount;

  /** Closes the previous connection, resumes at {@code options} and publishes one number. */
  void migrateTo(ClientOptions options) {
    close();
    client = MeridelClient.connect(options);
    checker.subscribe(client, new SubscriptionOptions());
    if (token != null) {
      client.includeToken(token);
    }
    byte[] payload = ByteBuffer.allocate(Integer.BYTES).putInt(storedCount).array();
    // An isolated server with no second server refuses, and the next migration repeats the number.
    if (client.publish(SUBJECT, payload).join() instanceof PublishOutcome.Stored stored) {
      token = stored.getToken();
      storedCount++;
      heldCount += stored.isHeld() ? 1 : 0;
    }
  }

  int getStoredCount() {
    return storedCount;
  }

  int getHeldCount() {
    return heldCount;
  }

  SequenceChecker getChecker() {
    return checker;
  }

  void close() {
    if (client != null) {
      client.close();
    }
  }

  /** Checks that successive subscriptions together deliver each number once and in order. */
  static final class SequenceChecker {
    private final List<String> violations = new ArrayList<>();
    private Token cursor;
    private int nextNumber;
    private int subscriptionCount;

    /** Subscribes after the last cursor. The previous subscription's events are then ignored. */
    void subscribe(MeridelClient client, SubscriptionOptions options) {
      Listener listener;
      synchronized (this) {
        listener = new Listener(++subscriptionCount);
        if (cursor != null) {
          options.startAfter(cursor);
        }
      }
      client.subscribe(options.addFilter(SUBJECT), listener);
    }

    void checkDelivered(String name, int expectedCount) {
      ProcessCluster.waitUntil(
          name + " has " + expectedCount + " numbers", () -> hasEnded(expectedCount));
      synchronized (this) {
        assertThat(violations).as("violations of %s", name).isEmpty();
      }
    }

    private synchronized boolean hasEnded(int expectedCount) {
      return nextNumber == expectedCount || !violations.isEmpty();
    }

    private synchronized void handleEvent(int subscriptionIndex, Runnable handler) {
      if (subscriptionIndex == subscriptionCount) {
        handler.run();
      }
    }

    private void recordMessage(Message message) {
      int number = ByteBuffer.wrap(message.getPayload()).getInt();
      if (number != nextNumber) {
        violations.add("expected number " + nextNumber + ", but got " + number);
      }
      nextNumber = number + 1;
      cursor = message.getCursor();
    }

    private final class Listener implements SubscriptionListener {
      private final int index;

      Listener(int index) {
        this.index = index;
      }

      @Override
      public void onMessage(Message message) {
        handleEvent(index, () -> recordMessage(message));
      }

      @Override
      public void onError(MeridelException error) {
        handleEvent(index, () -> violations.add("the subscription ended: " + error.getMessage()));
      }
    }
  }
}

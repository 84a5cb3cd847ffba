package io.meridel.loadgen.load;

import io.meridel.wire.message.MessageId;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The client side of a system under test. Servers are named by their index in {@link
 * LoadPlan#servers}. Implementations are thread-safe.
 */
public interface Driver {
  /** Opens the connection of the publisher with {@code clientIndex} at a server. */
  Publisher openPublisher(int serverIndex, int clientIndex, OutcomeListener listener);

  /**
   * Subscribes to all messages at one server. A message published after the return is received.
   *
   * @param cursor a value of {@link Delivery#getCursor} to resume after
   * @param receivers called once for each thread that delivers
   */
  Resource subscribe(int serverIndex, @Nullable String cursor, Supplier<Receiver> receivers);

  /** Returns the server's cumulative counters, or null while they are unavailable. */
  @Nullable ServerCounters readCounters(int serverIndex);

  /** Something to close at the end of a run. */
  interface Resource extends AutoCloseable {
    @Override
    void close();
  }

  /** One ordered sequence of messages. One thread makes all calls. */
  interface Publisher extends Resource {
    /**
     * Copies and queues the first {@code length} bytes of {@code payload}. It may block for flow
     * control. Outcomes name messages by {@code counter}, which rises by 1 from 1.
     *
     * @param token a value of {@link Delivery#getToken} that precedes this and later messages
     */
    void publish(String subject, byte[] payload, int length, long counter, @Nullable Object token)
        throws InterruptedException;

    /** Called before the thread sleeps, for a driver that has no sender thread. */
    default void flush() throws InterruptedException {}

    /** Returns the first counter that was refused since the last {@link #resume}, or 0. */
    default long getRefusedCounter() throws InterruptedException {
      return 0;
    }

    /** Accepts messages again after a refusal. */
    default void resume() {}

    /** Subscribes to one subject on this publisher's connection. */
    default void subscribe(String subject, Receiver receiver) {
      throw new UnsupportedOperationException("this system has no filtered subscriptions");
    }
  }

  /** Receives acknowledgements, which are cumulative, on any thread. */
  interface OutcomeListener {
    /** {@code storedOn} is null if the system does not name the servers. */
    void onStored(long counter, @Nullable List<String> storedOn, boolean isHeld);
  }

  /** Receives messages on one thread at a time. The arguments are valid during the call only. */
  interface Receiver {
    void onMessage(ByteBuffer payload, Delivery delivery);
  }

  /** The attributes of a received message, which are read for a small sample of messages. */
  interface Delivery {
    /** For a system without causal order or cursors: its releases react to no hold. */
    Delivery UNORDERED = new Delivery() {};

    default String getSubject() {
      return "";
    }

    /** Returns the wall-clock time at which the system accepted the message, or 0. */
    default long getAcceptedAtMillis() {
      return 0;
    }

    default @Nullable MessageId getMessageId() {
      return null;
    }

    default @Nullable Object getToken() {
      return null;
    }

    default @Nullable String getCursor() {
      return null;
    }
  }
}

package io.meridel.audit.record;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One line of a record. A {@code time} is in milliseconds since the start of the run, and a {@code
 * server} is an index into {@link Started#servers}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Event {

  /** The first {@code count} deliveries of {@code subscription}. */
  record Context(String subscription, int count) {}

  enum Result {
    STORED,
    REFUSED,
    UNKNOWN
  }

  /**
   * The first event of a server's record.
   *
   * @param startSeconds a Unix time
   * @param promptAcknowledgements whether the durable subscriber also acknowledges while it is
   *     connected
   */
  record Started(
      long startSeconds,
      int durationMillis,
      long seed,
      boolean promptAcknowledgements,
      List<ServerName> servers,
      int server)
      implements Event {}

  /**
   * A burst of {@code count} messages that was scheduled for {@code time}. It follows the
   * publisher's earlier messages of the same {@code session}, {@code context} and {@code after}.
   */
  record Sent(
      int time,
      MessageKey first,
      int count,
      int channel,
      int session,
      @Nullable Context context,
      @Nullable MessageKey after)
      implements Event {}

  /** The final outcome of {@code count} messages. MQTT does not report {@code storedOn}. */
  record Outcome(
      int time, MessageKey first, int count, Result result, String reason, List<String> storedOn)
      implements Event {
    /** The reason of a message that the recorder could not pass to a client. */
    public static final String NOT_CONNECTED = "not_connected";
  }

  /** A subscription begins. If {@code complete}, it must get every matching message of the run. */
  record Opened(String subscription, int server, SubscriberKind kind, boolean complete)
      implements Event {}

  /**
   * Consecutive deliveries, of which the last was at {@code time}.
   *
   * @param runs triples of a publisher, the serials skipped since the subscription's previous
   *     message of that publisher, and a message count
   */
  record Delivered(int time, String subscription, String viewId, List<Integer> runs)
      implements Event {}

  /** An MQTT subscription got its SUBACK, so it must get all that is sent after {@code time}. */
  record Subscribed(int time, String subscription) implements Event {}

  /** A sampled delivery. A resend makes a second copy, which has a different token. */
  record SampledCopy(MessageKey message, int tokenHash, String viewId, boolean recovered)
      implements Event {}

  record ViewChanged(
      int time,
      String subscription,
      boolean transitional,
      String id,
      List<String> members,
      boolean partial)
      implements Event {}

  /** A subscription ended before the run did, and cannot be resumed. */
  record Closed(int time, String subscription, String reason) implements Event {
    public static final String CURSOR_TRIMMED = "cursor_trimmed";
    public static final String SESSION_LOST = "session_lost";
    public static final String CONNACK_MISSING = "connack_missing";
  }

  /** An HTTP status, with the members of the recorders' group that a client there knew. */
  record Status(
      int requestTime,
      int time,
      int server,
      long deliveredCount,
      long stableCount,
      long heldCount,
      long usedBytes,
      long budgetBytes,
      long pinnedBytes,
      List<String> pinnedBy,
      boolean trimmed,
      boolean leader,
      List<String> viewMembers,
      List<String> groupMembers)
      implements Event {}

  /** {@code awaitStable} completed for the token of {@code message}. */
  record Stable(int time, MessageKey message) implements Event {}

  /**
   * The {@code order} of the token of {@code message} relative to another token: one that was
   * passed to its publish call if {@code dependent}, else one that was delivered earlier.
   */
  record Compared(MessageKey message, boolean dependent, String order) implements Event {}

  /** The answer to an attachment to the durable subscription {@code name} with other filters. */
  record FilterChanged(int time, String name, boolean accepted) implements Event {}

  /**
   * The {@code serials} that a durable subscription got after its only server was retired. It had
   * acknowledged the first {@code acknowledgedCount} of {@code storedCount} messages.
   */
  record Reattached(
      String name, int acknowledgedCount, int storedCount, List<Integer> serials, String error)
      implements Event {}

  /**
   * One connection of a subscriber whose filter matches nothing.
   *
   * @param cursorTime the start of the connection that reported the cursor from which it resumed
   */
  record QuietPeriod(int server, int cursorTime, int start, int end, boolean advanced, String error)
      implements Event {}

  /**
   * What a durable subscription to the end markers got after it was detached for the whole load.
   */
  record IdleResumed(int server, String name, int endMarkerCount, String error) implements Event {}

  enum ConnectResult {
    SESSION_PRESENT,
    SESSION_ABSENT,
    FAILED
  }

  /** A CONNECT for the persistent session of {@code client}. */
  record MqttConnect(
      int requestTime, int time, String client, String connection, int server, ConnectResult result)
      implements Event {}

  /** Either side has closed {@code connection}. */
  record MqttClosed(int time, String connection) implements Event {}

  record WillDelivered(int time, String connection) implements Event {}

  /** The flood publisher of one server offered its load from {@code start} to {@code end}. */
  record Overloaded(int start, int end) implements Event {}

  /**
   * A retained message, with its outcome at {@code end}. Keys of retained messages have their own
   * range of publishers.
   *
   * @param server the accepting server, or -1 if the writer fails over
   * @param seen each writer's last message that this one's client had received
   */
  record Retained(
      int start,
      int end,
      MessageKey key,
      int server,
      int subject,
      boolean deletion,
      Result result,
      List<MessageKey> seen)
      implements Event {}

  /**
   * The retained {@code values} that were requested at {@code time}, and the {@code live} messages
   * that followed them.
   *
   * @param converged whether the request followed the convergence of all servers
   * @param error empty if a state arrived
   */
  record StateRead(
      int time,
      int server,
      boolean converged,
      List<MessageKey> values,
      List<MessageKey> live,
      String error)
      implements Event {}

  /** Content that no publisher sent, or a notice of lost messages. */
  record Anomaly(int time, String subscription, String detail) implements Event {}

  /** The last event of a server's record. */
  record Finished(int server) implements Event {}
}

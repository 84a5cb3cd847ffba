package io.meridel.client;

import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.SubjectFilter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a subscription. By default it gets every message of the cluster and no views, and
 * fails with {@code CURSOR_TRIMMED} if the server has trimmed any.
 */
public final class SubscriptionOptions {
  final List<String> filters = new ArrayList<>();
  ClientFrame.StartPosition start = ClientFrame.StartPosition.BEGINNING;
  @Nullable Token cursor;
  boolean fromState;
  boolean withViews;
  String durableName = "";
  int windowBytes = 32 << 20;
  boolean borrowMessages;
  @Nullable Duration cursorTimeout;

  /** Opens a subscription that ends with its connection, in place of the settings above. */
  @Nullable LongFunction<ClientFrame> scopedRequest;

  /** Adds an MQTT topic filter. A message that matches several filters arrives once. */
  public SubscriptionOptions addFilter(String filter) {
    filters.add(SubjectFilter.parse(filter).toString());
    return this;
  }

  /**
   * Starts at the oldest message in the log. If older ones were trimmed, {@link
   * SubscriptionListener#onGap} comes first.
   */
  public SubscriptionOptions startAtEarliest() {
    start = ClientFrame.StartPosition.EARLIEST;
    fromState = false;
    cursor = null;
    return this;
  }

  /** Starts after what the server has delivered. */
  public SubscriptionOptions startAtLatest() {
    start = ClientFrame.StartPosition.LATEST;
    fromState = false;
    cursor = null;
    return this;
  }

  /**
   * Starts with the retained state, in {@link SubscriptionListener#onState}, and continues with
   * every later message. It excludes a durable name.
   */
  public SubscriptionOptions startAtState() {
    start = ClientFrame.StartPosition.AFTER_CURSOR;
    fromState = true;
    cursor = null;
    return this;
  }

  /** Starts after a cursor from any server of the cluster. */
  public SubscriptionOptions startAfter(Token cursor) {
    start = ClientFrame.StartPosition.AFTER_CURSOR;
    fromState = false;
    this.cursor = cursor;
    return this;
  }

  /**
   * Ends the subscription with {@code UNAVAILABLE} once it has waited this long for a server to
   * deliver all of its cursor. By default it waits as long as some server may have those messages,
   * so that it outlasts a partition.
   */
  public SubscriptionOptions setCursorTimeout(Duration timeout) {
    if (timeout.isNegative() || timeout.isZero()) {
      throw new IllegalArgumentException("cursorTimeout " + timeout + " must be positive");
    }
    cursorTimeout = timeout;
    return this;
  }

  /** Requests transitional and regular views, in order with the messages. */
  public SubscriptionOptions setWithViews(boolean withViews) {
    this.withViews = withViews;
    return this;
  }

  /**
   * Attaches to a durable subscription, or creates it. Its filters are fixed. Servers keep the
   * matching messages until they are acknowledged, or it is deleted.
   */
  public SubscriptionOptions setDurableName(String name) {
    if (name.isEmpty()) {
      throw new IllegalArgumentException("durable name is empty");
    }
    durableName = name;
    return this;
  }

  /** Bounds the bytes that are received and not yet passed to the listener. Default 32 MiB. */
  public SubscriptionOptions setWindowBytes(int bytes) {
    if (bytes < 1) {
      throw new IllegalArgumentException("windowBytes " + bytes + " must be positive");
    }
    windowBytes = bytes;
    return this;
  }

  /**
   * Makes a message's subject, headers and payload readable only during its callback. This saves
   * their copy and allocation. It is off because a message that the app keeps then has no content;
   * turn it on above a few hundred thousand messages a second. See journal/client-data-path.md.
   */
  public SubscriptionOptions setBorrowMessages(boolean borrowMessages) {
    this.borrowMessages = borrowMessages;
    return this;
  }
}

package io.meridel.mqtt;

import io.meridel.mqtt.ExchangeWindow.Exchange;
import io.meridel.protocol.Subscription.Start;
import io.meridel.server.session.Delivery;
import io.meridel.wire.Frontier;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the messages of a resumed session's unfinished exchanges, and gives them their cursors. */
final class ExchangeRereader {
  private final long clusterId;
  private final OutboundFlow flow;

  /** The cursor for resent messages. The client has all matching messages that it covers. */
  private Frontier resendCursor = Frontier.EMPTY;

  /** Whether rereading has passed a message that the client may lack, which fixes that cursor. */
  private boolean resendOrderDiffers;

  ExchangeRereader(long clusterId, OutboundFlow flow) {
    this.clusterId = clusterId;
    this.flow = flow;
  }

  /** {@code cursor} precedes the first unfinished exchange. */
  void start(Frontier cursor) {
    resendCursor = cursor;
  }

  /** {@code position} follows all that the session had sent. */
  void addMessage(
      Delivery.Selection selection,
      Delivery.Message message,
      TopicSubscriptions.@Nullable Match match,
      Start position) {
    Exchange exchange = flow.findUnread(message.id());
    if (exchange == null) {
      boolean sent =
          position instanceof Start.After after
              && after.cursor().get(selection.range().stream()) >= message.streamSequence();
      resendOrderDiffers |= match != null && !sent;
      return;
    }
    TopicSubscriptions.Match original =
        new TopicSubscriptions.Match(
            exchange.qos,
            match != null && match.retainAsPublished(),
            match == null ? List.of() : match.identifiers());
    OutboundMessage resent = new OutboundMessage(clusterId, selection, message, original);
    resendOrderDiffers |= !flow.isFirstUnread(exchange);
    resendCursor = resendOrderDiffers ? resendCursor : resent.computeCursorAfter();
    resent.setCursor(resendCursor);
    flow.addReread(resent);
  }
}

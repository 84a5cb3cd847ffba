package io.meridel.mqtt;

import io.meridel.protocol.Subscription.Start;
import io.meridel.server.session.Delivery;
import io.meridel.server.session.SessionException;
import io.meridel.server.session.SessionServices;
import io.meridel.server.session.Tasks;
import io.netty.channel.EventLoop;
import java.util.function.Supplier;

/**
 * Loads the retained values of a connection's new filters, and sends them before later messages.
 */
final class RetainedSender {
  private static final int MAX_VALUES_PER_TASK = 256;

  final RetainedLoader loader;
  final RetainedReplays replays;
  private final LateValueGate lateValues;
  private final EventLoop executor;
  private final OutboundFlow flow;
  private final Runnable resume;

  /** {@code resume} makes the reader continue. */
  RetainedSender(
      MqttServer server,
      EventLoop executor,
      OutboundFlow flow,
      SessionReader.Listener listener,
      Runnable resume) {
    SessionServices services = server.services;
    this.executor = executor;
    this.flow = flow;
    this.resume = resume;
    this.loader =
        new RetainedLoader(services, task -> Tasks.post(executor, task), listener::onReadFailure);
    this.replays =
        new RetainedReplays(
            services.getConfig().clusterId(),
            server.retainedReferences,
            value -> listener.isOwnMessage(value.origin().stream(), value.id()));
    this.lateValues = new LateValueGate(services.getLoop(), executor, replays, resume);
  }

  /** Throws a {@link SessionException} if the values exceed the server's quota. */
  void addReplay(TopicSubscriptions filters, TopicSubscriptions previous, RetainedValues values) {
    replays.add(filters, previous, values);
    lateValues.reset();
  }

  /** Returns whether values must be sent before the next message of the log. */
  boolean isBlockingLog() {
    return loader.isLoading() || replays.hasEarly();
  }

  boolean tryPass(Delivery next) {
    return lateValues.tryPass(next);
  }

  /** Returns whether the client has all values that were requested. */
  boolean isComplete() {
    return !loader.isLoading() && replays.isExhausted() && !flow.hasUnfinishedStateMessage();
  }

  /** Sends the values that precede the reader's {@code position}, while the client takes them. */
  void sendEarlyValues(Supplier<Start> position) {
    for (int count = 0; !loader.isLoading() && replays.hasEarly() && flow.isReady(); count++) {
      if (count == MAX_VALUES_PER_TASK) {
        Tasks.post(executor, resume);
        return;
      }
      OutboundMessage value = replays.pollEarly(((Start.After) position.get()).cursor());
      if (value != null) {
        flow.add(value);
        flow.sendMessages();
      }
    }
  }

  void cancel() {
    loader.cancel();
    replays.clear();
  }
}

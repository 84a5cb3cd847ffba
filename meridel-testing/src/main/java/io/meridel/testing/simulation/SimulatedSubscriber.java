package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.Environment.require;

import io.meridel.checker.Promise;
import io.meridel.checker.Stamp;
import io.meridel.checker.SubscriberHistory;
import io.meridel.checker.Violation;
import io.meridel.protocol.Subscription;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.MessageIdResolver;
import io.meridel.wire.message.MessageReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An app that reads everything, uses a {@link Subscription} only through its contract, and resumes
 * by cursor after its server restarts or when it moves to another.
 */
public final class SimulatedSubscriber {
  private static final int MAX_REPLAYS = 3;
  private static final long RETRY_MICROS = 20 * EventQueue.MILLISECOND;

  private final Simulation simulation;
  private final Environment environment;
  private final boolean withViews;
  private SubscriberHistory history;
  private final Stamp stamp = new Stamp();
  private final List<Delivery> deliveries = new ArrayList<>();
  private final List<Subscription.ViewChange> views = new ArrayList<>();
  private SimulatedServer server;
  private Subscription.Start start;
  private @Nullable Session session;
  private @Nullable SubscriberFailover failover;
  private Consumer<Delivery> listener = delivery -> {};
  private long microsPerMessage;
  private long busyUntilMicros;
  private long readAheadMicros;
  private int trimCount;
  private boolean paused;

  /**
   * One message as it arrived.
   *
   * @param token the token of the copy that arrived
   * @param cursor the cursor after the message
   */
  public record Delivery(
      SentMessage message, long arrivalMicros, Frontier token, Frontier cursor) {}

  SimulatedSubscriber(
      Simulation simulation,
      String name,
      SimulatedServer server,
      Subscription.Start start,
      boolean withViews) {
    this.simulation = simulation;
    this.environment = simulation.getEnvironment();
    this.server = server;
    // Starting after the empty cursor makes it an event if the beginning is trimmed.
    this.start =
        start instanceof Subscription.Start.Earliest && simulation.getSettings().trimsHistory
            ? new Subscription.Start.After(Frontier.EMPTY)
            : start;
    this.withViews = withViews;
    this.history =
        start instanceof Subscription.Start.Earliest
            ? SubscriberHistory.createComplete(
                name, simulation.getSettings().maxClientCount, Environment.FAIL)
            : SubscriberHistory.createSparse(
                name, simulation.getSettings().maxClientCount, Environment.FAIL);
  }

  /** Resumes at {@code target} after the last message. The listener may call this in mid-batch. */
  public void moveTo(SimulatedServer target) {
    if (session != null) {
      session.close();
      session = null;
    }
    server = target;
    reconnect();
  }

  /** Lets it change between the servers of its site as the Java client does. */
  public void enableFailover() {
    failover = new SubscriberFailover(this, simulation.getSite(server.getSiteIndex() + 1));
    simulation.repeat(
        () -> SubscriberFailover.TICK_MILLIS * EventQueue.MILLISECOND, failover::tick);
  }

  public void setListener(Consumer<Delivery> listener) {
    this.listener = listener;
  }

  /** Limits the speed at which the app consumes, which it applies between batches. */
  public void setMessagesPerSecond(long rate) {
    microsPerMessage = EventQueue.SECOND / rate;
  }

  /** Stops reading, with the connection open, until the result is run. */
  public Runnable pause() {
    paused = true;
    return () -> paused = false;
  }

  /** Lets the app queue {@code micros} of its work, as a client's credit window does. */
  public void setReadAheadMicros(long micros) {
    readAheadMicros = micros;
  }

  public SubscriberHistory getHistory() {
    return history;
  }

  public List<Delivery> getDeliveries() {
    return deliveries;
  }

  public List<Subscription.ViewChange> getViews() {
    return views;
  }

  /** Returns how often the subscriber was told that messages after its cursor were trimmed. */
  public int getTrimCount() {
    return trimCount;
  }

  public SimulatedServer getServer() {
    return server;
  }

  /** Opens a session if there is none with a live process and the server is running. */
  void reconnect() {
    ServerProcess process = server.getProcess();
    if (process != null && (session == null || !session.process.isAlive())) {
      history.recordReconnect();
      trace(() -> "subscribes at " + server + " from " + start + (withViews ? " with views" : ""));
      Session opened = new Session(process);
      session = opened;
      process.execute(opened::open);
    }
  }

  boolean isAtHead() {
    return session != null && session.isAtHead();
  }

  Frontier getCursor() {
    return start instanceof Subscription.Start.After after ? after.cursor() : Frontier.EMPTY;
  }

  /** Continues as a new app, whose history has a gap at its start. */
  private void restartAtEarliest() {
    environment.counters().increment("subscribers trimmed");
    trimCount++;
    history =
        SubscriberHistory.createSparse(
            history.getName(), simulation.getSettings().maxClientCount, Environment.FAIL);
    // An app that keeps moving between servers with different floors would otherwise never finish.
    start =
        trimCount < MAX_REPLAYS
            ? new Subscription.Start.Earliest()
            : new Subscription.Start.Latest();
    moveTo(server);
  }

  private long getId() {
    return Ids.hashName(history.getName());
  }

  private void setCursor(Frontier cursor) {
    start = new Subscription.Start.After(cursor);
  }

  private void trace(Supplier<String> description) {
    environment.trace().record(Trace.Level.CLIENTS, history.getName(), description);
  }

  /** One subscription at one process. */
  private final class Session {
    private final ServerProcess process;
    private final Runnable hook = this::pollEvents;
    private @Nullable Subscription subscription;
    private Subscription.@Nullable ViewChange regularView;
    private Subscription.@Nullable ViewChange transitionalView;

    /**
     * Whether the session has shown a view from its start, so that it must show later ones whole.
     */
    private boolean seesWholeViews;

    private boolean attached;
    private boolean waiting;
    private boolean polling;
    private boolean closed;

    Session(ServerProcess process) {
      this.process = process;
    }

    void open() {
      if (!closed) {
        subscription =
            start instanceof Subscription.Start.After after && !withViews
                ? process.getNode().resumeSubscription(after, List.of("#"))
                : process.getNode().openSubscription(start, withViews);
        attached = process.getNode().attachSubscriber(getId(), subscription.getCursor());
        process.addDeliveryHook(hook);
        pollEvents();
      }
    }

    void close() {
      if (closed) {
        return;
      }
      closed = true;
      process.execute(
          () -> {
            if (subscription != null) {
              process.removeDeliveryHook(hook);
              subscription.close();
            }
            if (attached) {
              process.getNode().detachSubscriber(getId());
            }
          });
    }

    boolean isAtHead() {
      return process.isAlive() && !waiting && subscription != null && subscription.isAtHead();
    }

    private void pollEvents() {
      polling = true;
      while (subscription != null && !closed && !waiting) {
        long waitMicros =
            paused ? RETRY_MICROS : busyUntilMicros - readAheadMicros - environment.getNowMicros();
        if (waitMicros > 0) {
          resumeAfter(waitMicros, () -> waiting = false);
          break;
        }
        Subscription.Event event = subscription.poll();
        if (event == null) {
          if (environment.random().nextBoolean()) {
            setCursor(subscription.getCursor());
          }
          break;
        }
        switch (event) {
          case Subscription.Messages messages -> readMessages(messages);
          case Subscription.ViewChange view -> handleView(view);
          case Subscription.Lost lost -> setCursor(lost.cursor());
          case Subscription.Trimmed _ when simulation.getSettings().trimsHistory -> {
            close();
            if (failover == null || !failover.continueAfterTrim()) {
              restartAtEarliest();
            }
          }
          case Subscription.Trimmed trimmed ->
              throw new AssertionError(
                  history.getName() + " at " + server + " got " + trimmed + " for " + start);
        }
      }
      polling = false;
    }

    private void resumeAfter(long delayMicros, Runnable step) {
      waiting = true;
      environment.schedule(
          delayMicros,
          () ->
              process.execute(
                  () -> {
                    step.run();
                    pollEvents();
                  }));
    }

    private void readMessages(Subscription.Messages messages) {
      require(
          !withViews
              || (transitionalView == null
                  && (regularView == null
                      ? server.hasLostData()
                      : regularView.viewId() == messages.viewId())),
          () -> history.getName() + " got " + messages + " in " + regularView);
      waiting = true;
      Objects.requireNonNull(subscription)
          .readBatch(
              messages,
              batch -> {
                if (batch == null) {
                  environment.counters().increment("batch reads retried");
                  if (simulation.getSettings().trimsHistory) {
                    resumeAfter(
                        RETRY_MICROS,
                        () -> {
                          if (!closed) {
                            moveTo(server);
                          }
                        });
                    return;
                  }
                  resumeAfter(RETRY_MICROS, () -> readMessages(messages));
                  return;
                }
                consumeMessages(messages, batch);
                waiting = false;
                if (!polling) {
                  process.execute(hook);
                }
              });
    }

    private void consumeMessages(Subscription.Messages messages, Batch batch) {
      BatchHeader header = batch.header();
      MessageReader reader = MessageBlock.parseBody(batch.getBody()).createReader();
      MessageIdResolver ids = new MessageIdResolver(header.runs());
      long endSequence = messages.firstSequence() + messages.count();
      for (long sequence = messages.firstSequence();
          sequence < endSequence && !closed;
          sequence++) {
        reader.advanceTo(Math.toIntExact(sequence - header.firstSequence()));
        SentMessage message =
            identifyMessage(SentMessage.readContent(reader), ids.resolveId(reader.getIndex()));
        Frontier cursor = messages.cursorBefore().advance(messages.stream(), sequence);
        Delivery delivery =
            new Delivery(message, environment.getNowMicros(), header.getToken(sequence), cursor);
        trace(() -> "gets " + message + " at " + server + ", cursor " + cursor);
        history.recordDelivery(stamp, 0);
        setCursor(cursor);
        deliveries.add(delivery);
        if (failover != null) {
          failover.resetSearch();
        }
        busyUntilMicros = Math.max(busyUntilMicros, environment.getNowMicros()) + microsPerMessage;
        listener.accept(delivery);
        if (closed && sequence + 1 < endSequence) {
          environment.counters().increment("subscriber moves in mid-batch");
        }
      }
    }

    private SentMessage identifyMessage(ByteBuffer payload, MessageId id) {
      require(stamp.parse(payload, 0), () -> "the payload of " + id + " has no stamp");
      SentMessage message =
          simulation.getClients().get(stamp.getClient()).getMessage(stamp.getCounter());
      require(
          payload.equals(ByteBuffer.wrap(message.payload))
              && id.producer().getNumberingKey().equals(message.producer)
              && id.sequence() == message.producerSequence,
          () -> message + " arrived with the id " + id + " or with a changed payload");
      return message;
    }

    /** The P12 check skips partial views, so the server's claim that one is partial is checked. */
    private void checkViewChange(
        Subscription.ViewChange view, Subscription.@Nullable ViewChange transitional) {
      if (view.partial() && seesWholeViews) {
        Environment.FAIL.accept(
            new Violation(
                Promise.P12, history.getName() + " got a message beyond the cut before " + view));
      }
      seesWholeViews |=
          !view.partial() && (transitional != null || start instanceof Subscription.Start.Earliest);
      if (regularView != null && transitional != null) {
        simulation
            .getOracle()
            .checkTransition(process.getServer().getName(), regularView.viewId(), transitional);
      }
    }

    private void handleView(Subscription.ViewChange view) {
      trace(() -> "gets view " + Ids.format(view.viewId()) + " " + view);
      String serverName = process.getServer().getName();
      Subscription.ViewChange transitional = transitionalView;
      require(
          withViews && view.members().contains(serverName),
          () -> history.getName() + " at " + serverName + " got " + view);
      if (view.transitional()) {
        require(
            transitional == null
                && (regularView == null || regularView.members().containsAll(view.members())),
            () ->
                history.getName()
                    + " got "
                    + view
                    + " in "
                    + regularView
                    + " after "
                    + transitional);
        transitionalView = view;
      } else {
        require(
            transitional == null
                ? regularView == null
                : transitional.viewId() == view.viewId()
                    && view.members().containsAll(transitional.members()),
            () ->
                history.getName()
                    + " got "
                    + view
                    + " after the transitional view "
                    + transitional);
        simulation.getOracle().checkView(view.viewId(), view.members());
        checkViewChange(view, transitional);
        history.recordView(Ids.format(view.viewId()), view.partial());
        regularView = view;
        transitionalView = null;
      }
      setCursor(view.cursor());
      views.add(view);
    }
  }
}

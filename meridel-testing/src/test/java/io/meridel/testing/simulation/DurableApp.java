package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.Subscription;
import io.meridel.services.admin.AdminException;
import io.meridel.services.admin.DurableSubscriptions;
import io.meridel.wire.Frontier;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.MessageIdResolver;
import io.meridel.wire.message.MessageReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** An app with a durable subscription, which collects the messages on {@link #SUBJECT}. */
final class DurableApp {
  static final String SUBJECT = "track/release";

  final String name;
  final List<MessageId> received = new ArrayList<>();
  BiConsumer<MessageId, byte[]> payloadCheck = (_, _) -> {};
  boolean trimmed;

  /** If false, an attachment that is refused fails the test. */
  boolean allowsRefusal = true;

  /** What refused or ended the last attachment. */
  @Nullable AdminException error;

  boolean startedAfterGap;
  DurableSubscriptions.Caller caller = SimulatedDurable.CALLER;

  private final Simulation simulation;
  private final List<String> filters;
  private SimulatedServer server;
  private DurableSubscriptions.Resumption resumption;

  /** It ends the app's earlier attachments, which is no error. */
  private DurableSubscriptions.Attachment lastAttachment;

  DurableApp(Simulation simulation, SimulatedServer server, String name, String... filters) {
    this(simulation, server, name, List.of(filters));
    attach();
  }

  private DurableApp(
      Simulation simulation, SimulatedServer server, String name, List<String> filters) {
    this.simulation = simulation;
    this.server = server;
    this.name = name;
    this.filters = filters;
  }

  static DurableApp createDetached(
      Simulation simulation, SimulatedServer server, String name, String... filters) {
    return new DurableApp(simulation, server, name, List.of(filters));
  }

  static DurableSubscriptions getSubscriptions(SimulatedServer server) {
    return server.getNode().getAdministration().durableSubscriptions;
  }

  static List<MessageId> listIds(List<SentMessage> messages) {
    return messages.stream()
        .map(message -> new MessageId(message.producer, message.producerSequence))
        .toList();
  }

  DurableApp moveTo(SimulatedServer newServer) {
    server = newServer;
    return this;
  }

  /** Attaches as an app that has restarted. Returns the stored cursor, or null after an error. */
  @Nullable Frontier attach() {
    return attach(
        new DurableSubscriptions.Request(new Subscription.Start.Earliest(), filters, true));
  }

  /** Attaches as a client that has lost its connection. */
  @Nullable Frontier resume(Frontier cursor) {
    return resume(cursor, true);
  }

  @Nullable Frontier resume(Frontier cursor, boolean acknowledged) {
    var repeated =
        new DurableSubscriptions.Resumption(
            resumption.identity(),
            resumption.attachmentNumber(),
            resumption.skipped(),
            acknowledged);
    return attach(
        new DurableSubscriptions.Request(
            new Subscription.Start.After(cursor), filters, false, cursor, repeated, false));
  }

  @Nullable Frontier attach(DurableSubscriptions.Request request) {
    AtomicReference<Frontier> start = new AtomicReference<>();
    DurableSubscriptions.Attachment attachment =
        new DurableSubscriptions.Attachment() {
          @Override
          public void onAttached(Frontier cursor, boolean afterGap) {
            resumption = getSubscriptions(server).getResumption(name);
            startedAfterGap = afterGap;
            start.set(cursor);
          }

          @Override
          public void onEnded(AdminException cause) {
            if (equals(lastAttachment)) {
              error = cause;
            }
          }
        };
    lastAttachment = attachment;
    try {
      resumption = getSubscriptions(server).attach(name, caller, request, attachment);
      error = null;
    } catch (AdminException refusal) {
      error = refusal;
    }
    simulation.waitUntil(name + " is attached", SECOND, () -> start.get() != null || error != null);
    if (!allowsRefusal) {
      assertThat(error).as("the refusal of %s", name).isNull();
    }
    return start.get();
  }

  /** Attaches again, and reads at least {@code maxCount} messages or up to the head. */
  void readAndAcknowledge(int maxCount) {
    Frontier start = attach();
    if (start != null) {
      Frontier cursor = read(start, maxCount);
      if (error == null) {
        acknowledge(cursor);
      }
    }
  }

  Subscription openReader(Frontier start) {
    return getSubscriptions(server)
        .openReader(
            name,
            start,
            cursor ->
                server.getNode().openSubscription(new Subscription.Start.After(cursor), false));
  }

  /** Returns the cursor after what was read. */
  Frontier read(Frontier start, int maxCount) {
    Subscription subscription = openReader(start);
    readEvents(subscription, maxCount);
    Frontier cursor = subscription.getCursor();
    subscription.close();
    return cursor;
  }

  void readEvents(Subscription subscription, int maxCount) {
    long endCount = (long) received.size() + maxCount;
    long deadlineMicros = simulation.getEnvironment().getNowMicros() + 10 * SECOND;
    trimmed = false;
    while (received.size() < endCount && !trimmed && error == null && !subscription.isAtHead()) {
      assertThat(simulation.getEnvironment().getNowMicros()).isLessThan(deadlineMicros);
      switch (subscription.poll()) {
        case Subscription.Messages messages -> readMessages(subscription, messages);
        case Subscription.Trimmed _ -> trimmed = true;
        case null, default -> simulation.runFor(MILLISECOND);
      }
    }
  }

  void acknowledge(Frontier cursor) {
    AtomicBoolean confirmed = new AtomicBoolean();
    getSubscriptions(server)
        .acknowledge(
            name,
            caller,
            new DurableSubscriptions.Target(
                resumption.identity(),
                DurableSubscriptions.hashFilters(filters.stream().sorted().toList()),
                resumption.skipped()),
            cursor,
            () -> confirmed.set(true));
    simulation.waitUntil("the cursor is confirmed", SECOND, confirmed::get);
  }

  private void readMessages(Subscription subscription, Subscription.Messages messages) {
    AtomicBoolean done = new AtomicBoolean();
    subscription.readBatch(
        messages,
        batch -> {
          MessageReader reader = MessageBlock.parseBody(batch.getBody()).createReader();
          MessageIdResolver ids = new MessageIdResolver(batch.header().runs());
          for (int offset = 0; offset < messages.count(); offset++) {
            reader.advanceTo(
                (int) (messages.firstSequence() - batch.header().firstSequence()) + offset);
            if (reader.getSubject().equals(SUBJECT)) {
              MessageId id = ids.resolveId(reader.getIndex());
              payloadCheck.accept(id, reader.copyPayload());
              received.add(id);
            }
          }
          done.set(true);
        });
    simulation.waitUntil("the batch is read", SECOND, done::get);
  }
}

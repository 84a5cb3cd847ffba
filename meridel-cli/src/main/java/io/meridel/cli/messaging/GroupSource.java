package io.meridel.cli.messaging;

import io.meridel.client.Assignment;
import io.meridel.client.ConsumerListener;
import io.meridel.client.ConsumerMember;
import io.meridel.client.ConsumerOptions;
import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.client.Message;
import io.meridel.wire.client.LostRange;
import io.meridel.wire.client.Token;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A member of a consumer group. A cursor acknowledges only the partition of its message. */
final class GroupSource implements MessageSource, ConsumerListener {
  /** Beyond it the oldest cursors are forgotten, and only later ones acknowledge their messages. */
  private static final long MAX_PRINTED_BYTES = 64 << 20;

  private static final int MESSAGE_OVERHEAD_BYTES = 1 << 10;

  private final EventPrinter printer;
  private final Acknowledgement acknowledgement;

  /** The last printed message of each partition, until a flush. The printer's monitor guards it. */
  private final Map<Assignment, Message> unflushed = new HashMap<>();

  private final Map<Assignment, ArrayDeque<Message>> printedByAssignment = new HashMap<>();
  private final Map<Token, Assignment> assignmentsByCursor = new HashMap<>();
  private long printedBytes;
  private @Nullable ConsumerMember member;
  private volatile CompletableFuture<?> confirmation = CompletableFuture.completedFuture(null);
  private volatile @Nullable String waitReason;

  private GroupSource(EventPrinter printer, Acknowledgement acknowledgement) {
    this.printer = printer;
    this.acknowledgement = acknowledgement;
  }

  static GroupSource open(
      MeridelClient client,
      ConsumerOptions options,
      EventPrinter printer,
      Acknowledgement acknowledgement) {
    GroupSource source = new GroupSource(printer, acknowledgement);
    source.member = client.joinConsumerGroup(options.setManualAcknowledgement(true), source);
    return source;
  }

  @Override
  public void onMessage(Message message, Assignment assignment) {
    waitReason = null;
    // The main thread must not finish between the output and its acknowledgement.
    synchronized (printer) {
      if (acknowledgement == Acknowledgement.BY_CURSOR && !printer.isFinished()) {
        addPrinted(message, assignment);
      }
      if (!printer.printMessage(message, assignment)) {
        return;
      }
      if (acknowledgement == Acknowledgement.AFTER_COMMAND) {
        confirmation = assignment.acknowledge(message);
      } else if (acknowledgement == Acknowledgement.AFTER_FLUSH) {
        unflushed.put(assignment, message);
      }
    }
  }

  @Override
  public void onAssigned(Assignment assignment) {
    printer.printAssignment(true, assignment);
  }

  @Override
  public void onRevoked(Assignment assignment) {
    waitReason = null;
    printer.printAssignment(false, assignment);
    onDrained();
    if (assignment.isLost()) {
      removePrinted(assignment, null);
    }
  }

  @Override
  public void onDrained() {
    printer.onDrained();
    try {
      acknowledgeFlushed();
    } catch (IOException reportedByPrinter) {
      // The printer has finished with this failure.
    }
  }

  @Override
  public void onLost(LostRange range, Token cursor) {
    printer.onLost(range, cursor);
  }

  @Override
  public void onGap(Token cursor) {
    printer.onGap(cursor);
  }

  @Override
  public void onWaiting(String reason) {
    waitReason = reason;
    printer.onWaiting(reason);
  }

  @Override
  public void onError(MeridelException error) {
    printer.onError(error);
  }

  @Override
  public void acknowledgeFlushed() throws IOException {
    if (acknowledgement == Acknowledgement.AFTER_FLUSH) {
      synchronized (printer) {
        printer.flush();
        unflushed.forEach((assignment, message) -> confirmation = assignment.acknowledge(message));
        unflushed.clear();
      }
    }
  }

  @Override
  public synchronized void acknowledgeCursor(Token cursor) {
    Assignment assignment = assignmentsByCursor.get(cursor);
    Message message = assignment == null ? null : removePrinted(assignment, cursor);
    if (assignment != null && message != null) {
      confirmation = assignment.acknowledge(message);
    }
  }

  @Override
  public synchronized boolean awaitsCursors() {
    return !printedByAssignment.isEmpty();
  }

  /** A refusal is no failure of the command: the partition's next owner repeats the message. */
  @Override
  public CompletableFuture<?> getConfirmation() {
    return confirmation.handle((_, _) -> true);
  }

  @Override
  public Optional<String> getWaitReason() {
    return Optional.ofNullable(waitReason);
  }

  @Override
  public void close() {
    if (member != null) {
      member.close();
    }
  }

  private synchronized void addPrinted(Message message, Assignment assignment) {
    ArrayDeque<Message> printed =
        printedByAssignment.computeIfAbsent(assignment, _ -> new ArrayDeque<>());
    printed.add(message);
    printedBytes += estimateBytes(message);
    assignmentsByCursor.put(message.getCursor(), assignment);
    while (printedBytes > MAX_PRINTED_BYTES && printed.size() > 1) {
      removePrinted(assignment, printed.element().getCursor());
    }
  }

  /** Removes the messages up to {@code cursor}, or all for null, and returns the last of them. */
  private synchronized @Nullable Message removePrinted(
      Assignment assignment, @Nullable Token cursor) {
    ArrayDeque<Message> printed = printedByAssignment.getOrDefault(assignment, new ArrayDeque<>());
    Message last = null;
    while (!printed.isEmpty() && (last == null || !last.getCursor().equals(cursor))) {
      last = printed.remove();
      printedBytes -= estimateBytes(last);
      assignmentsByCursor.remove(last.getCursor(), assignment);
    }
    if (printed.isEmpty()) {
      printedByAssignment.remove(assignment);
    }
    return last;
  }

  private static long estimateBytes(Message message) {
    return (long) MESSAGE_OVERHEAD_BYTES + message.getPayload().length;
  }
}

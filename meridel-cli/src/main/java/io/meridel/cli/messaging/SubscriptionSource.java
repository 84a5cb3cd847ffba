package io.meridel.cli.messaging;

import io.meridel.client.ClientSubscription;
import io.meridel.client.MeridelClient;
import io.meridel.client.SubscriptionOptions;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.Token;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A subscription without partitions. */
final class SubscriptionSource implements MessageSource {
  private final EventPrinter printer;
  private final Acknowledgement acknowledgement;

  /** A callback can run before {@code subscribe} has returned. */
  private final CompletableFuture<ClientSubscription> subscription = new CompletableFuture<>();

  /**
   * The last printed cursor, and its join with those since one that was acknowledged as the last.
   */
  private Frontier lastPrinted = Frontier.EMPTY;

  private Frontier printedJoin = Frontier.EMPTY;
  private @Nullable Token acknowledgedCursor;
  private CompletableFuture<?> confirmation = CompletableFuture.completedFuture(null);

  private SubscriptionSource(EventPrinter printer, Acknowledgement acknowledgement) {
    this.printer = printer;
    this.acknowledgement = acknowledgement;
  }

  static SubscriptionSource open(
      MeridelClient client,
      SubscriptionOptions options,
      EventPrinter printer,
      Acknowledgement acknowledgement) {
    SubscriptionSource source = new SubscriptionSource(printer, acknowledgement);
    if (acknowledgement == Acknowledgement.AFTER_COMMAND) {
      printer.setMessageListener(message -> source.sendCursor(message.getCursor()));
    } else if (acknowledgement == Acknowledgement.BY_CURSOR) {
      printer.setCursorListener(source::addPrinted);
    }
    source.subscription.complete(client.subscribe(options, printer));
    return source;
  }

  @Override
  public void acknowledgeFlushed() throws IOException {
    Token cursor =
        acknowledgement == Acknowledgement.AFTER_FLUSH
            ? printer.flushAndGetCursor(subscription.join())
            : null;
    if (cursor != null) {
      sendCursor(cursor);
    }
  }

  /** Any other token of the cluster could cover messages that were never printed. */
  @Override
  public synchronized void acknowledgeCursor(Token cursor) {
    if (printedJoin.covers(cursor.frontier())) {
      printedJoin = cursor.frontier().equals(lastPrinted) ? lastPrinted : printedJoin;
      sendCursor(cursor);
    } else {
      System.err.println("ignored " + cursor + ": it is not the cursor of an unacknowledged line");
    }
  }

  @Override
  public boolean awaitsCursors() {
    Token printed = printer.getMessageCursor();
    return printed != null && !isAcknowledged(printed);
  }

  @Override
  public synchronized CompletableFuture<?> getConfirmation() {
    return confirmation;
  }

  @Override
  public Optional<String> getWaitReason() {
    return subscription.join().getWaitReason();
  }

  @Override
  public void close() {
    subscription.join().close();
  }

  private synchronized void addPrinted(Token cursor) {
    lastPrinted = cursor.frontier();
    printedJoin = printedJoin.join(lastPrinted);
  }

  private void sendCursor(Token cursor) {
    ClientSubscription opened = subscription.join();
    synchronized (this) {
      if (!isAcknowledged(cursor) && !confirmation.isCompletedExceptionally()) {
        confirmation = opened.acknowledge(cursor);
        acknowledgedCursor = cursor;
      }
    }
  }

  private synchronized boolean isAcknowledged(Token cursor) {
    return acknowledgedCursor != null
        && acknowledgedCursor.clusterId() == cursor.clusterId()
        && acknowledgedCursor.frontier().covers(cursor.frontier());
  }
}

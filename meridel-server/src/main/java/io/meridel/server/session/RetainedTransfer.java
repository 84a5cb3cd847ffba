package io.meridel.server.session;

import io.meridel.services.retained.RetainedSnapshot;
import io.meridel.services.retained.StateScan;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.message.RetainedMessage;
import io.meridel.wire.message.RetainedPage;
import io.meridel.wire.message.SubjectFilter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Sends the matching part of a snapshot to a native client, as fast as its connection takes it. */
final class RetainedTransfer {
  private static final int PAGE_BYTES = 512 << 10;

  private final long id;
  private final ClientChannel client;
  private final NativeOutput output;
  private final UnsentLimiter unsentLimiter;
  private final StateScan scan;
  private final Frontier cursor;
  private final boolean withUsers;
  private final Runnable onComplete;

  /** The rest of the subjects that were read. One subject can exceed a page. */
  private final Deque<RetainedMessage> unsent = new ArrayDeque<>();

  private boolean scheduled;
  private boolean closed;

  RetainedTransfer(
      long id,
      ClientChannel client,
      NativeOutput output,
      UnsentLimiter unsentLimiter,
      RetainedSnapshot snapshot,
      List<SubjectFilter> filters,
      boolean withUsers,
      Runnable onComplete) {
    this.id = id;
    this.withUsers = withUsers;
    this.client = client;
    this.output = output;
    this.unsentLimiter = unsentLimiter;
    this.scan = new StateScan(snapshot.state(), filters);
    this.cursor = snapshot.cursor();
    this.onComplete = onComplete;
  }

  /** Each page is a task of its own, so that the thread's other connections get their turns. */
  void resume() {
    if (!scheduled && !closed && client.isWritable()) {
      scheduled = true;
      Tasks.post(client.getChannel().eventLoop(), this::sendPage);
    }
  }

  void close() {
    closed = true;
  }

  private void sendPage() {
    scheduled = false;
    // Other transfers may have filled the connection since this task was posted.
    if (closed || !client.isWritable()) {
      return;
    }
    if (unsent.isEmpty()) {
      scan.readSubjects(PAGE_BYTES).forEach(unsent::addAll);
    }
    if (!unsentLimiter.hasSpaceFor(
        unsent.stream().mapToLong(RetainedMessage::computeBytes).sum())) {
      return;
    }
    List<RetainedMessage> messages = new ArrayList<>();
    for (long byteCount = 0; byteCount < PAGE_BYTES && !unsent.isEmpty(); ) {
      messages.add(unsent.remove());
      byteCount += messages.getLast().computeBytes();
    }
    byte[] page = RetainedPage.encodeMessages(messages, withUsers);
    boolean last = unsent.isEmpty() && scan.isFinished();
    output.send(new ServerFrame.RetainedValues(id, last, last ? cursor : Frontier.EMPTY, page));
    if (last) {
      onComplete.run();
    } else {
      resume();
    }
  }
}

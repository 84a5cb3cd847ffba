package io.meridel.audit.recorder;

import io.meridel.audit.record.Event.Closed;
import io.meridel.client.MeridelException;
import io.meridel.client.Message;
import io.meridel.client.RetainedState;
import io.meridel.client.SubscriptionListener;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.Token;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/** Keeps a subscription's events for another thread. */
final class BufferingListener implements SubscriptionListener {
  final Queue<Message> messages = new LinkedBlockingQueue<>();
  volatile @Nullable Token progressCursor;
  volatile @Nullable RetainedState state;

  /** Empty unless the subscription has failed. */
  volatile String error = "";

  boolean hasFailed() {
    return !error.isEmpty();
  }

  @Override
  public void onMessage(Message message) {
    messages.add(message);
  }

  @Override
  public void onState(RetainedState retainedState) {
    state = retainedState;
  }

  @Override
  public void onProgress(Token cursor) {
    progressCursor = cursor;
  }

  @Override
  public void onError(MeridelException failure) {
    error = formatReason(failure);
  }

  /** Returns the reason that a {@link Closed} event gives for {@code failure}. */
  static String formatReason(MeridelException failure) {
    return failure.getCode() == ErrorCode.CURSOR_TRIMMED
        ? Closed.CURSOR_TRIMMED
        : failure.toString();
  }

  /** Handles a failure to connect or to subscribe, of which only a trimmed cursor is final. */
  void handleOpenError(MeridelException failure) {
    if (failure.getCode() == ErrorCode.CURSOR_TRIMMED) {
      onError(failure);
    }
  }
}

package io.meridel.client;

import io.meridel.wire.client.Token;
import io.meridel.wire.message.Header;
import io.meridel.wire.message.RetainedBlocks;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message to publish. The payload's remaining bytes are copied before {@code publish} returns,
 * and its position does not change.
 *
 * @param after a token to depend on in addition to the client's context, which it then joins
 */
public record OutgoingMessage(
    String subject, ByteBuffer payload, List<Header> headers, @Nullable Token after) {
  public static OutgoingMessage of(String subject, ByteBuffer payload) {
    return new OutgoingMessage(subject, payload, List.of(), null);
  }

  public static OutgoingMessage of(String subject, byte[] payload) {
    return of(subject, ByteBuffer.wrap(payload));
  }

  /** Returns the message that deletes the retained messages of {@code subject} that precede it. */
  public static OutgoingMessage createDeletion(String subject) {
    return of(subject, new byte[0]).withRetain();
  }

  /** Replaces the headers. A retained message stays retained. */
  public OutgoingMessage withHeaders(List<Header> newHeaders) {
    OutgoingMessage message = new OutgoingMessage(subject, payload, newHeaders, after);
    return isRetained() ? message.withRetain() : message;
  }

  /**
   * Makes this a retained message, by the header {@code meridel-retain: 1}. In the retained state
   * it replaces the messages of its subject that precede it. An empty payload only deletes them.
   */
  public OutgoingMessage withRetain() {
    if (isRetained()) {
      return this;
    }
    List<Header> newHeaders = new ArrayList<>(headers);
    newHeaders.add(RetainedBlocks.MARKER);
    return new OutgoingMessage(subject, payload, newHeaders, after);
  }

  public boolean isRetained() {
    return headers.contains(RetainedBlocks.MARKER);
  }

  public OutgoingMessage withAfter(@Nullable Token token) {
    return new OutgoingMessage(subject, payload, headers, token);
  }
}

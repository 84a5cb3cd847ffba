package io.meridel.client;

import io.meridel.wire.client.Token;
import io.meridel.wire.message.Header;
import java.nio.ByteBuffer;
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

  public OutgoingMessage withHeaders(List<Header> newHeaders) {
    return new OutgoingMessage(subject, payload, newHeaders, after);
  }

  public OutgoingMessage withAfter(@Nullable Token token) {
    return new OutgoingMessage(subject, payload, headers, token);
  }
}

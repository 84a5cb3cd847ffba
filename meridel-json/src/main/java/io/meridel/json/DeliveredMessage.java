package io.meridel.json;

import io.meridel.wire.client.Token;
import io.meridel.wire.message.Header;
import io.meridel.wire.message.MessageId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message as a subscriber gets it.
 *
 * @param acceptedAtMillis 0 if unknown
 * @param user the authenticated publisher, or empty
 * @param viewId null for a message of the retained state, which is in no view
 */
@SuppressWarnings("ArrayRecordComponent") // The array is never modified or compared.
public record DeliveredMessage(
    MessageId id,
    String subject,
    byte[] payload,
    List<Header> headers,
    String site,
    long acceptedAtMillis,
    String user,
    @Nullable String viewId,
    boolean recovered,
    Token token,
    Token cursor) {}

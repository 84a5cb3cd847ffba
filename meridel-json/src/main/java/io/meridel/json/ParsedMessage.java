package io.meridel.json;

import io.meridel.wire.client.Token;
import io.meridel.wire.message.Header;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message to publish. If it is retained, {@code headers} has the marker. */
public record ParsedMessage(
    String subject, ByteBuffer payload, List<Header> headers, @Nullable Token after) {}

package io.meridel.protocol.service;

import io.meridel.wire.Codec;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.SharedBuffer;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Converts a service's own record type to and from control records, so that {@link ControlRecord}
 * need not list it.
 *
 * @param <T> a record or sealed interface that {@link Codec#derive} accepts
 */
public final class ServiceRecords<T> {
  private final String service;
  private final int level;
  private final Codec<T> codec;

  /**
   * Creates the converter.
   *
   * @param service a name that is unique among the services and is stored in each record
   * @param level the feature level from which the records may be published
   */
  public ServiceRecords(String service, int level, Class<T> type) {
    this.service = service;
    this.level = level;
    codec = Codec.derive(type);
  }

  public ControlRecord encodeRecord(T value) {
    return new ControlRecord.ServiceRecord(service, level, codec.encode(value));
  }

  /** Returns the value in {@code record}, or null if it is of another service or an unknown tag. */
  public @Nullable T decodeRecord(ControlRecord record) {
    return record instanceof ControlRecord.ServiceRecord envelope
            && envelope.service().equals(service)
        ? codec.decodeKnown(SharedBuffer.wrap(ByteBuffer.wrap(envelope.payload())))
        : null;
  }
}

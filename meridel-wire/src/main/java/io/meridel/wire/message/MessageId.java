package io.meridel.wire.message;

import io.meridel.wire.ProducerId;

/** The name of a message. Its text form is {@code <producer hex>:<sequence>}. */
public record MessageId(ProducerId producer, long sequence) {
  @Override
  public String toString() {
    return producer + ":" + sequence;
  }
}

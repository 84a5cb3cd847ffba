package io.meridel.storage;

import io.meridel.wire.ProducerId;

/** The highest sequence number that was set for a producer. */
public record ProducerMark(ProducerId producer, long sequence) {}

package io.meridel.core.stream;

/** Consecutive messages of one stream, both ends included. */
public record StreamRange(long stream, long firstSequence, long lastSequence) {}

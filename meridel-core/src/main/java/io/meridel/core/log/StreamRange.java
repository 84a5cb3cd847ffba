package io.meridel.core.log;

/** The lowest and highest sequence numbers of a stream in one segment. There may be gaps. */
public record StreamRange(long stream, long firstSequence, long lastSequence) {}

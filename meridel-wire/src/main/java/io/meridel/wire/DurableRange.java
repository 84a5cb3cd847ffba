package io.meridel.wire;

/**
 * The messages that a durable subscription has acknowledged: those that {@code cursor} covers and
 * {@code skipped} does not.
 *
 * @param skipped what its start has passed. Another creation of the name may need those messages.
 */
public record DurableRange(Frontier skipped, Frontier cursor) {}

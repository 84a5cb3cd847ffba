package io.meridel.wire;

/**
 * Distinguishes a durable subscription from the earlier and later ones with its name.
 *
 * @param generation identifies the deletion that preceded the creation. Generations have no order.
 */
public record DurableIdentity(String owner, long generation) {}

package io.meridel.audit.record;

/**
 * The identity that a payload carries, independent of the cluster's message ids.
 *
 * @param serial counts a publisher's messages from 1, refused ones included
 */
public record MessageKey(int publisher, int serial) {}

package io.meridel.services.retained;

import io.meridel.wire.Frontier;

/** The retained state after exactly the messages that {@code cursor} covers. */
public record RetainedSnapshot(RetainedState state, Frontier cursor) {}

package io.meridel.client;

import io.meridel.wire.client.Token;
import java.util.List;

/**
 * The retained messages after exactly the messages that {@code cursor} covers.
 *
 * @param messages in causal order. A subject has several if they were published concurrently.
 */
public record RetainedState(List<Message> messages, Token cursor) {}

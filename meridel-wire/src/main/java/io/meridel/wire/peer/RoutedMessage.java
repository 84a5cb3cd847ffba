package io.meridel.wire.peer;

/** The content of a {@link RoutedFrame}. */
public sealed interface RoutedMessage permits QueryMessage, SessionFrame, ConsumerFrame {}

package io.meridel.server;

import io.meridel.server.config.LocalConfig;
import io.meridel.server.loop.NodeLoop;
import io.meridel.server.net.IoThreads;
import io.meridel.server.security.Authenticator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * What a server gives its client-facing listeners.
 *
 * @param statusJson builds the JSON status. Any thread may call it.
 */
public record ServerContext(
    LocalConfig config,
    NodeLoop loop,
    IoThreads io,
    Authenticator authenticator,
    Supplier<CompletableFuture<String>> statusJson) {}

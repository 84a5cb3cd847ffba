package io.meridel.wire.client;

/**
 * An app in a group.
 *
 * @param name the name that the app chose, which other members may have too
 * @param user the app's user, or empty if it has no credentials
 * @param server the server that the app is connected to
 */
public record GroupMember(String name, String user, String server) {}

package io.meridel.wire.client;

/** An app in a group, and the name of the server that it is connected to. */
public record GroupMember(String name, String server) {}

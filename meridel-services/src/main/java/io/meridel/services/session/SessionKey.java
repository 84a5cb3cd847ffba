package io.meridel.services.session;

/** Names a client session. A client identifier is private to its user. */
public record SessionKey(String user, String clientId) {}

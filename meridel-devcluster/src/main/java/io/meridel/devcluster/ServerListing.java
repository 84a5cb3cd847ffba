package io.meridel.devcluster;

/**
 * One entry of {@code cluster.json}. Addresses are {@code host:port}.
 *
 * @param pid the server's latest process, which may have exited
 */
public record ServerListing(
    String id, String site, String client, String mqtt, String http, long pid, String dataDir) {}

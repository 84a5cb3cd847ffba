package io.meridel.wire;

/**
 * A server as the roster names it.
 *
 * @param address the {@code host:port} at which other servers connect to it
 */
public record ServerInfo(String name, String site, String address) {
  public long computeId() {
    return Ids.hashName(name);
  }
}

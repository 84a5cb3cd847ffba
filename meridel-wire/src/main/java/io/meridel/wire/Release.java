package io.meridel.wire;

/**
 * A build of the server.
 *
 * @param initialLevel the feature level of a cluster whose log records no other
 * @param supportedLevel the highest feature level that the build reads and writes
 */
public record Release(String version, int initialLevel, int supportedLevel) {
  /** A node that is no server's starts with every feature, and has nothing to finalize. */
  public static final Release EMBEDDED =
      new Release("embedded", Feature.HIGHEST_LEVEL, Feature.HIGHEST_LEVEL);
}

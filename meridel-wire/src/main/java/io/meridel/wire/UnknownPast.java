package io.meridel.wire;

import java.util.List;

/**
 * Where the runs of a session may have causes that their tokens lack.
 *
 * @param servers the ids of the servers at which the app published runs, and which gave the client
 *     no frontier for them
 * @param lastResendSequence the highest number that an earlier process may have transmitted with a
 *     token that is lost, or 0
 */
public record UnknownPast(List<Long> servers, long lastResendSequence) {
  /** The {@code lastResendSequence} of an app that has not declared which numbers are new. */
  public static final long UNDECLARED_SEQUENCE = Frontier.MAX_SEQUENCE;

  public static final int MAX_SERVER_COUNT = 4096;

  /** Applies to a client that states nothing. */
  public static final UnknownPast DEFAULT = new UnknownPast(List.of(), UNDECLARED_SEQUENCE);

  public UnknownPast {
    checkServerCount(servers);
  }

  public static void checkServerCount(List<Long> servers) {
    if (servers.size() > MAX_SERVER_COUNT) {
      throw new IllegalArgumentException(
          servers.size() + " previous servers exceed the limit of " + MAX_SERVER_COUNT);
    }
  }
}

package io.meridel.wire;

/**
 * Where the runs of a session may have causes that their tokens lack.
 *
 * @param lastResendSequence the highest number that an earlier process may have transmitted with a
 *     token that is lost, or 0
 */
public record UnknownPast(PreviousServers servers, long lastResendSequence) {
  /** The {@code lastResendSequence} of an app that has not declared which numbers are new. */
  public static final long UNDECLARED_SEQUENCE = Frontier.MAX_SEQUENCE;

  /** Applies to a client that states nothing. */
  public static final UnknownPast DEFAULT =
      new UnknownPast(PreviousServers.NONE, UNDECLARED_SEQUENCE);
}

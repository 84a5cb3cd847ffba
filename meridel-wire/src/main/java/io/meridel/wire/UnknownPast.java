package io.meridel.wire;

/**
 * Where the runs of a session may have causes that their tokens lack.
 *
 * @param lastResendSequence ignored since release 0.4.0
 */
public record UnknownPast(PreviousServers servers, long lastResendSequence) {
  /** The {@code lastResendSequence} that a server of release 0.3.0 expects. */
  public static final long UNDECLARED_SEQUENCE = Frontier.MAX_SEQUENCE;

  /** Applies to a client that states nothing. */
  public static final UnknownPast DEFAULT =
      new UnknownPast(PreviousServers.NONE, UNDECLARED_SEQUENCE);
}

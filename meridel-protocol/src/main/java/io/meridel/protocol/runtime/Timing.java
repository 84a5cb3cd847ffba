package io.meridel.protocol.runtime;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;

/**
 * The durations that several parts of the protocol share, in ascending order. A part defines its
 * own only to tune a controller. None of them affects safety.
 */
public final class Timing {
  /** The first interval between the repetitions of a query for which a client waits. */
  public static final long RETRY_INTERVAL_MICROS = 100 * MILLISECOND;

  /**
   * The period of background work, and of repeating unchanged state and unanswered requests. It
   * bounds the effect of a lost frame.
   */
  public static final long REFRESH_INTERVAL_MICROS = SECOND;

  /** The time in which a server finds the peers that it can reach, after a start or a failure. */
  public static final long DISCOVERY_TIMEOUT_MICROS = 3 * SECOND / 2;

  /** A transfer that makes no progress for this long has lost a frame or its sender. */
  public static final long TRANSFER_TIMEOUT_MICROS = 2 * SECOND;

  /** The lag at which a member leaves its view. No part waits longer for a member's progress. */
  public static final long MAX_MEMBER_LAG_MICROS = 3 * SECOND;

  /** A repeated request fails if it has no answer after this long. */
  public static final long REQUEST_TIMEOUT_MICROS = 5 * SECOND;

  /** State that is kept for a peer or an operator expires unless it is used within this time. */
  public static final long LEASE_DURATION_MICROS = 10 * SECOND;

  /** A message that no connected server offers for this long is on none of them. */
  public static final long SEARCH_TIMEOUT_MICROS = 10 * SECOND;

  private Timing() {}
}

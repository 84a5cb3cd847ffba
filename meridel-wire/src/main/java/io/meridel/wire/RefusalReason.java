package io.meridel.wire;

import java.util.Locale;

/** Why a server did not accept a message. The ordinal is the wire value: append only. */
public enum RefusalReason {
  BUDGET_FULL,
  DISK_FULL,
  NO_SECOND_SERVER,
  CATCHING_UP,
  TOO_LARGE,
  TOO_MANY_SIDE_STREAMS,
  SEQUENCE_GAP,
  DRAINING,
  RETIRED,
  NOT_AUTHORIZED,
  INVALID_MESSAGE,

  /** A client has given a used number, or a producer id that takes no new messages. */
  SEQUENCE_CONFLICT,

  /** Only servers up to release 0.3.0 give this, to named producers. */
  SEQUENCE_EXPIRED,

  /** The message waited too long for its producer's share of an overloaded cluster. */
  OVERLOADED,

  /** The message would make the retained state exceed its quota. */
  RETAINED_QUOTA;

  private final String code = name().toLowerCase(Locale.ROOT);

  /** Returns the code that users see, such as {@code budget_full}. */
  public String getCode() {
    return code;
  }
}

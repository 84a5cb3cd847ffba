package io.meridel.services.session;

/** The stage of a stored session. The order is part of the disk format. */
public enum SessionStatus {
  /** The owner serves a connection, and may write again. */
  ATTACHED,
  /** The owner stopped before its final write. */
  INTERRUPTED,
  /** The connection has ended, and the content is exact. */
  DETACHED,
  /** A tombstone, which overrides older states until it expires. */
  ENDED
}

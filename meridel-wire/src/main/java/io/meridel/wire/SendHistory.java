package io.meridel.wire;

/** Whether a named message may have been transmitted before. The ordinal is the wire value. */
public enum SendHistory {
  /** No process has transmitted the message. */
  NEVER_SENT,

  /** An earlier process may have transmitted it. */
  UNKNOWN,

  /** This process has transmitted it, with no outcome. */
  SENT
}

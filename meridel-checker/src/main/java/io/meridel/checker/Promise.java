package io.meridel.checker;

/** What the system guarantees, and so what a {@link Violation} can break. */
public enum Promise {
  /** An acknowledged message is on the disks of two servers. */
  P1,
  /** An acknowledged message is not lost. */
  P2,
  /** A message is delivered after its causal predecessors. */
  P3,
  /** A server delivers each message once, unchanged, and never rewinds. */
  P4,
  /** A message with unreachable predecessors is held and delivered later. */
  P5,
  /** Deliverable messages arrive within 1 s at p99. */
  P6,
  /** After a heal all servers deliver the same set within 10 minutes. */
  P7,
  /** A stable message is durable at every server. */
  P8,
  /** A refused message is never delivered. */
  P9,
  /** An isolated group of two or more servers accepts and delivers. */
  P10,
  /** Messages reach a server that never connects to their origin. */
  P11,
  /** Servers that move together between two views deliver the same set in the first. */
  P12
}

package io.meridel.core;

/** A protocol rule that a mutation test can switch off. No server setting reaches these. */
public enum Rule {
  /** An acknowledgement needs two disks. */
  ACKNOWLEDGE_AFTER_TWO_DISKS,
  /** A batch is delivered after its dependencies. */
  DELIVER_AFTER_DEPENDENCIES,
  /** Subscribers and reports see a delivery only when its record is durable. */
  EXPOSE_AFTER_SYNC,
  /** Only the first copy of a message is delivered. */
  DEDUPLICATE
}

package io.meridel.wire;

/** How a first token relates to a second. The ordinal is the wire value. */
public enum CausalOrder {
  EQUAL,
  BEFORE,
  AFTER,
  CONCURRENT
}

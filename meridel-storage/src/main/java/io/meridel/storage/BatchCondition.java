package io.meridel.storage;

/** The result of reading a stored batch. */
public enum BatchCondition {
  INTACT,

  /** The read succeeded, and the bytes are missing or wrong. */
  CORRUPT,

  /** The read failed, which says nothing about the bytes. */
  UNREADABLE
}

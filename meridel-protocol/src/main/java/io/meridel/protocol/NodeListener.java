package io.meridel.protocol;

/** Notifications from a node. A listener only takes note; it does not call the node. */
public interface NodeListener {
  /** Subscriptions may have new events. */
  default void onDelivered() {}

  /** The stable frontier advanced. */
  default void onStable() {}

  /** Reports an event for the operator's log. */
  default void onNotice(Severity severity, String message) {}

  /** The importance of a notice. */
  enum Severity {
    DEBUG,
    INFO,
    WARNING
  }
}

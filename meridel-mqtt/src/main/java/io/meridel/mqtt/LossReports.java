package io.meridel.mqtt;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The values of the {@code meridel-lost} property that a session owes its client. Every packet
 * repeats them until a message carries them as reliably as the client has subscribed.
 */
final class LossReports {
  private static final int MAX_COUNT = 32;

  private final Set<String> losses = new LinkedHashSet<>();
  private boolean acknowledgementRequired;

  void add(String loss) {
    if (losses.size() < MAX_COUNT) {
      losses.add(loss);
    }
  }

  List<String> list() {
    return losses.isEmpty() ? List.of() : List.copyOf(losses);
  }

  /** {@code required} is whether any filter has a QoS above 0. */
  void setAcknowledgementRequired(boolean required) {
    acknowledgementRequired = required;
  }

  /** Notes that a message has the losses. Above QoS 0, its exchange keeps them for a resend. */
  void markSent(int qos) {
    if (qos > 0 || !acknowledgementRequired) {
      losses.clear();
    }
  }
}

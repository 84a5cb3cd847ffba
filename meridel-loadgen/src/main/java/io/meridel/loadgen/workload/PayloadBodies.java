package io.meridel.loadgen.workload;

import java.util.random.RandomGenerator;

/** The bytes that follow a payload's header. Implementations are thread-safe. */
public interface PayloadBodies {
  int SLACK_BYTES = 32;

  static PayloadBodies create(Workload.PayloadKind kind, long seed) {
    return switch (kind) {
      case RANDOM -> new RandomBodies(seed);
      case JSON -> new JsonBodies(new DispatchEvents(seed)::formatEvent);
      case FEED -> new JsonBodies(new MovementEvents(seed)::formatEvent);
    };
  }

  /**
   * Writes a body from {@code offset} and returns its end, which is {@code end} unless the smallest
   * body is longer. Up to {@link #SLACK_BYTES} past {@code offset} or {@code end} may be written.
   */
  int writeBody(byte[] target, int offset, int end, RandomGenerator random);
}

package io.meridel.protocol.retention;

import io.meridel.storage.SegmentInfo;

/** The messages that the baseline covers, which need no custodian. */
public interface BaselineCoverage {
  /** Returns the prefix of {@code stream} that the baseline covers. */
  long getSequence(long stream);

  /** Returns whether the baseline covers every batch of {@code segment}. */
  boolean covers(SegmentInfo segment);
}

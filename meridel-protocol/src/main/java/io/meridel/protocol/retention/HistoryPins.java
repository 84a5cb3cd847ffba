package io.meridel.protocol.retention;

import java.util.List;

/** The part of the delivery order that the history floor must not pass. */
public interface HistoryPins {
  /**
   * Returns the lowest journal index that is pinned, or the durable end, in constant time. A new
   * pin can lower it.
   */
  long getLimitIndex();

  /** Names some of the pins at {@link #getLimitIndex}, for the operator. */
  List<String> listLimiting();
}

package io.meridel.server.session;

import io.meridel.protocol.subscription.FilterTrie;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.message.SubjectFilter;
import java.util.List;

/**
 * Estimates the heap that a request or subscription keeps, beyond an allowance for each. The limits
 * on their number bound the allowances, so large requests cannot crowd out the ordinary ones.
 */
final class RequestBytes {
  private static final int ALLOWANCE_BYTES = 1280;

  /** A token's entry has at least 9 bytes in a frame and 16 in memory, and is copied once. */
  private static final int FRAME_EXPANSION = 4;

  private static final int TOKEN_ENTRY_BYTES = 4 * Long.BYTES;

  private static final int BOXED_ID_BYTES = 32;

  private RequestBytes() {}

  static long estimateFrame(ClientFrame request) {
    return subtractAllowance((long) FRAME_EXPANSION * ClientFrame.CODEC.encode(request).length);
  }

  static long estimateCursor(Frontier cursor) {
    return subtractAllowance((long) TOKEN_ENTRY_BYTES * cursor.size());
  }

  static long estimateServers(List<Long> ids) {
    return subtractAllowance((long) BOXED_ID_BYTES * ids.size());
  }

  static long estimateFilters(List<SubjectFilter> filters) {
    return filters.stream()
        .map(SubjectFilter::toString)
        .mapToLong(text -> subtractAllowance(FilterTrie.estimateBytes(text)))
        .sum();
  }

  static long countLevels(String filter) {
    return FilterTrie.countLevels(filter);
  }

  private static long subtractAllowance(long byteCount) {
    return Math.max(0, byteCount - ALLOWANCE_BYTES);
  }
}

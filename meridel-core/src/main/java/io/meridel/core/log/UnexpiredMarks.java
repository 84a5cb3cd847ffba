package io.meridel.core.log;

import io.meridel.wire.NamedIds;
import io.meridel.wire.ProducerId;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Leaves out of ascending marks the digests that their name's expiry mark covers. */
final class UnexpiredMarks implements Iterator<Map.Entry<ProducerId, Long>> {
  private final Iterator<Map.Entry<ProducerId, Long>> marks;
  private Map.Entry<ProducerId, Long> expiry = Map.entry(new ProducerId(0, 0), 0L);
  private Map.@Nullable Entry<ProducerId, Long> next;

  UnexpiredMarks(Iterator<Map.Entry<ProducerId, Long>> marks) {
    this.marks = marks;
  }

  @Override
  public boolean hasNext() {
    while (next == null && marks.hasNext()) {
      Map.Entry<ProducerId, Long> mark = marks.next();
      if (NamedIds.isExpiryKey(mark.getKey())) {
        expiry = mark;
      }
      boolean expired =
          NamedIds.isDigestOf(mark.getKey(), mark.getValue(), expiry.getKey())
              && mark.getValue() <= expiry.getValue();
      next = expired ? null : mark;
    }
    return next != null;
  }

  @Override
  public Map.Entry<ProducerId, Long> next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    Map.Entry<ProducerId, Long> mark = Objects.requireNonNull(next);
    next = null;
    return mark;
  }
}

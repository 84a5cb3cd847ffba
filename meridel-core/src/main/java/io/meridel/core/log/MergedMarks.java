package io.meridel.core.log;

import io.meridel.wire.ProducerId;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Iterates over several runs in producer order, with the highest mark of each producer. */
final class MergedMarks implements Iterator<ProducerMark> {
  private final PriorityQueue<Head> heads =
      new PriorityQueue<>(Comparator.comparing((Head head) -> head.mark().producer()));

  private record Head(ProducerMark mark, Iterator<ProducerMark> rest) {}

  MergedMarks(List<MarkRun> runs, @Nullable ProducerId after) {
    runs.forEach(run -> advance(run.iterateAfter(after)));
  }

  @Override
  public boolean hasNext() {
    return !heads.isEmpty();
  }

  @Override
  public ProducerMark next() {
    ProducerMark highest = heads.element().mark();
    while (!heads.isEmpty() && heads.element().mark().producer().equals(highest.producer())) {
      Head head = heads.remove();
      highest = head.mark().sequence() > highest.sequence() ? head.mark() : highest;
      advance(head.rest());
    }
    return highest;
  }

  private void advance(Iterator<ProducerMark> marks) {
    if (marks.hasNext()) {
      heads.add(new Head(marks.next(), marks));
    }
  }
}

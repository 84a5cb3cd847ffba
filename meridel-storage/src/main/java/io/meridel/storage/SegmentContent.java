package io.meridel.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** What an index holds about a segment or a part of one, in append order. */
record SegmentContent(List<BatchLocation> batches, List<JournalRecord> journal) {
  static SegmentContent createEmpty() {
    return new SegmentContent(new ArrayList<>(), new ArrayList<>());
  }

  SegmentContent concatenate(SegmentContent later) {
    return new SegmentContent(
        Stream.concat(batches.stream(), later.batches.stream()).toList(),
        Stream.concat(journal.stream(), later.journal.stream()).toList());
  }
}

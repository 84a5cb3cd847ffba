package io.meridel.storage;

import io.meridel.wire.NamedIds;
import io.meridel.wire.ProducerId;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.stream.StreamSupport;

/**
 * Removes the digests of releases 0.2.0 and 0.3.0 from the files of marks. They are obsolete in any
 * checkpoint that has the mark {@link NamedIds#END_KEY}.
 */
final class DigestMarks {
  private DigestMarks() {}

  static boolean hasDigests(List<SortedRun<ProducerId, Long>> runs) {
    return runs.stream().anyMatch(run -> ((MarkRun) run).hasDigests());
  }

  static boolean hasObsoleteDigests(List<SortedRun<ProducerId, Long>> runs) {
    return hasDigests(runs)
        && runs.stream().anyMatch(run -> run.findValue(NamedIds.END_KEY) != null);
  }

  static Iterator<Map.Entry<ProducerId, Long>> omitDigests(
      Iterator<Map.Entry<ProducerId, Long>> marks) {
    return StreamSupport.stream(
            Spliterators.spliteratorUnknownSize(marks, Spliterator.ORDERED), false)
        .filter(mark -> !NamedIds.isDigestId(mark.getKey()))
        .iterator();
  }
}

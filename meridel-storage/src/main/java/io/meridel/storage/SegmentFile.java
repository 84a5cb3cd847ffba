package io.meridel.storage;

import io.meridel.wire.Ids;

/** The name of one segment file and the salt that ties its records to it. */
record SegmentFile(long segment, String name, long salt) {
  static SegmentFile of(long diskId, long segment, long compactionId) {
    return new SegmentFile(
        segment,
        FileNames.formatSegment(segment, compactionId),
        Ids.mix(Ids.mix(diskId, segment), compactionId));
  }
}

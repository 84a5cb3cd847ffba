package io.meridel.storage;

import io.meridel.wire.Ids;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Pattern;

/** The names of the log's files. Ids are 16 hexadecimal digits, so names sort in id order. */
final class FileNames {
  static final String MANIFEST = "manifest";
  static final String NEW_MANIFEST = "manifest.tmp";
  static final String SCRUB_POSITION = "scrub";
  static final String NEW_SEGMENT = "segment.tmp";

  /** Bulk segments have the ids from this one on, and main segments those below it. */
  static final long FIRST_BULK_SEGMENT = 1L << 60;

  private static final Pattern APPENDED_SEGMENT = Pattern.compile("[01][0-9a-f]{15}\\.segment");
  private static final Pattern LOG_FILE =
      Pattern.compile("[0-9a-f]{16}(-[0-9a-f]{16})?\\.(segment|index|checkpoint|marks|streams)");

  private FileNames() {}

  /** {@code compactionId} is 0 for a segment as it was appended. */
  static String formatSegment(long segment, long compactionId) {
    return Ids.format(segment)
        + (compactionId == 0 ? "" : "-" + Ids.format(compactionId))
        + ".segment";
  }

  static String formatIndex(long segment, long indexId) {
    return Ids.format(segment) + "-" + Ids.format(indexId) + ".index";
  }

  static String formatCheckpoint(long id) {
    return Ids.format(id) + ".checkpoint";
  }

  static String formatRun(Manifest.Table table, long id) {
    return Ids.format(id) + "." + table.name().toLowerCase(Locale.ROOT);
  }

  static boolean isBulk(long segment) {
    return segment >= FIRST_BULK_SEGMENT;
  }

  /** Returns the id of a main segment that is not compacted, or 0 for any other file. */
  static long parseMainSegment(String name) {
    long segment = parseAppendedSegment(name);
    return isBulk(segment) ? 0 : segment;
  }

  /** Returns the id of a main or bulk segment that is not compacted, or 0 for any other file. */
  static long parseAppendedSegment(String name) {
    return APPENDED_SEGMENT.matcher(name).matches()
        ? HexFormat.fromHexDigitsToLong(name, 0, 16)
        : 0;
  }

  /** Returns whether the log wrote this file after it had a manifest. */
  static boolean isLogFile(String name) {
    return LOG_FILE.matcher(name).matches() || name.equals(NEW_SEGMENT);
  }
}

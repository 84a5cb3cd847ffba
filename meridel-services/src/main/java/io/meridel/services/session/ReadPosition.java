package io.meridel.services.session;

import io.meridel.wire.Frontier;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a stored session still needs of the log: the matches of {@code filters} after {@code
 * cursor}.
 *
 * @param generation changes whenever the client sets the cursor
 * @param startsByFilter results of {@link SessionHistory#addFilters}
 * @param removed what its unfinished exchanges need beside that
 */
public record ReadPosition(
    long generation,
    List<String> filters,
    Map<String, Frontier> startsByFilter,
    Frontier cursor,
    RemovedFilters removed) {
  /**
   * The filters that a session has removed while messages were unacknowledged. This is a disk
   * format.
   *
   * @param end covers those messages, or is empty if no such frontier is known
   */
  public record RemovedFilters(List<String> filters, Frontier end) {
    public static final RemovedFilters NONE = new RemovedFilters(List.of(), Frontier.EMPTY);
    public static final RemovedFilters UNKNOWN = new RemovedFilters(List.of("#"), Frontier.EMPTY);
  }

  /** Interprets the content that a client protocol has stored. */
  public interface Decoder {
    /** Returns null if {@code session} needs no message. */
    @Nullable ReadPosition decodePosition(SessionLease.Restored session);
  }
}

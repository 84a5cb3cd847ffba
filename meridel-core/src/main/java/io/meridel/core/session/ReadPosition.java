package io.meridel.core.session;

import io.meridel.wire.Frontier;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a stored session still needs of the log: the matches of {@code filters} after {@code
 * cursor}.
 *
 * @param generation changes whenever the client sets the cursor
 * @param needsUnmatched whether an unfinished exchange may be of a filter that has been removed
 */
public record ReadPosition(
    long generation, List<String> filters, Frontier cursor, boolean needsUnmatched) {
  /** Interprets the content that a client protocol has stored. */
  public interface Decoder {
    /** Returns null if {@code session} needs no message. */
    @Nullable ReadPosition decodePosition(SessionLease.Restored session);
  }
}

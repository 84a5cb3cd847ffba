package io.meridel.services.retained;

import io.meridel.protocol.stream.CausalPast;
import io.meridel.wire.Frontier;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.RetainedMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * The rule for the named messages that earlier releases have stored. After a gap in its numbers,
 * one replaces its earlier values by number. So does a held message that follows it. A second
 * message under such a number can be delivered later, so a tombstone replaces that too.
 *
 * <p>Tombstones are messages of the state, under a key that sorts before every valid subject.
 */
final class GapTombstones {
  /** Sorts after every key of a tombstone, and before every valid subject. */
  static final String END_KEY = "\1";

  private static final String KEY_PREFIX = "\0";

  /** In a page, an empty payload stands for a subject that has no messages. */
  private static final byte[] PAYLOAD = new byte[1];

  private static final byte[] NO_HEADERS = new byte[0];

  private GapTombstones() {}

  static String createKey(String subject) {
    return KEY_PREFIX + subject;
  }

  static boolean isKey(String subject) {
    return subject.startsWith(KEY_PREFIX);
  }

  static boolean hasTombstones(RetainedState state) {
    Iterator<List<RetainedMessage>> subjects = state.iterateFrom(KEY_PREFIX);
    return subjects.hasNext() && isKey(subjects.next().getFirst().subject());
  }

  /**
   * Returns {@code tombstones} with one at the position of {@code copy}, which replaces the numbers
   * below {@code limit}. It supersedes the lower ones of its stream.
   */
  static List<RetainedMessage> addTombstone(
      List<RetainedMessage> tombstones, RetainedMessage copy, MessageId limit) {
    RetainedMessage added =
        new RetainedMessage(
            createKey(copy.subject()),
            limit,
            copy.origin(),
            copy.streamSequence(),
            Frontier.EMPTY,
            copy.deliveryRank(),
            NO_HEADERS,
            PAYLOAD,
            "");
    List<RetainedMessage> result = new ArrayList<>(tombstones);
    result.removeIf(
        tombstone ->
            tombstone.origin().stream() == copy.origin().stream()
                && isEarlierNumber(tombstone, added));
    result.add(added);
    return result;
  }

  /** No tombstone replaces a copy that follows it. */
  static boolean isReplaced(
      List<RetainedMessage> tombstones, RetainedMessage copy, CausalPast batchPast) {
    return tombstones.stream()
        .anyMatch(
            tombstone -> isEarlierNumber(copy, tombstone) && !batchPast.containsAnyCopy(tombstone));
  }

  /** Returns the changes that remove all tombstones. */
  static Map<String, List<RetainedMessage>> collectRemovals(RetainedState state) {
    Map<String, List<RetainedMessage>> changes = new HashMap<>();
    for (Iterator<List<RetainedMessage>> subjects = state.iterateFrom(KEY_PREFIX);
        subjects.hasNext(); ) {
      String key = subjects.next().getFirst().subject();
      if (!isKey(key)) {
        break;
      }
      changes.put(key, List.of());
    }
    return changes;
  }

  private static boolean isEarlierNumber(RetainedMessage first, RetainedMessage second) {
    return first.id().producer().getNumberingKey().equals(second.id().producer().getNumberingKey())
        && first.id().sequence() < second.id().sequence();
  }
}

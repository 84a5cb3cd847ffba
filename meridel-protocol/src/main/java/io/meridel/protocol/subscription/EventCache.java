package io.meridel.protocol.subscription;

import io.meridel.protocol.Subscription;
import io.meridel.wire.Frontier;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The events of recently read journal records. They are the same for every subscriber without views
 * whose cursor is a prefix of the delivery order, so a record is decoded, and its cursors are
 * built, once for all of them.
 */
final class EventCache {
  private static final int SLOT_COUNT = 512;

  /** A record whose cursors have more entries in all is kept only until the next one. */
  private static final int MAX_CURSOR_ENTRIES_PER_SLOT = 2048;

  record Entry(
      long index, Frontier cursorBefore, List<Subscription.Event> events, Frontier cursorAfter) {}

  private final @Nullable Entry[] slots = new Entry[SLOT_COUNT];
  private @Nullable Entry newest;

  @Nullable Entry findEntry(long index) {
    Entry entry =
        newest != null && newest.index() == index ? newest : slots[(int) (index % SLOT_COUNT)];
    return entry != null && entry.index() == index ? entry : null;
  }

  void addEntry(Entry entry) {
    newest = entry;
    if ((entry.events().size() + 1L) * entry.cursorAfter().size() <= MAX_CURSOR_ENTRIES_PER_SLOT) {
      slots[(int) (entry.index() % SLOT_COUNT)] = entry;
    }
  }
}

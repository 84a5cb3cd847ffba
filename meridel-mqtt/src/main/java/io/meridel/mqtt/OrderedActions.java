package io.meridel.mqtt;

import java.util.ArrayDeque;

/** Runs actions in the order of their addition, each once it is released. */
final class OrderedActions {
  private static final class Entry {
    final Runnable action;
    boolean released;

    Entry(Runnable action) {
      this.action = action;
    }
  }

  private final ArrayDeque<Entry> entries = new ArrayDeque<>(1);

  /** Returns the task that releases {@code action}. */
  Runnable add(Runnable action) {
    Entry entry = new Entry(action);
    entries.add(entry);
    return () -> {
      entry.released = true;
      while (!entries.isEmpty() && entries.getFirst().released) {
        entries.remove().action.run();
      }
    };
  }

  int getCount() {
    return entries.size();
  }
}

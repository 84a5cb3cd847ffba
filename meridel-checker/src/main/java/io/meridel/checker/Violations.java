package io.meridel.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Counts violations and keeps the first few as examples. Thread-safe. */
public final class Violations implements Consumer<Violation> {
  static final int MAX_EXAMPLES = 20;

  private final List<Violation> examples = new ArrayList<>();
  private long count;

  @Override
  public synchronized void accept(Violation violation) {
    count++;
    if (examples.size() < MAX_EXAMPLES) {
      examples.add(violation);
    }
  }

  public synchronized long getCount() {
    return count;
  }

  public synchronized List<Violation> getExamples() {
    return List.copyOf(examples);
  }
}

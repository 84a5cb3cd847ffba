package io.meridel.checker;

/** One observed breach of a promise. */
public record Violation(Promise promise, String description) {
  @Override
  public String toString() {
    return promise + ": " + description;
  }
}

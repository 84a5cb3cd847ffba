package io.meridel.testing.simulation;

import io.meridel.checker.Promise;
import io.meridel.checker.Violation;

/** The history checker found a violation. */
public final class PromiseViolatedError extends AssertionError {
  private static final long serialVersionUID = 1;

  private final Promise promise;

  PromiseViolatedError(Violation violation) {
    super(violation.toString());
    this.promise = violation.promise();
  }

  public Promise getPromise() {
    return promise;
  }
}

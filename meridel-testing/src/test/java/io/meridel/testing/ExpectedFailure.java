package io.meridel.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows an open bug. The test is reported as skipped if it fails with the stated
 * message, and as failed if it passes or fails with another message.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
  /** The id of the bug in journal/bugs. */
  String bug();

  /** A regular expression that a part of the failure's message must match. */
  String message();
}

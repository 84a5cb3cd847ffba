package io.meridel.testing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class ExpectedFailureExtensionTest {
  interface Annotated {
    @ExpectedFailure(bug = "example", message = "lost \\d+ messages")
    void run();
  }

  private final ExpectedFailure expected =
      Annotated.class.getMethods()[0].getAnnotation(ExpectedFailure.class);

  @Test
  void statedFailureAbortsTheTest() {
    assertThatThrownBy(() -> failWith("server a lost 3 messages"))
        .isInstanceOf(TestAbortedException.class);
  }

  @Test
  void otherFailureIsReported() {
    assertThatThrownBy(() -> failWith("timeout"))
        .isInstanceOf(AssertionError.class)
        .hasMessage("timeout");
  }

  @Test
  void passingTestIsReported() {
    assertThatThrownBy(() -> ExpectedFailureExtension.requireFailure(() -> null, expected))
        .hasMessageContaining("known issue example passed");
  }

  private void failWith(String message) throws Throwable {
    ExpectedFailureExtension.requireFailure(
        () -> {
          throw new AssertionError(message);
        },
        expected);
  }
}

package io.meridel.testing;

import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Implements {@link ExpectedFailure}. */
final class ExpectedFailureExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    requireFailure(invocation, method.getExecutable().getAnnotation(ExpectedFailure.class));
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    interceptTestMethod(invocation, method, context);
  }

  static void requireFailure(Invocation<Void> invocation, ExpectedFailure expected)
      throws Throwable {
    try {
      invocation.proceed();
    } catch (Throwable failure) {
      Pattern pattern = Pattern.compile(expected.message(), Pattern.DOTALL);
      if (pattern.matcher(String.valueOf(failure.getMessage())).find()) {
        throw new TestAbortedException("known issue " + expected.bug(), failure);
      }
      throw failure;
    }
    throw new AssertionError(
        "the test of known issue " + expected.bug() + " passed; remove @ExpectedFailure");
  }
}

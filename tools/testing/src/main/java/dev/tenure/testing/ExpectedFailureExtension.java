package dev.tenure.testing;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;

/** Implements {@link ExpectedFailure}. */
final class ExpectedFailureExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context) {
    requireFailure(
        method.getExecutable().getAnnotation(ExpectedFailure.class).message(), invocation::proceed);
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context) {
    interceptTestMethod(invocation, method, context);
  }

  static void requireFailure(String expectedMessage, Executable test) {
    if (expectedMessage.isBlank()) {
      throw new IllegalArgumentException("the message of @ExpectedFailure is blank");
    }
    try {
      test.execute();
    } catch (Throwable failure) {
      String message = String.valueOf(failure.getMessage()).strip().replaceAll("\\s+", " ");
      if (message.contains(expectedMessage)) {
        // The test's report then has the current size of the issue.
        System.out.println("expected failure: " + message);
        return;
      }
      throw new AssertionError(
          "the test failed without the expected message \"%s\"".formatted(expectedMessage),
          failure);
    }
    throw new AssertionError(
        "the test passed: remove @ExpectedFailure and its known issue in README.md");
  }
}

package dev.tenure.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the correct behavior for a known issue of the README. The test runs,
 * and fails the build if it passes or if it fails for another reason.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Tag("known-issue")
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
  /**
   * The description of an assertion that bounds the issue, and so fails the build if that grows. It
   * comes before the assertion that is expected to fail.
   */
  String KNOWN_BOUND = "the bound of the known issue";

  /**
   * A part of the message of the exception that the test throws, with single spaces. It includes
   * the wrong result if there is only one.
   */
  String message();
}

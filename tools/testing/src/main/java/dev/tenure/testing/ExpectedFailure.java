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
  /** A part of the message of the exception that the test throws. */
  String message();
}

package dev.tenure.api;

/**
 * Runs a type's tasks, off the handlers and after the commit that started them. It may block.
 *
 * <p>One instance serves all tasks concurrently. Its constructor takes an {@link Environment} or
 * nothing.
 */
@FunctionalInterface
public interface TaskRunner {
  /**
   * Runs {@code task} and returns its result. An exception causes a retry with backoff, except that
   * {@link RefusedException} fails the task. The thread is interrupted at the task timeout, and
   * when the object leaves this node, after which the result is ignored.
   */
  byte[] run(Task task) throws Exception;
}

package dev.tenure.api;

/** How a task ended. */
public sealed interface TaskResult {
  Task task();

  record Succeeded(Task task, byte[] value) implements TaskResult {}

  /** The runner refused the task, or threw in every attempt. */
  record Failed(Task task, String message) implements TaskResult {}
}

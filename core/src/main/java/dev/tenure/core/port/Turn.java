package dev.tenure.core.port;

/** One execution of an object's application code. */
public interface Turn {
  /** Runs on any thread, touches only the object's private state, and never throws. */
  void run();

  /** Runs on the loop after {@link #run} has returned. */
  void complete();

  /** Runs on the loop, before {@link #complete}, if {@link #run} had to be left on its thread. */
  default void handleDetached(Runnable interruptThread) {}

  /** Reports how long a slow turn ran, without its time in queues, before {@link #complete}. */
  default void recordRunNanos(long nanos) {}

  /** Whether {@link #run} is expected to block, so that it should start on another thread. */
  default boolean isSlow() {
    return false;
  }
}

package dev.tenure.node.gateway;

import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;

/**
 * Carries calls from one thread to another, in order. All calls of one iteration of the sender's
 * loop travel as one task, so they cost at most one wake-up.
 *
 * <p>Thread: {@link #add} is called by the sending thread only.
 */
final class BatchChannel {
  private static final int INITIAL_CAPACITY = 16;

  private final Executor endOfIteration;
  private final Executor receiver;
  private final Consumer<Throwable> onFailure;
  private final Runnable sendTask = this::sendBatch;

  /** Holds each action followed by its argument, so that a call allocates nothing. */
  private Object[] batch = new Object[INITIAL_CAPACITY];

  private int size;

  /**
   * {@code endOfIteration} runs a task on the sending thread after the work that is ready now.
   * {@code onFailure} takes what a call throws, on the receiving thread. Netty would only log it,
   * and the rest of the batch would be lost.
   */
  BatchChannel(Executor endOfIteration, Executor receiver, Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
    this.endOfIteration = endOfIteration;
    this.receiver = receiver;
  }

  <T> void add(Consumer<T> action, T argument) {
    if (size == 0) {
      endOfIteration.execute(sendTask);
    } else if (size == batch.length) {
      batch = Arrays.copyOf(batch, 2 * size);
    }
    batch[size++] = action;
    batch[size++] = argument;
  }

  void add(Runnable task) {
    add(Runnable::run, task);
  }

  private void sendBatch() {
    Object[] calls = batch;
    int callsSize = size;
    batch = new Object[Math.max(INITIAL_CAPACITY, size)];
    size = 0;
    try {
      receiver.execute(() -> runCalls(calls, callsSize));
    } catch (RejectedExecutionException _) {
      // The receiving thread has stopped, and its connections are closed.
    }
  }

  @SuppressWarnings("unchecked") // add() pairs each action with an argument of its type.
  private void runCalls(Object[] calls, int size) {
    for (int index = 0; index < size; index += 2) {
      try {
        ((Consumer<Object>) calls[index]).accept(calls[index + 1]);
      } catch (RuntimeException | Error e) {
        onFailure.accept(e);
      }
    }
  }
}

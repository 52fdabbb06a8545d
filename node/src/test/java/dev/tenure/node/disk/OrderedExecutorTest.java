package dev.tenure.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class OrderedExecutorTest {
  private static final int BATCH_COUNT = 500;
  private static final int BATCH_SIZE = 4;

  /** As on a loop, an inline operation runs only after the others of its batch are submitted. */
  @Test
  void keepsTheOrderOfInlineAndQueuedOperations() throws InterruptedException {
    var random = new Random(1);
    List<Integer> order = new ArrayList<>();
    Queue<Runnable> inlineOperations = new ArrayDeque<>();
    var completions = new Semaphore(0);
    int inlineCount = 0;
    try (var executor = new OrderedExecutor(Executors.newSingleThreadExecutor())) {
      for (int index = 0; index < BATCH_COUNT * BATCH_SIZE; index++) {
        int number = index;
        Runnable operation =
            () -> {
              order.add(number);
              completions.release();
            };
        if (index == 0 || random.nextBoolean()) {
          executor.executeInline(operation, inlineOperations::add);
        } else {
          executor.execute(operation);
        }
        if (index % BATCH_SIZE == BATCH_SIZE - 1) {
          assertThat(inlineOperations).hasSizeLessThanOrEqualTo(1);
          for (; !inlineOperations.isEmpty(); inlineCount++) {
            inlineOperations.remove().run();
          }
          completions.acquire(BATCH_SIZE);
        }
      }
    }

    assertThat(order).isEqualTo(IntStream.range(0, BATCH_COUNT * BATCH_SIZE).boxed().toList());
    assertThat(inlineCount).isPositive();
  }
}

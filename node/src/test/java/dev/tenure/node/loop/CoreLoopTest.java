package dev.tenure.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.port.Turn;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CoreLoopTest {
  private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
  private final CoreLoop loop = CoreLoop.start("test-loop", fatalError::complete);

  private record TestTurn(
      boolean isSlow, Runnable body, Consumer<Runnable> onDetached, Runnable onComplete)
      implements Turn {
    TestTurn(Runnable body, Runnable onComplete) {
      this(false, body, _ -> {}, onComplete);
    }

    @Override
    public void run() {
      body.run();
    }

    @Override
    public void complete() {
      onComplete.run();
    }

    @Override
    public void handleDetached(Runnable interruptThread) {
      onDetached.accept(interruptThread);
    }
  }

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void flushesBetweenSlowTasksAndRunsTimersAfterThem() {
    var events = new ArrayList<String>();
    var timerEvents = new CompletableFuture<List<String>>();
    loop.execute(
        () -> {
          loop.schedule(1, () -> timerEvents.complete(List.copyOf(events)));
          loop.execute(() -> events.add("last task"));
          loop.deferFlush(() -> events.add("flush"));
          long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(10);
          while (System.nanoTime() < endNanos) {
            Thread.onSpinWait();
          }
        });

    assertThat(timerEvents.join()).containsExactly("flush", "last task");
  }

  @Test
  void runsDeferredTasksBeforeAndAfterTurnsAndFlushesLast() {
    Set<String> events = Collections.synchronizedSet(new LinkedHashSet<>());
    Runnable recordTurn =
        () -> {
          events.add("turn");
          loop.defer(() -> events.add("output"));
        };
    loop.<Boolean>startOperation(
            onDone -> {
              loop.deferFlush(() -> onDone.accept(events.add("flush")));
              loop.defer(
                  () -> {
                    events.add("deferred");
                    loop.defer(() -> events.add("nested"));
                  });
              // On a busy machine, the watchdog may detach even an empty turn.
              loop.submitTurn(new TestTurn(false, () -> {}, _ -> recordTurn.run(), recordTurn));
            })
        .join();

    assertThat(events).containsExactly("deferred", "nested", "turn", "output", "flush");
  }

  @Test
  void runsTimersInDeadlineOrderExceptCancelledOnes() {
    List<String> events = new ArrayList<>();
    loop.<Boolean>startOperation(
            onDone -> {
              loop.schedule(0, () -> events.add("first"));
              loop.schedule(1000, () -> events.add("cancelled")).cancel();
              loop.schedule(Long.MAX_VALUE, () -> events.add("never"));
              loop.schedule(2_000_000, () -> onDone.accept(events.add("last")));
            })
        .join();

    assertThat(events).containsExactly("first", "last");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void blockedTurnDelaysNoOtherTurnAndCanBeInterrupted(boolean isSlow) {
    var interruptThread = new CompletableFuture<Runnable>();
    var completedOnLoop = new CompletableFuture<Boolean>();
    var otherCompleted = new CompletableFuture<Boolean>();
    loop.execute(
        () -> {
          loop.submitTurn(
              new TestTurn(
                  isSlow,
                  CoreLoopTest::blockUntilInterrupted,
                  interruptThread::complete,
                  () -> completedOnLoop.complete(loop.getEventLoop().inEventLoop())));
          loop.submitTurn(new TestTurn(() -> {}, () -> otherCompleted.complete(true)));
        });

    otherCompleted.join();
    assertThat(completedOnLoop).isNotDone();
    interruptThread.join().run();

    assertThat(completedOnLoop.join()).isTrue();
    assertThat(fatalError).isNotDone();
  }

  @Test
  void completesEachTurnOnceWhenDurationsStraddleTheWatchdogLimit() {
    int turnCount = 200;
    List<Integer> completed = new ArrayList<>();
    loop.<Boolean>startOperation(
            onDone -> {
              for (int index = 0; index < turnCount; index++) {
                int turnIndex = index;
                Runnable onComplete =
                    () -> {
                      completed.add(turnIndex);
                      if (completed.size() == turnCount) {
                        onDone.accept(true);
                      }
                    };
                loop.submitTurn(new TestTurn(() -> spin(turnIndex * 50_000L), onComplete));
              }
            })
        .join();

    assertThat(completed)
        .containsExactlyInAnyOrderElementsOf(IntStream.range(0, turnCount).boxed().toList());
    assertThat(fatalError).isNotDone();
  }

  @Test
  void endlessChainOfTurnsDoesNotStarveOtherEvents() {
    loop.execute(this::submitEndlessTurn);

    CompletableFuture<String> result =
        loop.startOperation(onDone -> loop.runInBackground(() -> "computed", onDone));

    assertThat(result.join()).isEqualTo("computed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"task", "timer", "deferred", "background"})
  void reportsAnExceptionAsFatal(String source) {
    var error = new IllegalStateException(source);
    Runnable throwError =
        () -> {
          throw error;
        };
    loop.execute(
        () -> {
          switch (source) {
            case "timer" -> loop.schedule(0, throwError);
            case "deferred" -> loop.defer(throwError);
            case "background" ->
                loop.runInBackground(
                    () -> {
                      throw error;
                    },
                    _ -> {});
            default -> throwError.run();
          }
        });

    assertThat(fatalError.join()).isSameAs(error);
  }

  private void submitEndlessTurn() {
    loop.submitTurn(new TestTurn(() -> {}, this::submitEndlessTurn));
  }

  private static void blockUntilInterrupted() {
    try {
      new CountDownLatch(1).await();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static void spin(long durationNanos) {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < durationNanos) {
      Thread.onSpinWait();
    }
  }
}

package dev.tenure.node.script;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.port.Turn;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FlushPacerTest {
  private final RecordingScheduler scheduler = new RecordingScheduler();
  private int flushCount;
  private final FlushPacer pacer = new FlushPacer(scheduler, () -> flushCount++);

  @Test
  void delaysNothingOnAQuietNode() {
    scheduler.cpuUtilization = 0.3;

    requestFlushes(2, true);

    assertThat(flushCount).isEqualTo(1);
    assertThat(scheduler.timers).isEmpty();
  }

  @Test
  void holdsSocketMessagesUntilTheEndOfTheIntervalOnABusyNode() {
    requestFlushes(31, true);
    assertThat(flushCount).isZero();
    assertThat(scheduler.delays).containsExactly(Duration.ofMillis(3));

    scheduler.timers.remove().run();
    scheduler.runDeferredTasks();
    assertThat(flushCount).isEqualTo(1);

    requestFlushes(1, true);
    assertThat(scheduler.timers).hasSize(1);
  }

  @Test
  void flushesAFullBatchAndAnUrgentMessageAtOnce() {
    requestFlushes(32, true);
    assertThat(flushCount).isEqualTo(1);

    requestFlushes(1, true);
    requestFlushes(1, false);
    assertThat(flushCount).isEqualTo(2);
  }

  private void requestFlushes(int count, boolean mayWait) {
    IntStream.range(0, count).forEach(_ -> pacer.requestFlush(mayWait));
    scheduler.runDeferredTasks();
  }

  /** Its clock stands at 1 ms into an interval. */
  private static final class RecordingScheduler implements Scheduler {
    final ArrayDeque<Runnable> timers = new ArrayDeque<>();
    final List<Duration> delays = new ArrayList<>();
    private final ArrayDeque<Runnable> deferredTasks = new ArrayDeque<>();
    double cpuUtilization = 0.9;

    void runDeferredTasks() {
      while (!deferredTasks.isEmpty()) {
        deferredTasks.remove().run();
      }
    }

    @Override
    public long getMonotonicNanos() {
      return Duration.ofMillis(-7).toNanos();
    }

    @Override
    public double getCpuUtilization() {
      return cpuUtilization;
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
      delays.add(Duration.ofNanos(delayNanos));
      timers.add(task);
      return Cancellable.NONE;
    }

    @Override
    public void defer(Runnable task) {
      deferredTasks.add(task);
    }

    @Override
    public long getWallMillis() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void execute(Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public <T> void runInBackground(Supplier<T> work, Consumer<T> onResult) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void submitTurn(Turn turn) {
      throw new UnsupportedOperationException();
    }
  }
}

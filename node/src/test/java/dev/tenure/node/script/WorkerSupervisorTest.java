package dev.tenure.node.script;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class WorkerSupervisorTest {
  private final List<String> killReasons = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();
  private final WorkerSupervisor supervisor =
      new WorkerSupervisor(Duration.ofSeconds(10), failures::add);
  private Supplier<CompletableFuture<?>> createAnswer = CompletableFuture::new;
  private Duration cpuTime = Duration.ZERO;
  private int failedStartCount;

  private final WorkerSupervisor.Worker worker =
      new WorkerSupervisor.Worker() {
        @Override
        public CompletableFuture<?> sendPing() {
          return createAnswer.get();
        }

        @Override
        public Duration readCpuTime() {
          return cpuTime;
        }

        @Override
        public int getFailedStartCount() {
          return failedStartCount;
        }

        @Override
        public void killProcess(String reason) {
          killReasons.add(reason);
        }
      };

  @Test
  void killsASilentWorkerOnlyAfterItsOwnWatchdogIsDue() {
    runTicks(30);
    assertThat(killReasons).isEmpty();

    runTicks(1);
    assertThat(killReasons).containsExactly("it has not run for 30 s");
  }

  @Test
  void keepsAWorkerThatRunsABacklog() {
    for (int tick = 0; tick < 100; tick++) {
      cpuTime = cpuTime.plusSeconds(1);
      runTicks(1);
    }

    assertThat(killReasons).isEmpty();
  }

  @Test
  void reportsFailedStartsAndNoExitsAfterAStart() {
    createAnswer = () -> CompletableFuture.failedFuture(new IllegalStateException("exit code 1"));
    failedStartCount = 19;
    runTicks(100);
    assertThat(failures).isEmpty();

    failedStartCount = 20;
    runTicks(1);
    assertThat(failures).containsExactly("a worker has failed to start 20 times in a row");
  }

  @Test
  void cancelsThePingOfAReplacedVersion() {
    var answer = new CompletableFuture<Boolean>();
    createAnswer = () -> answer;
    runTicks(1);

    supervisor.tick(List.of());

    assertThat(answer).isCancelled();
  }

  private void runTicks(int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      supervisor.tick(List.of(worker));
    }
  }
}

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

  private final WorkerSupervisor.Worker worker =
      new WorkerSupervisor.Worker() {
        @Override
        public CompletableFuture<?> sendPing() {
          return createAnswer.get();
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
    assertThat(killReasons).containsExactly("it has not answered for 30 s");
  }

  @Test
  void reportsOnlyConsecutiveFailures() {
    Supplier<CompletableFuture<?>> createFailure =
        () -> CompletableFuture.failedFuture(new IllegalStateException("exit code 1"));
    createAnswer = createFailure;
    runTicks(19);
    createAnswer = () -> CompletableFuture.completedFuture(true);
    runTicks(1);
    createAnswer = createFailure;
    runTicks(19);
    assertThat(failures).isEmpty();

    runTicks(10);
    assertThat(failures).singleElement().asString().endsWith("exit code 1");
    assertThat(killReasons).isEmpty();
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

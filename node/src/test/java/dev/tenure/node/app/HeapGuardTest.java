package dev.tenure.node.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class HeapGuardTest {
  /** Runs in a JVM of its own, with a live heap of about 13% and a step of 12% that is garbage. */
  static final class Probe {
    private static final List<byte[]> ARRAYS = new ArrayList<>();

    static void main() throws InterruptedException {
      ARRAYS.add(new byte[getHeapBytes(12)]);
      HeapGuard.watchThread(Thread.currentThread());
      allocateGarbage(12);
      long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
      while (HeapGuard.hasRoomFor(getHeapBytes(52)) && System.nanoTime() - deadlineNanos < 0) {
        // The step has not been sampled yet.
        Thread.sleep(10);
      }
      printRoom(52);
      // The garbage forces a collection, and is smaller than the sampled step.
      allocateGarbage(10);
      printRoom(43);
      allocateGarbage(10);
      printRoom(65);
    }

    private static void printRoom(int percent) {
      System.out.println(percent + "%: " + HeapGuard.hasRoomFor(getHeapBytes(percent)));
    }

    private static void allocateGarbage(int percent) {
      ARRAYS.add(new byte[getHeapBytes(percent)]);
      ARRAYS.removeLast();
    }

    private static int getHeapBytes(int percent) {
      return (int) (Runtime.getRuntime().maxMemory() / 100 * percent);
    }
  }

  @Test
  void allowsOnlyTheMarginForAStepBetweenTheThresholds() throws IOException {
    Process probe =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:+UseSerialGC",
                "-XX:-UseTLAB",
                "-cp",
                System.getProperty("java.class.path"),
                Probe.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(probe.getInputStream().readAllBytes(), UTF_8).lines())
        .containsSequence("52%: false", "43%: true", "65%: false");
  }
}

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

  /** Makes small copies while the sampler cannot run, and then lets it take its late sample. */
  static final class LateSampleProbe {
    @SuppressWarnings("LockOnNonEnclosingClassLiteral")
    static void main() throws InterruptedException {
      Probe.ARRAYS.add(new byte[Probe.getHeapBytes(12)]);
      synchronized (HeapGuard.class) {
        HeapGuard.watchThread(Thread.currentThread());
        for (int count = 0; count < 15; count++) {
          Probe.allocateGarbage(1);
          var _ = HeapGuard.hasRoomFor(0);
        }
      }
      Thread.sleep(100);
      Probe.printRoom(52);
    }
  }

  @Test
  void allowsOnlyTheMarginForAStepBetweenTheThresholds() throws IOException {
    assertThat(runProbe(Probe.class)).containsSequence("52%: false", "43%: true", "65%: false");
  }

  @Test
  void takesTheHostsCopiesForSeparateStepsIfTheSamplerIsLate() throws IOException {
    assertThat(runProbe(LateSampleProbe.class)).contains("52%: true");
  }

  private static List<String> runProbe(Class<?> mainClass) throws IOException {
    Process probe =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:+UseSerialGC",
                "-XX:-UseTLAB",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName())
            .redirectErrorStream(true)
            .start();

    return new String(probe.getInputStream().readAllBytes(), UTF_8).lines().toList();
  }
}

package dev.tenure.node.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Optional;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class AddressSpaceHolderTest {
  private static final String PREFIX = "holder=";

  /** Prints the holder's process id, or 0, and runs until it is killed or its input ends. */
  static final class HeldProcess {
    private HeldProcess() {}

    public static void main(String[] arguments) throws Throwable {
      lockStandardOutput();
      try (var _ = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        System.out.println(PREFIX + AddressSpaceHolder.start().orElse(0));
        var _ = System.in.readAllBytes();
      }
    }

    /** A holder that waited for this lock of the C library would outlive the process. */
    private static void lockStandardOutput() throws Throwable {
      Linker linker = Linker.nativeLinker();
      Optional<MemorySegment> variable = linker.defaultLookup().find("stdout");
      if (variable.isPresent()) {
        linker
            .downcallHandle(
                linker.defaultLookup().findOrThrow("flockfile"), FunctionDescriptor.ofVoid(ADDRESS))
            .invokeExact(variable.get().reinterpret(ADDRESS.byteSize()).get(ADDRESS, 0));
      }
    }
  }

  /** The holder has the descriptors of its thread, on which ZGC may have to grow the heap. */
  @ParameterizedTest
  @CsvSource({"-XX:+UseG1GC, pipe", "-XX:+UseZGC, /memfd pipe"})
  void holderHasOnlyItsPipeAndTheHeapAndEndsWithItsProcess(String collector, String expectedKinds)
      throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                collector,
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                HeldProcess.class.getName())
            .redirectErrorStream(true)
            .start();
    Path holder;
    try {
      String line =
          process
              .inputReader()
              .lines()
              .filter(text -> text.startsWith(PREFIX))
              .findFirst()
              .orElseThrow();
      assumeTrue(!line.equals(PREFIX + 0), "this system lacks clone or close_range");
      holder = Path.of("/proc", line.substring(PREFIX.length()));

      try (var descriptors = Files.list(holder.resolve("fd"))) {
        var kinds = new ArrayList<String>();
        for (Path link : descriptors.toList()) {
          kinds.add(Files.readSymbolicLink(link).toString().split(":", 2)[0]);
        }
        assertThat(kinds).containsExactlyInAnyOrder(expectedKinds.split(" "));
      }
      assertThat(isRunning(holder)).isTrue();
    } finally {
      process.destroyForcibly().waitFor();
    }

    while (isRunning(holder)) {
      Thread.sleep(10);
    }
  }

  /** An orphan stays a zombie in a container whose first process reaps nothing. */
  private static boolean isRunning(Path processDirectory) {
    try {
      String status = Files.readString(processDirectory.resolve("stat"));
      return !status.contains(") Z ") && !status.contains(") X ");
    } catch (IOException _) {
      return false;
    }
  }
}

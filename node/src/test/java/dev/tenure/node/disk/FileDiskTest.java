package dev.tenure.node.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.port.Disk;
import dev.tenure.node.common.OperatorException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FileDiskTest {
  private static final int BLOCK = Disk.BLOCK_BYTES;

  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource(SyncMode.class)
  void writesBlocksIntoAZeroFilledFile(SyncMode mode) throws IOException {
    int length = (5 << 20) + BLOCK;
    var content = new byte[length + 100];
    new Random(1).nextBytes(content);
    var expected = new byte[length + 3 * BLOCK];
    System.arraycopy(content, 0, expected, BLOCK, length);

    try (FileDisk disk = openDisk(mode)) {
      runAction(done -> disk.allocateFile("a", expected.length, done));
      runAction(done -> disk.writeAndSync("a", BLOCK, content, length, done));

      assertThat(readFile(disk, "a")).isEqualTo(expected);
      for (int offset : new int[] {0, BLOCK + 7, expected.length - 5}) {
        assertThat(
                FileDiskTest.<byte[]>waitForResult(done -> disk.readRange("a", offset, 9000, done)))
            .extracting("value")
            .isEqualTo(
                Arrays.copyOfRange(expected, offset, Math.min(offset + 9000, expected.length)));
      }
    }
  }

  @ParameterizedTest
  @EnumSource(SyncMode.class)
  void writesIntoAFileWhoseZeroFillEndedEarly(SyncMode mode) throws IOException {
    var content = new byte[BLOCK];
    new Random(1).nextBytes(content);
    var expected = new byte[(1 << 20) + BLOCK];
    System.arraycopy(content, 0, expected, BLOCK, BLOCK);

    try (FileDisk disk = openDisk(mode)) {
      SyncMode supportedMode =
          BlockWriter.supportsDirectIo(directory.resolve("probe")) ? mode : SyncMode.BUFFERED;
      BlockWriter.createZeroFilled(
          directory.resolve("a"), expected.length, supportedMode, () -> true);
      runAction(done -> disk.writeAndSync("a", BLOCK, content, BLOCK, done));

      assertThat(readFile(disk, "a")).isEqualTo(expected);
    }
  }

  @Test
  void skipsTheZeroFillAfterLargeSyncs() throws IOException {
    var content = new byte[4 << 20];
    try (FileDisk disk = openDisk(SyncMode.BUFFERED)) {
      runAction(done -> disk.allocateFile("a", content.length, done));
      for (int count = 0; count < 4; count++) {
        runAction(done -> disk.writeAndSync("a", 0, content, content.length, done));
      }
      runAction(done -> disk.allocateFile("b", content.length, done));

      assertThat(readFile(disk, "b")).isEqualTo(content);
      assertThat(readAllocatedBytes("b")).isLessThan(content.length / 2);
    }
  }

  @ParameterizedTest
  @EnumSource(SyncMode.class)
  void writesIntoTheNewFileAfterANameIsReused(SyncMode mode) throws IOException {
    var content = new byte[BLOCK];
    try (FileDisk disk = openDisk(mode)) {
      for (byte generation = 1; generation <= 2; generation++) {
        content[0] = generation;
        runAction(done -> disk.allocateFile("a", BLOCK, done));
        runAction(done -> disk.writeAndSync("a", 0, content, BLOCK, done));

        assertThat(readFile(disk, "a")).isEqualTo(content);
      }
    }
  }

  @Test
  void runsOperationsInOrderAndRemovesIncompleteFiles() throws IOException {
    Files.write(directory.resolve("incomplete.tmp"), new byte[1]);
    try (FileDisk disk = openDisk(SyncMode.DIRECT)) {
      disk.writeFile("a", new byte[] {1}, _ -> {});
      disk.writeFile("b", new byte[] {2}, _ -> {});
      disk.writeFile("a", new byte[] {3}, _ -> {});
      disk.deleteFile("b", _ -> {});

      assertThat(waitForResult(disk::listFiles)).isEqualTo(new Disk.Success<>(List.of("a")));
      assertThat(readFile(disk, "a")).containsExactly(3);
      assertThat(FileDiskTest.<byte[]>waitForResult(done -> disk.readFile("b", done)))
          .isInstanceOfSatisfying(
              Disk.Failure.class,
              failure -> assertThat(failure.cause()).isEqualTo(Disk.Cause.NOT_FOUND));
      assertThat(directory.resolve("incomplete.tmp")).doesNotExist();
    }
  }

  @Test
  void locksTheDataDirectoryUntilItIsClosed() throws IOException {
    Path path = directory.resolve("new/data");
    try (DataDirectory first = DataDirectory.open(path)) {
      assertThat(first.getJournalPath()).isDirectory();
      assertThatThrownBy(() -> DataDirectory.open(path))
          .isInstanceOf(OperatorException.class)
          .hasMessageContaining("in use by another process");
    }
    DataDirectory.open(path).close();
  }

  private FileDisk openDisk(SyncMode mode) throws IOException {
    return new FileDisk(directory, mode, Runnable::run, _ -> {});
  }

  private long readAllocatedBytes(String name) throws IOException {
    Process du = new ProcessBuilder("du", "-k", directory.resolve(name).toString()).start();
    try (var output = du.inputReader()) {
      return Long.parseLong(output.readLine().split("\\s", 2)[0]) << 10;
    }
  }

  private static byte[] readFile(Disk disk, String name) {
    Disk.Result<byte[]> result = waitForResult(done -> disk.readFile(name, done));
    return ((Disk.Success<byte[]>) result).value();
  }

  private static void runAction(Consumer<Consumer<Disk.Result<Disk.Done>>> action) {
    assertThat(waitForResult(action)).isInstanceOf(Disk.Success.class);
  }

  private static <T> Disk.Result<T> waitForResult(Consumer<Consumer<Disk.Result<T>>> operation) {
    var result = new CompletableFuture<Disk.Result<T>>();
    operation.accept(result::complete);
    return result.join();
  }
}

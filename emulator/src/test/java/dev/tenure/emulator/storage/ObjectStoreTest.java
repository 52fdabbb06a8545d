package dev.tenure.emulator.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tenure.emulator.storage.ObjectStore.StoredObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ObjectStoreTest {
  private static final int LOG_FILE_BYTES = 4096;
  private static final int BLOB_BYTES = 100_000;

  @TempDir Path directory;

  @Test
  void matchesAMapThroughCompactionsAndRestarts() throws IOException {
    var random = new Random(1);
    Map<String, byte[]> expected = new HashMap<>();
    for (int restart = 0; restart < 20; restart++) {
      try (ObjectStore store = openStore()) {
        for (int keyIndex = 0; keyIndex < 40; keyIndex++) {
          assertThat(readBody(store, "k" + keyIndex)).isEqualTo(expected.get("k" + keyIndex));
        }
        for (int step = 0; step < 200; step++) {
          String key = "k" + random.nextInt(40);
          if (random.nextInt(3) == 0) {
            store.delete(key);
            expected.remove(key);
          } else {
            byte[] body = new byte[random.nextInt(20) == 0 ? BLOB_BYTES : random.nextInt(300)];
            random.nextBytes(body);
            store.put(key, body, _ -> true);
            expected.put(key, body);
          }
          if (random.nextInt(100) == 0) {
            store.compact();
          }
        }
      }
    }
  }

  @Test
  void reclaimsTheSpaceOfReplacedDeletedAndRefusedBodies() throws IOException {
    try (ObjectStore store = openStore()) {
      for (int index = 0; index < 200; index++) {
        store.put("lease", new byte[500], _ -> true);
        store.put("segment", new byte[BLOB_BYTES], _ -> true);
        store.put("segment", new byte[BLOB_BYTES], _ -> false);
      }
      store.delete("segment");
      store.compact();
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      assertThat(paths.filter(Files::isRegularFile).mapToLong(path -> path.toFile().length()).sum())
          .isLessThan(2 * LOG_FILE_BYTES);
    }
  }

  @Test
  void readsWholeVersionsDuringWritesAndCompaction() throws Exception {
    try (ObjectStore store = openStore();
        var executor = Executors.newSingleThreadExecutor()) {
      store.put("key", new byte[1], _ -> true);
      Future<?> writer =
          executor.submit(
              () -> {
                for (int index = 0; index < 1000; index++) {
                  byte[] body = new byte[index % 10 == 0 ? BLOB_BYTES : 1000];
                  Arrays.fill(body, (byte) index);
                  store.put("key", body, _ -> true);
                  store.compact();
                }
                return null;
              });
      while (!writer.isDone()) {
        byte[] body = readBody(store, "key");
        assertThat(body[body.length - 1]).isEqualTo(body[0]);
      }
      writer.get();
    }
  }

  @Test
  void dropsOnlyARecordThatACrashLeftIncomplete() throws IOException {
    try (ObjectStore store = openStore()) {
      store.put("first", new byte[] {1}, _ -> true);
      store.put("second", new byte[20], _ -> true);
    }
    Path log = directory.resolve("1.objects");
    byte[] content = Files.readAllBytes(log);
    for (int missingBytes = 1; missingBytes <= 76; missingBytes++) {
      Files.write(log, Arrays.copyOf(content, content.length - missingBytes));
      try (ObjectStore store = openStore()) {
        store.put("third", new byte[] {3}, _ -> true);
      }
      try (ObjectStore store = openStore()) {
        assertThat(readBody(store, "first")).containsExactly(1);
        assertThat(readBody(store, "second")).isNull();
        assertThat(readBody(store, "third")).containsExactly(3);
      }
    }
  }

  @Test
  void refusesALogWithAnyDamagedByte() throws IOException {
    try (ObjectStore store = openStore()) {
      store.put("key", new byte[5], _ -> true);
    }
    Path log = directory.resolve("1.objects");
    byte[] content = Files.readAllBytes(log);
    for (int index = 0; index < content.length; index++) {
      byte[] damaged = content.clone();
      damaged[index] ^= 0x10;
      Files.write(log, damaged);
      assertThatIOException().isThrownBy(this::openStore).withMessageContaining("1.objects");
    }
  }

  @Test
  void refusesADirectoryThatIsInUse() throws IOException {
    try (ObjectStore _ = openStore()) {
      assertThatIOException().isThrownBy(this::openStore).withMessageContaining("in use");
    }
  }

  private ObjectStore openStore() throws IOException {
    return new ObjectStore(directory, LOG_FILE_BYTES);
  }

  private static byte[] readBody(ObjectStore store, String key) throws IOException {
    for (StoredObject object; (object = store.find(key)) != null; ) {
      byte[] body = store.read(key, object, 0, object.getVersion().size());
      if (body != null) {
        return body;
      }
    }
    return null;
  }
}

package dev.tenure.cli.history;

import dev.tenure.api.ObjectId;
import dev.tenure.cli.Main;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.CommandEnvironment;
import dev.tenure.cli.common.ForwardingBucket;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.head.HeadChange.Amendment;
import dev.tenure.core.storage.head.HeadCommitter;
import dev.tenure.core.storage.head.HeadResult;
import dev.tenure.core.storage.history.BlobUploader;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.history.RecordBuffer;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.emulator.Emulator;
import dev.tenure.node.s3.S3Config;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Gives each test an emulator in this process, and runs commands against it. */
abstract class EmulatedBucketTest {
  record Result(int exitCode, String output, String errorOutput) {
    JsonNode parseJson() {
      return JsonMapper.shared().readTree(output);
    }
  }

  @TempDir Path directory;
  Emulator emulator;

  @BeforeEach
  void startEmulator() throws IOException {
    emulator =
        Emulator.startWithDirectory(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            directory.resolve("bucket"));
  }

  @AfterEach
  void stopEmulator() throws IOException {
    emulator.close();
  }

  Stream<String> listKeys(String prefix) {
    return listKeys("test", prefix).stream();
  }

  List<String> listKeys(String bucketPrefix, String prefix) {
    try (BucketSession session = openSession(bucketPrefix)) {
      return session.listKeys(prefix);
    }
  }

  BucketSession openSession(String bucketPrefix) {
    return BucketSession.openPossiblyEmpty(
        S3Config.createWithKey(
            "s3://tenure/" + bucketPrefix, emulator.getEndpoint(), "test", "test"));
  }

  /** Appends records of one epoch to the history of an object without an owner. */
  static void appendRecords(BucketSession session, ObjectId id, List<WriteRecord> records) {
    ObjectKey key = ObjectKey.of(id);
    StoredHead stored = session.readHead(key);
    Head head = stored.head();
    HistoryConfig config = HistoryConfig.createDefault();
    var buffer = new RecordBuffer(head.manifest().getLast(), config.chunkBytes());
    records.forEach(record -> buffer.add(record, record.encode()));
    Manifest manifest =
        session.await(
            callback ->
                new BlobUploader(session.getStore(), config, key, head.revision())
                    .appendRuns(
                        head.manifest(), buffer.getRuns(), null, config.inlineBytes(), callback));
    Head next = head.advance(manifest, 1).withNewEpoch(id, null, 0);
    session.<HeadResult>await(
        callback ->
            new HeadCommitter(session.getStore(), key)
                .commit(new Amendment(stored, next), callback));
  }

  void putObject(String key, byte[] body) throws IOException, InterruptedException {
    URI uri = emulator.getEndpoint().resolve("/tenure/test/" + key);
    try (var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      client.send(
          HttpRequest.newBuilder(uri).PUT(HttpRequest.BodyPublishers.ofByteArray(body)).build(),
          HttpResponse.BodyHandlers.discarding());
    }
  }

  Path writeBoards(String fileName, int count, String valuePrefix) throws IOException {
    String lines =
        IntStream.range(0, count)
            .mapToObj(index -> createLine("b" + index, valuePrefix + index))
            .collect(Collectors.joining());
    return Files.writeString(directory.resolve(fileName), lines);
  }

  static String createLine(String name, String value) {
    return "{\"type\":\"board\",\"name\":\"%s\",\"entries\":[{\"key\":\"shape/a\",\"text\":\"%s\"}]}\n"
        .formatted(name, value);
  }

  Result run(String... arguments) {
    return runOnPrefix("test", arguments);
  }

  /** Runs {@code command}, and {@code hook} before its first write of {@code hookedKey}. */
  static Result runWithPutHook(String hookedKey, Runnable hook, Supplier<Result> command) {
    CommandEnvironment system = CommandEnvironment.getCurrent();
    InvocationHandler handler =
        (_, method, arguments) -> {
          try {
            Object result = method.invoke(system, arguments);
            return result
                    instanceof
                    CommandEnvironment.StoreConnection(
                        var loop,
                        var bucket,
                        var clock,
                        var isReplica,
                        var closer)
                ? new CommandEnvironment.StoreConnection(
                    loop, addPutHook(bucket, hookedKey, hook), clock, isReplica, closer)
                : result;
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    Class<?>[] types = {CommandEnvironment.class};
    var hooked =
        (CommandEnvironment) Proxy.newProxyInstance(types[0].getClassLoader(), types, handler);
    return ScopedValue.where(CommandEnvironment.CURRENT, hooked).call(command::get);
  }

  private static Bucket addPutHook(Bucket bucket, String hookedKey, Runnable hook) {
    var hasRun = new AtomicBoolean();
    return new ForwardingBucket(bucket) {
      @Override
      public void putConditionally(
          String key, @Nullable String expectedEtag, byte[] body, Consumer<PutResult> callback) {
        if (key.equals(hookedKey) && !hasRun.getAndSet(true)) {
          hook.run();
        }
        super.putConditionally(key, expectedEtag, body, callback);
      }
    };
  }

  Result runOnPrefix(String bucketPrefix, String... arguments) {
    return runWithOutput(new StringWriter(), bucketPrefix, arguments);
  }

  Result runWithOutput(Writer output, String bucketPrefix, String... arguments) {
    var all = new ArrayList<>(List.of(arguments));
    all.addAll(listBucketArguments(bucketPrefix));

    var errorOutput = new StringWriter();
    int exitCode =
        Main.createCommandLine(Map.of())
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errorOutput))
            .execute(all.toArray(String[]::new));
    return new Result(exitCode, output.toString(), errorOutput.toString());
  }

  List<String> listBucketArguments(String bucketPrefix) {
    return List.of(
        "--bucket=s3://tenure/" + bucketPrefix,
        "--endpoint=" + emulator.getEndpoint(),
        "--region=us-east-1",
        "--access-key-id=test",
        "--secret-access-key=test");
  }
}

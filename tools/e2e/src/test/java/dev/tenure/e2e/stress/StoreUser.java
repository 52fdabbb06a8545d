package dev.tenure.e2e.stress;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.e2e.stress.Store.Command;
import dev.tenure.e2e.stress.StoreClient.Answer;
import dev.tenure.harness.cluster.Polling;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.Limits;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The only writer of one object. It runs random operations, and checks each answer against a model.
 */
final class StoreUser {
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(60);
  private static final String SINK = "sink";
  private static final int MAX_WRITE_BYTES = Limits.MAX_TRANSACTION_BYTES - 1024;
  private static final int ITEM_OVERHEAD_BYTES = 96;
  private static final int MAX_KEY_COUNT = 100_000;
  private static final byte[] NO_BODY = {};
  private static final Pattern LOAD_REFUSAL =
      Pattern.compile(
          "needs (\\d+) bytes of memory \\(load\\).* at most (\\d+), of a budget of (\\d+)");

  /** The part of a node's budget that one object can have, from docs/operations/memory.md. */
  private static final int MAX_OBJECT_PERCENT = 55;

  enum Operation {
    PUT,
    APPEND,
    UPLOAD,
    SOCKET_UPLOAD,
    DOWNLOAD,
    GENERATE,
    LIST,
    SUBSCRIBE,
    BROADCAST,
    SEND,
    TASK,
    CALL,
    COPY,
    READ_HISTORY,
    RESTORE,
    CLEAR
  }

  private final StoreClient client;
  private final String name;
  private final SplittableRandom random;
  private final long heapBytes;
  private final Runnable onHeapTooSmall;
  private StoreModel model = new StoreModel();
  private StoreModel earlierModel = new StoreModel();
  private Position earlierPosition = Position.START;
  private long version;
  private long expectedSinkBytes;

  /**
   * A burst of readers or copies asks for up to twice {@code heapBytes}.
   *
   * @param onHeapTooSmall runs when a node refuses to load the object, and the model confirms that
   *     its current size exceeds that node's documented limit
   */
  StoreUser(
      StoreClient client,
      String name,
      SplittableRandom random,
      long heapBytes,
      Runnable onHeapTooSmall) {
    this.onHeapTooSmall = onHeapTooSmall;
    this.client = client;
    this.name = name;
    this.random = random;
    this.heapBytes = heapBytes;
    sendWrite("clear", 1, 0, "-");
    rememberState();
  }

  void runOperation(Operation operation) {
    int messageBytes = drawSize(Limits.MAX_MESSAGE_BYTES);
    int uploadBytes = drawSize(Limits.MAX_MESSAGE_BYTES - 1024);
    String keyName = "key" + random.nextInt(200);
    switch (operation) {
      case PUT -> {
        int size = drawSize(Limits.MAX_VALUE_BYTES);
        sendWrite(
            "put",
            drawItemCount(size, model.listKeys().size() < MAX_KEY_COUNT ? MAX_KEY_COUNT : 10),
            size,
            keyName);
      }
      case APPEND -> appendValues("trail" + random.nextInt(10));
      case UPLOAD -> sendWrite("upload", 1, uploadBytes, keyName);
      case SOCKET_UPLOAD -> {
        var command = new Command(++version, "upload", 1, uploadBytes, keyName);
        settleWrite(
            command,
            client.useSocket(
                name,
                command,
                List.of(new ClientFrame.Send(1, 0, command.createValue(0))),
                Duration.ZERO));
      }
      case DOWNLOAD -> downloadValue();
      case GENERATE -> {
        var command =
            new Command(
                version, "generate", 1, drawSize((int) Math.min(256 << 20, heapBytes / 4)), "-");
        checkReads(
            command, command.size(), Store.computeChecksum("", List.of(command.createValue(0))));
      }
      case LIST ->
          checkReads(createRead("list", "-"), model.getByteCount(), model.computeListChecksum());
      case SUBSCRIBE -> {
        Duration readDelay = drawReadDelay();
        long digest = model.getDigest();
        runBurst(
            2 * model.getByteCount(),
            200,
            _ ->
                checkNumber(
                    client.useSocket(name, createRead("subscribe", "-"), List.of(), readDelay),
                    digest));
      }
      case BROADCAST -> sendWrite("broadcast", drawSize(15), messageBytes, "-");
      case SEND -> sendWrite("send", drawItemCount(messageBytes, 1000), messageBytes, SINK);
      case TASK -> sendWrite("task", drawItemCount(messageBytes, 200), messageBytes, SINK);
      case CALL ->
          checkNumber(
              client.sendWrite(
                  name,
                  new Command(
                      0, "call", drawSize(1000), messageBytes, "callee" + random.nextInt(3)),
                  NO_BODY),
              messageBytes);
      case COPY -> copyObject();
      case READ_HISTORY -> {
        var command = new Command(earlierPosition.sequence(), "digest-at", 0, 0, "-");
        long digest = earlierModel.getDigest();
        runBurst(
            earlierModel.getByteCount(),
            8,
            _ -> checkNumber(client.sendRead(name, command, Duration.ZERO), digest));
        rememberState();
      }
      case RESTORE -> restoreEarlierState();
      case CLEAR -> sendWrite("clear", 1, 0, "-");
    }
  }

  /** Writes and reads a small value. A lack of memory must refuse neither. */
  void drawStroke() {
    Answer written = sendWrite("upload", 1, 200, "key" + random.nextInt(50));
    Answer read = client.sendRead(name, createRead("digest", "-"), Duration.ZERO);
    checkNumber(read, model.getDigest());
    for (Answer answer : List.of(written, read)) {
      assertThat(answer.code())
          .as("a stroke on %s got %s", name, answer.text())
          .isNotIn("overloaded", "limit_exceeded");
    }
  }

  /** Checks the state, empties it, and waits until every message and task has applied once. */
  void checkAndClear() {
    checkNumber(readUntilSuccess(name, createRead("digest", "-")), model.getDigest());
    repeatUntilSuccess("clearing " + name, () -> sendWrite("clear", 1, 0, "-"));
    Polling.waitUntil(
        "the outbox of " + name + " is empty",
        StoreClient.TIMEOUT,
        () ->
            Long.parseLong(readUntilSuccess(SINK, createRead("counter", name)).text())
                >= expectedSinkBytes);
    checkNumber(readUntilSuccess(SINK, createRead("counter", name)), expectedSinkBytes);
  }

  static void runConcurrently(int count, IntConsumer task) {
    runConcurrently(count, Thread.ofVirtual(), task);
  }

  static void runConcurrently(int count, Thread.Builder threads, IntConsumer task) {
    try (var executor = Executors.newThreadPerTaskExecutor(threads.factory())) {
      IntStream.range(0, count)
          .mapToObj(index -> CompletableFuture.runAsync(() -> task.accept(index), executor))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private void appendValues(String keyName) {
    int freeBytes =
        Limits.MAX_VALUE_BYTES - model.getValueLength(Store.DATA_PREFIX + keyName + "-0");
    int size = Math.min(freeBytes, drawSize(1 << 20));
    sendWrite("append", drawItemCount(size, 500), size, keyName);
  }

  private void downloadValue() {
    List<String> keys = model.listKeys();
    if (!keys.isEmpty()) {
      String key =
          random.nextBoolean()
              ? keys.get(random.nextInt(keys.size()))
              : Collections.max(keys, Comparator.comparingInt(model::getValueLength));
      checkReads(
          createRead("download", key.substring(Store.DATA_PREFIX.length())),
          model.getValueLength(key),
          model.computeValueChecksum(key));
    }
  }

  private void copyObject() {
    String prefix = name + "-copy" + ++version + "-";
    long digest = model.getDigest();
    runBurst(
        model.getByteCount(),
        60,
        index -> {
          String target = prefix + index;
          Answer copied = client.sendWrite(target, createRead("copy", name), NO_BODY);
          Answer read = client.sendRead(target, createRead("digest", "-"), Duration.ZERO);
          boolean isEmpty = copied.isRefused() || (!copied.isSuccess() && read.text().equals("0"));
          checkNumber(read, isEmpty ? 0 : digest);
          client.sendWrite(target, createRead("delete", "-"), NO_BODY);
        });
  }

  /** A restore with an unknown outcome can still apply until the owner's deadline for commands. */
  private void restoreEarlierState() {
    Supplier<Answer> restore = () -> client.sendRestore(name, earlierPosition.toString());
    Answer answer = restore.get();
    if (answer.isSuccess()) {
      model = earlierModel.createCopy();
    } else if (!answer.isRefused()) {
      settleVersion();
      Polling.sleep(COMMAND_TIMEOUT);
      settleVersion();
      if (!readUntilSuccess(name, createRead("digest", "-"))
          .text()
          .equals("" + model.getDigest())) {
        model = earlierModel.createCopy();
      }
    }
    checkNumber(client.sendRead(name, createRead("digest", "-"), Duration.ZERO), model.getDigest());
  }

  private void rememberState() {
    earlierPosition = Position.parse(settleVersion().position());
    earlierModel = model.createCopy();
  }

  private Answer sendWrite(String operation, int count, int size, String argument) {
    var command = new Command(++version, operation, count, size, argument);
    Answer answer =
        client.sendWrite(
            name, command, operation.equals("upload") ? command.createValue(0) : NO_BODY);
    settleWrite(command, answer);
    return answer;
  }

  private void settleWrite(Command command, Answer answer) {
    if (answer.isSuccess() || settleVersion().text().equals("" + command.version())) {
      assertThat(answer.isRefused())
          .as("%s was applied to %s after %s", command, name, answer)
          .isFalse();
      model.applyWrite(command);
      expectedSinkBytes +=
          switch (command.operation()) {
            case "send" -> (long) command.count() * command.size();
            case "task" -> command.count();
            default -> 0;
          };
    }
  }

  private Answer settleVersion() {
    return repeatUntilSuccess(
        "settling " + name,
        () -> client.sendWrite(name, new Command(version, "settle", 0, 0, "-"), NO_BODY));
  }

  private Answer readUntilSuccess(String objectName, Command command) {
    return repeatUntilSuccess(
        "reading " + objectName, () -> client.sendRead(objectName, command, Duration.ZERO));
  }

  private Answer repeatUntilSuccess(String description, Supplier<Answer> attempt) {
    return StoreClient.repeatUntilSuccess(
        description,
        () -> {
          Answer answer = attempt.get();
          Matcher refusal = LOAD_REFUSAL.matcher(answer.text());
          if (refusal.find()
              && Long.parseLong(refusal.group(1)) > Long.parseLong(refusal.group(2))
              && model.estimateHeapBytes()
                  > Long.parseLong(refusal.group(3)) / 100 * MAX_OBJECT_PERCENT) {
            onHeapTooSmall.run();
          }
          return answer;
        });
  }

  private void checkReads(Command command, long responseBytes, long expectedChecksum) {
    Duration readDelay = drawReadDelay();
    runBurst(
        responseBytes,
        400,
        _ -> {
          Answer answer = client.sendRead(name, command, readDelay);
          if (answer.isSuccess()) {
            assertThat(answer.checksum()).as("%s of %s", command, name).isEqualTo(expectedChecksum);
          }
        });
  }

  private void checkNumber(Answer answer, long expected) {
    if (answer.isSuccess()) {
      assertThat(answer.text()).as(name).isEqualTo("" + expected);
    }
  }

  private void runBurst(long bytesEach, int maxCount, IntConsumer task) {
    runConcurrently(
        drawSize(Math.clamp(2 * heapBytes / Math.max(1, bytesEach), 1, maxCount)), task);
  }

  private static Command createRead(String operation, String argument) {
    return new Command(0, operation, 0, 0, argument);
  }

  private Duration drawReadDelay() {
    return Duration.ofSeconds(random.nextInt(4) == 0 ? 2 : 0);
  }

  private int drawItemCount(int size, int maxCount) {
    return drawSize(Math.clamp(MAX_WRITE_BYTES / (size + ITEM_OVERHEAD_BYTES), 1, maxCount));
  }

  private int drawSize(int limit) {
    return drawSize(random, limit);
  }

  /** Draws {@code limit} itself, a uniform value or a log-uniform one. */
  static int drawSize(SplittableRandom random, int limit) {
    return switch (random.nextInt(3)) {
      case 0 -> limit;
      case 1 -> 1 + random.nextInt(limit);
      default -> (int) Math.pow(limit, random.nextDouble());
    };
  }
}

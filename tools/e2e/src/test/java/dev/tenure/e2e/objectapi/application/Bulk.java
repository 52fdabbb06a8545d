package dev.tenure.e2e.objectapi.application;

import dev.tenure.api.AccessRule;
import dev.tenure.api.Alarm;
import dev.tenure.api.Codec;
import dev.tenure.api.Connection;
import dev.tenure.api.DurableObject;
import dev.tenure.api.History;
import dev.tenure.api.KeyRange;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.ObjectType;
import dev.tenure.api.RefusedException;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.api.Storage;
import dev.tenure.api.StorageView;
import dev.tenure.api.Task;
import dev.tenure.api.TaskResult;
import dev.tenure.api.TaskRunner;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Uses one feature many times: {@code /VERB/COUNT}. What the host does later is counted in the key
 * {@code done}.
 */
@ObjectType(value = "bulk", access = AccessRule.Public.class, tasks = Bulk.Echo.class)
public final class Bulk implements DurableObject {
  private static final int VALUE_BYTES = 200;
  private static final byte[] PAYLOAD = new byte[VALUE_BYTES];

  private final ObjectContext context;
  private final Storage storage;
  private final List<byte[]> cachedArrays = new ArrayList<>();

  /** Visible, so that the compiler cannot remove the allocations that are stored here. */
  byte[] garbage = PAYLOAD;

  public static final class Echo implements TaskRunner {
    @Override
    public byte[] run(Task task) {
      return task.payload();
    }
  }

  public Bulk(ObjectContext context) {
    this.context = context;
    this.storage = context.getStorage();
  }

  @Override
  public Response onRequest(Request request) {
    List<String> segments = request.getPathSegments();
    String verb = segments.getFirst();
    int count = Integer.parseInt(segments.get(1));
    History history = context.getHistory();
    return switch (verb) {
      case "copy" ->
          context
              .copyFrom(new ObjectId("bulk", segments.get(2)))
              .respondWith(_ -> toResponse(storage.getKeyCount()));
      case "state" ->
          history
              .readStateAt(context.getPosition())
              .respondWith(state -> toResponse(state.storage().getKeyCount()));
      case "writes" ->
          history.readWrites(0, count).respondWith(writes -> toResponse(writes.size()));
      case "call" -> call(count);
      default -> toResponse(runCommand(verb, count));
    };
  }

  @Override
  public void onOpen(Connection connection) {
    connection.subscribe("key/");
    connection.setPresence(PAYLOAD);
  }

  @Override
  public void onAlarm(Alarm alarm) {
    countDone();
  }

  @Override
  public void onTaskResult(TaskResult result) {
    countDone();
  }

  @Override
  public void onDelivery(ObjectId sender, byte[] payload) {
    if (sender.equals(getPartner())) {
      countDone();
    } else {
      context.send(sender, payload);
    }
  }

  @Override
  public byte[] onCall(ObjectId caller, byte[] payload) {
    return payload;
  }

  private long runCommand(String verb, int count) {
    var random = new SplittableRandom(storage.getKeyCount());
    switch (verb) {
      case "done" -> {
        return getDoneCount();
      }
      case "list" -> {
        long listedCount = 0;
        for (StorageView.Entry entry : storage.list("key/")) {
          listedCount += entry.value().length / VALUE_BYTES;
        }
        return listedCount;
      }
      case "put" ->
          repeat(
              count,
              _ -> {
                var value = new byte[VALUE_BYTES];
                random.nextBytes(value);
                storage.put("key/" + storage.getKeyCount(), value);
              });
      case "alarm" -> repeat(count, index -> context.setAlarm("alarm-" + index, context.getTime()));
      case "task" -> repeat(count, _ -> context.startTask("echo", PAYLOAD));
      case "send" -> repeat(count, _ -> context.send(getPartner(), PAYLOAD));
      case "broadcast" -> context.broadcast(PAYLOAD);
      case "clear" -> storage.deleteRange(KeyRange.withPrefix("key/"));
      case "delete" -> context.deleteObject();
      case "spin" -> spin(count);
      case "allocate" -> storage.put("key/huge", new byte[count]);
      case "allocate-matrix" -> garbage = (new byte[count][3][1024])[count - 1][2];
      case "allocate-buffer" -> garbage = ByteBuffer.allocate(count).array();
      case "allocate-copy" -> garbage = Arrays.copyOf(PAYLOAD, count);
      case "allocate-list" -> garbage = new byte[new ArrayList<String>(count).size()];
      case "allocate-text" -> garbage = "ab".repeat(count / 2).getBytes(StandardCharsets.UTF_8);
      case "allocate-in-jdk" -> garbage = new byte[IntStream.range(0, count).toArray()[0]];
      case "retain" -> retainArrays(count);
      case "cache" -> repeat(count, _ -> cachedArrays.add(new byte[100_000]));
      case "discard" -> repeat(count, _ -> garbage = new byte[1 << 20]);
      case "overflow" -> putRecursively(0);
      default -> throw new RefusedException("unknown_verb", verb);
    }
    return storage.getKeyCount();
  }

  private Response call(int remainingCount) {
    return remainingCount == 0
        ? toResponse(0)
        : context.call(getPartner(), PAYLOAD).respondWith(_ -> call(remainingCount - 1));
  }

  /** Writes, and then ignores interrupts for {@code seconds}. */
  private void spin(int seconds) {
    storage.put("key/uncommitted", PAYLOAD);
    long endNanos = System.nanoTime() + Duration.ofSeconds(seconds).toNanos();
    while (System.nanoTime() - endNanos < 0) {
      Thread.onSpinWait();
    }
  }

  /** Writes, and then allocates arrays of {@code byteCount} bytes without end. */
  private void retainArrays(int byteCount) {
    storage.put("key/uncommitted", PAYLOAD);
    Object[] chain = {};
    while (true) {
      chain = new Object[] {chain, new byte[byteCount]};
    }
  }

  /** The stack overflows inside the host's storage code, which has the deepest frames. */
  private void putRecursively(int depth) {
    storage.put("key/depth-" + depth, new byte[0]);
    if (depth < Integer.MAX_VALUE) {
      putRecursively(depth + 1);
    }
  }

  private ObjectId getPartner() {
    return new ObjectId("bulk", context.getId().name() + "-partner");
  }

  private long getDoneCount() {
    return storage.get("done", Codec.LONG).orElse(0L);
  }

  private void countDone() {
    storage.put("done", getDoneCount() + 1, Codec.LONG);
  }

  private static void repeat(int count, IntConsumer action) {
    IntStream.range(0, count).forEach(action);
  }

  private static Response toResponse(long number) {
    return Response.text(200, Long.toString(number));
  }
}

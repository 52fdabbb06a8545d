package dev.tenure.node.script;

import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.session.endpoint.BodyStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/**
 * The streamed bodies that one worker process sends and receives. Their bytes do not pass through a
 * shard. The worker gives its bodies odd ids, and the node gives even ones. A worker that passes on
 * an unread body names its even id, and the bytes then bypass that worker.
 *
 * <p>Invariant: the sender of a body says nothing about it before its first credit.
 *
 * <p>Thread: any, except where a method says otherwise.
 */
final class WorkerStreams {
  private static final String UNKNOWN_STREAM =
      "the body is no longer available: its request has ended, or its sender has failed";

  /** A body that the worker may name. */
  private static final class Entry {
    final long id;
    final BodyStream stream;

    /** Whether the worker has made it the body of a response, which outlives the worker. */
    volatile boolean isPassedOn;

    /** Used on the writer only, like {@code isOpened}. */
    long creditBytes;

    boolean isOpened;

    Entry(long id, BodyStream stream) {
      this.id = id;
      this.stream = stream;
    }
  }

  private final MemoryBudget memory;
  private final Consumer<WorkerProcess.Output> output;
  private final Map<Long, Entry> entries = new ConcurrentHashMap<>();
  private long lastId;
  private volatile @Nullable String closeReason;

  /** {@code output} queues messages for the process's writer. */
  WorkerStreams(MemoryBudget memory, Consumer<WorkerProcess.Output> output) {
    this.memory = memory;
    this.output = output;
  }

  /** Offers {@code stream} to the worker in the property {@code stream}. Thread: the writer. */
  void writeProperty(JsonGenerator json, BodyStream stream) {
    lastId += 2;
    addEntry(new Entry(lastId, stream));
    json.writeObjectPropertyStart("stream").writeNumberProperty("id", lastId);
    if (stream.getLength() != BodyStream.UNKNOWN_LENGTH) {
      json.writeNumberProperty("length", stream.getLength());
    }
    json.writeEndObject();
  }

  /** Returns the body that a request or a response of the worker names, if it names one. */
  @Nullable BodyStream readProperty(JsonNode head, boolean isResponse) {
    JsonNode reference = head.get("stream");
    if (reference == null) {
      return null;
    }
    long id = reference.required("id").longValue();
    Entry entry = entries.get(id);
    if (entry == null) {
      long length = reference.path("length").longValue(BodyStream.UNKNOWN_LENGTH);
      MemoryPurpose purpose = isResponse ? MemoryPurpose.RESPONSE : MemoryPurpose.UPLOAD;
      entry = new Entry(id, new BodyStream(memory, purpose, length, createProducer(id)));
      addEntry(entry);
      if (!isFromWorker(id)) {
        entry.stream.fail(UNKNOWN_STREAM);
      }
    }
    entry.isPassedOn = isResponse;
    return entry.stream;
  }

  private BodyStream.Producer createProducer(long id) {
    return new BodyStream.Producer() {
      @Override
      public void handleCredit(int byteCount) {
        sendMessage(id, "credit", json -> json.writeNumberProperty("byteCount", byteCount));
      }

      @Override
      public void handleCancel(String reason) {
        sendMessage(id, "cancel", json -> json.writeStringProperty("reason", reason));
      }
    };
  }

  private void addEntry(Entry entry) {
    entries.put(entry.id, entry);
    entry.stream.whenFinished(() -> entries.remove(entry.id));
    String reason = closeReason;
    if (reason != null) {
      entry.stream.abort(reason);
    }
  }

  /** Handles a {@code stream} message. Thread: the reader. */
  void handleMessage(JsonNode message, Frame frame) {
    long id = message.required("id").longValue();
    String kind = message.required("kind").stringValue();
    Entry entry = entries.get(id);
    if (entry == null) {
      if (kind.equals("credit")) {
        sendMessage(id, "failure", json -> json.writeStringProperty("reason", UNKNOWN_STREAM));
      }
      return;
    }
    switch (kind) {
      case "data" -> entry.stream.write(frame.copyBytes(message.required("data")));
      case "end" -> entry.stream.end();
      case "failure" -> entry.stream.fail(message.required("reason").stringValue());
      case "cancel" -> entry.stream.abort(message.required("reason").stringValue());
      case "credit" -> {
        int byteCount = message.required("byteCount").intValue();
        output.accept(writer -> addCredit(writer, entry, byteCount));
      }
      default -> throw new IllegalArgumentException("unknown kind of stream message: " + kind);
    }
  }

  private boolean addCredit(FrameWriter frame, Entry entry, int byteCount) {
    entry.creditBytes += byteCount;
    entry.isOpened =
        entry.isOpened
            || entry.stream.tryOpen(() -> output.accept(writer -> writeParts(writer, entry)));
    if (entry.isOpened) {
      return writeParts(frame, entry);
    }
    writeFailure(frame, entry.id, "an earlier attempt has read the body");
    return true;
  }

  /** Writes what the credit allows, which is at most a window. Thread: the writer. */
  private static boolean writeParts(FrameWriter frame, Entry entry) {
    while (true) {
      switch (entry.stream.read((int) Math.min(entry.creditBytes, Integer.MAX_VALUE))) {
        case null -> {
          return true;
        }
        case BodyStream.Data(byte[] bytes, int offset, int length) -> {
          entry.creditBytes -= length;
          startMessage(frame, entry.id, "data").writeName("data");
          frame.writeBytes(bytes, offset, length);
          frame.getJson().writeEndObject();
        }
        case BodyStream.End _ -> {
          startMessage(frame, entry.id, "end").writeEndObject();
          return true;
        }
        case BodyStream.Failure(String reason) -> {
          writeFailure(frame, entry.id, reason);
          return true;
        }
      }
    }
  }

  private static void writeFailure(FrameWriter frame, long id, String reason) {
    startMessage(frame, id, "failure").writeStringProperty("reason", reason).writeEndObject();
  }

  private void sendMessage(long id, String kind, Consumer<JsonGenerator> properties) {
    output.accept(
        frame -> {
          properties.accept(startMessage(frame, id, kind));
          frame.getJson().writeEndObject();
          return true;
        });
  }

  private static JsonGenerator startMessage(FrameWriter frame, long id, String kind) {
    return frame
        .startMessage("stream")
        .writeNumberProperty("id", id)
        .writeStringProperty("kind", kind);
  }

  private static boolean isFromWorker(long id) {
    return id % 2 != 0;
  }

  /** Whether the end of the worker would fail a body. */
  boolean hasOpenStreams() {
    return entries.values().stream()
        .anyMatch(entry -> isFromWorker(entry.id) ? entry.stream.isWritable() : !entry.isPassedOn);
  }

  void checkStalls(long nowMillis) {
    entries.values().forEach(entry -> entry.stream.checkStall(nowMillis));
  }

  /** Fails the bodies that the worker, which has ended, was sending or could have read. */
  void close(String reason) {
    closeReason = reason;
    for (Entry entry : List.copyOf(entries.values())) {
      if (isFromWorker(entry.id)) {
        entry.stream.fail(reason);
      } else if (!entry.isPassedOn) {
        entry.stream.abort(reason);
      }
    }
  }
}

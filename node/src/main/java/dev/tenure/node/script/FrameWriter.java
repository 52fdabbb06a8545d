package dev.tenure.node.script;

import dev.tenure.core.session.endpoint.BodyStream;
import dev.tenure.wire.ByteWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.GatheringByteChannel;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.json.JsonMapper;

/**
 * Collects messages to a worker into one frame: a JSON array, and the bytes that it refers to. See
 * typescript/src/worker/protocol.ts.
 *
 * <p>Thread: one.
 */
final class FrameWriter {
  private final ByteArrayOutputStream text = new ByteArrayOutputStream(1024);
  private final ByteWriter blob = new ByteWriter(256);
  private final JsonGenerator json = JsonMapper.shared().createGenerator(text).writeStartArray();
  private final WorkerStreams streams;

  FrameWriter(WorkerStreams streams) {
    this.streams = streams;
  }

  /** Starts a message, which the caller ends with {@link JsonGenerator#writeEndObject}. */
  JsonGenerator startMessage(String type) {
    return json.writeStartObject().writeStringProperty("t", type);
  }

  JsonGenerator getJson() {
    return json;
  }

  void writeBytes(byte[] bytes) {
    writeBytes(bytes, 0, bytes.length);
  }

  void writeBytes(byte[] bytes, int offset, int length) {
    json.writeStartArray().writeNumber(blob.size()).writeNumber(length).writeEndArray();
    blob.writeRaw(bytes, offset, length);
  }

  /** Writes the property {@code body}, and {@code stream} if that takes its place. */
  void writeBody(byte[] body, @Nullable BodyStream stream) {
    writeBytesProperty("body", body);
    if (stream != null) {
      streams.writeProperty(json, stream);
    }
  }

  void writeBytesProperty(String name, byte[] bytes) {
    json.writeName(name);
    writeBytes(bytes);
  }

  int getByteCount() {
    return text.size() + blob.size();
  }

  /** Ends the frame, and blocks until {@code channel} has taken it. */
  void writeTo(GatheringByteChannel channel) throws IOException {
    json.writeEndArray().close();
    ByteBuffer header = ByteBuffer.allocate(2 * Integer.BYTES);
    header.putInt(Integer.BYTES + getByteCount()).putInt(text.size()).flip();
    ByteBuffer[] parts = {
      header, ByteBuffer.wrap(text.toByteArray()), ByteBuffer.wrap(blob.getBuffer(), 0, blob.size())
    };
    while (parts[1].hasRemaining() || parts[2].hasRemaining()) {
      channel.write(parts);
    }
  }
}

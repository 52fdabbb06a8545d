package dev.tenure.cli.history;

import dev.tenure.api.ObjectId;
import dev.tenure.core.state.Entry;
import dev.tenure.core.state.StateView;
import java.io.Closeable;
import java.io.Writer;
import java.util.Iterator;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Writes the format of {@link ObjectFileReader}, one object per line.
 *
 * <p>Thread: any.
 */
final class ObjectFileWriter implements Closeable {
  private final JsonGenerator generator;
  private long objectCount;

  /** The caller closes {@code output}. */
  ObjectFileWriter(Writer output) {
    generator =
        JsonMapper.shared()
            .writer()
            .without(StreamWriteFeature.AUTO_CLOSE_TARGET)
            .withRootValueSeparator("")
            .createGenerator(output);
  }

  /** Returns what the line leaves out of {@code state}. */
  synchronized Omissions writeObject(ObjectId id, StateView state) {
    generator
        .writeStartObject()
        .writeNumberProperty("formatVersion", ObjectFileReader.FORMAT_VERSION);
    generator.writeStringProperty("type", id.type()).writeStringProperty("name", id.name());
    generator.writeNumberProperty("schemaVersion", state.getSchemaVersion());
    generator.writeStringProperty("position", state.getPosition().toString());
    Omissions omissions = Omissions.count(state);
    if (!omissions.isEmpty()) {
      generator.writeNumberProperty(Omissions.ALARMS_FIELD, omissions.alarmCount());
      generator.writeNumberProperty(Omissions.OUTBOX_FIELD, omissions.outboxEntryCount());
    }
    generator.writeArrayPropertyStart("entries");
    for (Iterator<Entry> entries = state.scanPrefix(""); entries.hasNext(); ) {
      Entry entry = entries.next();
      generator.writeStartObject().writeStringProperty("key", entry.key());
      generator.writeBinaryProperty("base64", entry.value()).writeEndObject();
    }
    generator.writeEndArray().writeEndObject().writeRaw('\n');
    objectCount++;
    return omissions;
  }

  synchronized long getObjectCount() {
    return objectCount;
  }

  @Override
  public synchronized void close() {
    generator.close();
  }
}

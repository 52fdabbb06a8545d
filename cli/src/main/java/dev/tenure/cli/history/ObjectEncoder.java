package dev.tenure.cli.history;

import dev.tenure.api.Position;
import dev.tenure.cli.common.Output;
import dev.tenure.core.object.model.AlarmRetry;
import dev.tenure.core.object.model.OutboxEntry;
import dev.tenure.core.storage.history.CopyMarks;
import dev.tenure.core.storage.history.Pins;
import dev.tenure.core.storage.maintenance.ExportedEpochs;
import dev.tenure.core.storage.maintenance.ObjectImporter;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.Entry;
import dev.tenure.core.storage.state.HostStateExport;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.OperationBatch;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.node.script.IdScheme;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.FormatVersion;
import java.io.Closeable;
import java.io.Writer;
import java.util.Iterator;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.json.JsonMapper;

/** Writes one object as a line in the format of {@link ObjectParser}. */
final class ObjectEncoder implements Closeable {
  private static final ObjectWriter JSON =
      JsonMapper.shared().writer().without(StreamWriteFeature.AUTO_CLOSE_TARGET);

  private final JsonGenerator generator;

  /** The caller closes {@code output}. */
  ObjectEncoder(Writer output) {
    generator = JSON.createGenerator(output);
  }

  @Override
  public void close() {
    generator.close();
  }

  void writeObject(ExportLine line) {
    AppliedWork beforeDeletion = line.beforeDeletion();
    generator.writeStartObject();
    switch (line) {
      case ExportLine.LiveObject object -> writeLiveObject(object);
      case ExportLine.DeletedName name -> {
        writeHeader(
            FormatVersion.ERASURE_LIMIT,
            ObjectParser.DELETED_TYPE,
            name.key().toString(),
            1,
            new Position(name.lastEpoch(), 0));
        generator.writeArrayPropertyStart("entries").writeEndArray();
      }
    }
    if (!beforeDeletion.isEmpty()) {
      var content = new ByteWriter();
      beforeDeletion.write(content);
      generator.writeBinaryProperty(
          "appliedWork",
          ObjectParser.APPLIED_WORK_ENVELOPE.wrap(content, FormatVersion.APPLIED_WORK));
    }
    generator.writeEndObject().writeRaw('\n');
  }

  private void writeHeader(
      int formatVersion, String type, String name, int schemaVersion, Position position) {
    generator.writeNumberProperty("formatVersion", formatVersion);
    generator.writeStringProperty("type", type).writeStringProperty("name", name);
    generator.writeNumberProperty("schemaVersion", schemaVersion);
    generator.writeStringProperty("position", position.toString());
  }

  private void writeLiveObject(ExportLine.LiveObject object) {
    StateView state = object.state();
    int formatVersion =
        object.beforeDeletion().isEmpty() ? FormatVersion.BASELINE : FormatVersion.APPLIED_WORK;
    writeHeader(
        object.idScheme() != null ? FormatVersion.V6 : formatVersion,
        object.id().type(),
        object.id().name(),
        state.getSchemaVersion(),
        state.getPosition());
    if (object.idScheme() != null) {
      generator.writeBooleanProperty("distinctIds", object.idScheme() == IdScheme.DISTINCT);
    }
    generator.writeArrayPropertyStart("entries");
    CopyMarks.getVisibleStorage(state).scanPrefix("").forEachRemaining(this::writeEntry);
    generator.writeEndArray();
    writeUnlessEmpty("alarms", state.scanAlarms(), this::writeAlarm);
    writeUnlessEmpty("outbox", state.scanOutbox(0), this::writeOutboxEntry);
    writeUnlessEmpty(
        "hostState",
        Stream.concat(
                HostStateExport.createBatches(state, ObjectImporter.PRINCIPAL).stream()
                    .map(ObjectEncoder::removeHistoryKeys),
                object.epochs().createBatch(state).stream())
            .iterator(),
        batch -> generator.writeBinary(ObjectParser.HOST_STATE_ENVELOPE.wrap(batch.encode())));
  }

  /** An export has no history for a pin to refer to. */
  private static OperationBatch removeHistoryKeys(OperationBatch batch) {
    return new OperationBatch(
        batch.principal(),
        batch.operations().stream()
            .filter(
                operation ->
                    !(operation instanceof Operation.SystemPut put && put.key().equals(Pins.KEY)))
            .filter(operation -> !ExportedEpochs.isImportKey(operation))
            .toList());
  }

  private <T> void writeUnlessEmpty(String field, Iterator<T> elements, Consumer<T> writeElement) {
    if (elements.hasNext()) {
      generator.writeArrayPropertyStart(field);
      elements.forEachRemaining(writeElement);
      generator.writeEndArray();
    }
  }

  private void writeEntry(Entry entry) {
    generator.writeStartObject().writeStringProperty("key", entry.key());
    generator.writeBinaryProperty("base64", entry.value()).writeEndObject();
  }

  private void writeAlarm(Operation.SetAlarm alarm) {
    generator.writeStartObject().writeStringProperty("name", alarm.name());
    generator.writeStringProperty("time", Output.formatTime(alarm.timeMillis()));
    AlarmRetry retry = AlarmRetry.decode(alarm);
    if (retry.failureCount() > 0) {
      generator.writeStringProperty("originalTime", Output.formatTime(retry.originalMillis()));
      generator.writeNumberProperty("failureCount", retry.failureCount());
    }
    generator.writeEndObject();
  }

  private void writeOutboxEntry(Operation.AddOutboxEntry stored) {
    generator.writeStartObject().writeNumberProperty("id", stored.id());
    OutboxEntry entry = OutboxEntry.decode(stored);
    switch (entry) {
      case OutboxEntry.OutsideTask task -> {
        generator.writeStringProperty("task", task.name());
        generator.writeStringProperty("taskId", task.taskId().toString());
      }
      case OutboxEntry.Delivery delivery -> {
        generator.writeStringProperty("target", delivery.target().toString());
        generator.writeStringProperty("cluster", delivery.clusterId().toString());
        generator.writeStringProperty("order", delivery.order().toString());
        if (delivery.isSalvaged()) {
          generator.writeBooleanProperty("salvaged", true);
        }
      }
    }
    generator.writeBinaryProperty("base64", entry.payload()).writeEndObject();
  }
}

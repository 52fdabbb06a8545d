package dev.tenure.core.object.model;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.storage.history.Claim;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What an object's outbox holds. The enclosing record or snapshot has the version and checksum. */
public sealed interface OutboxEntry {
  int DELIVERY_TAG = 1;
  int TASK_TAG = 2;
  int SALVAGED_DELIVERY_TAG = 3;

  long id();

  byte[] payload();

  /**
   * A message for another object.
   *
   * @param clusterId the cluster in which it was sent. An import keeps it, because orders of
   *     different clusters cannot be compared.
   * @param order the sender's epoch and entry id. Ids restart after a deletion or a declared loss,
   *     and epochs do not, so the pair always rises.
   * @param isSalvaged whether salvage added it again, possibly behind later messages
   */
  record Delivery(
      long id, ObjectId target, UUID clusterId, Position order, byte[] payload, boolean isSalvaged)
      implements OutboxEntry {
    /** Like salvage, a recovery or an import can return a message behind later ones of the name. */
    public boolean mayFollowLaterMessages(Claim sender) {
      return isSalvaged || order.epoch() <= Math.max(sender.getLastLostEpoch(), sender.baseEpoch());
    }
  }

  /**
   * Work for the type's task runner.
   *
   * @param taskId the id that the application sees. It is stored, so that it survives an import,
   *     and salvage, which may change {@code id}.
   */
  record OutsideTask(long id, UUID taskId, String name, byte[] payload) implements OutboxEntry {}

  default OutboxEntry asSalvaged() {
    return this instanceof Delivery delivery
        ? new Delivery(
            id(), delivery.target(), delivery.clusterId(), delivery.order(), payload(), true)
        : this;
  }

  default byte[] encode() {
    var writer = new ByteWriter();
    switch (this) {
      case Delivery delivery -> {
        writer.writeByte(delivery.isSalvaged() ? SALVAGED_DELIVERY_TAG : DELIVERY_TAG);
        writer.writeString(delivery.target().toString());
        writer.writeUuid(delivery.clusterId()).writePosition(delivery.order());
        writer.writeBytes(delivery.payload());
      }
      case OutsideTask task ->
          writer
              .writeByte(TASK_TAG)
              .writeUuid(task.taskId())
              .writeString(task.name())
              .writeBytes(task.payload());
    }
    return writer.toByteArray();
  }

  /** Returns the target of {@code stored} without copying its payload, or null for a task. */
  static @Nullable ObjectId decodeTarget(Operation.AddOutboxEntry stored) {
    var reader = new ByteReader(stored.payload());
    return reader.readByte() == TASK_TAG ? null : ObjectId.parse(reader.readString());
  }

  static OutboxEntry decode(Operation.AddOutboxEntry stored) {
    var reader = new ByteReader(stored.payload());
    int tag = reader.readByte();
    return tag != TASK_TAG
        ? new Delivery(
            stored.id(),
            ObjectId.parse(reader.readString()),
            reader.readUuid(),
            reader.readPosition(),
            reader.readBytes(),
            tag == SALVAGED_DELIVERY_TAG)
        : new OutsideTask(stored.id(), reader.readUuid(), reader.readString(), reader.readBytes());
  }
}

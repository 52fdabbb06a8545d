package dev.tenure.core.history;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * An object's claim and manifest. Every change raises {@code revision} by one.
 *
 * @param id null for a tombstone, and for {@link #ABSENT}
 * @param owner null once released
 * @param deletedEpoch the epoch of the last deletion; no write up to it is in the history
 * @param schemaVersion the highest schema version of any write
 */
public record Head(
    long revision,
    @Nullable ObjectId id,
    @Nullable IncarnationId owner,
    long epoch,
    long deletedEpoch,
    int schemaVersion,
    List<LossEntry> losses,
    Manifest manifest) {
  /** Stands for the head of an object that was never activated. */
  public static final Head ABSENT = new Head(0, null, null, 0, 0, 0, List.of(), Manifest.EMPTY);

  private static final Envelope ENVELOPE = new Envelope("head", "TNHD", 1, 64 << 20);

  public Position getLastPosition() {
    return manifest.getLast().position();
  }

  /** Returns the next revision, which holds {@code newManifest} and has the same claim. */
  public Head advance(Manifest newManifest, int addedSchemaVersion) {
    int newSchemaVersion = Math.max(schemaVersion, addedSchemaVersion);
    return new Head(
        revision + 1, id, owner, epoch, deletedEpoch, newSchemaVersion, losses, newManifest);
  }

  /** Returns this revision with a new epoch; an import has no {@code newOwner}. */
  public Head withNewEpoch(ObjectId objectId, @Nullable IncarnationId newOwner) {
    return new Head(
        revision, objectId, newOwner, epoch + 1, deletedEpoch, schemaVersion, losses, manifest);
  }

  public Head withoutOwner() {
    return new Head(revision, id, null, epoch, deletedEpoch, schemaVersion, losses, manifest);
  }

  /** Returns this revision with a loss entry for the end of its epoch (R10). */
  public Head withLoss(IncarnationId incarnation, int maxLossCount) {
    var all = new ArrayList<>(losses);
    all.add(new LossEntry(incarnation, epoch, getLastPosition()));
    var latest = List.copyOf(all.subList(Math.max(0, all.size() - maxLossCount), all.size()));
    return new Head(revision, id, owner, epoch, deletedEpoch, schemaVersion, latest, manifest);
  }

  /** Returns the next revision, which keeps only the epoch. */
  public Head createTombstone() {
    return new Head(revision + 1, null, null, epoch, epoch, 0, List.of(), Manifest.EMPTY);
  }

  /** Encodes the head. With the revision, {@code writerId} makes the body unique (R4). */
  public byte[] encode(ObjectKey objectKey, UUID writerId) {
    var writer = new ByteWriter(256 + manifest.inline().length());
    objectKey.write(writer);
    writer.writeUuid(writerId).writeVarint(revision);
    Fields.writeOptional(writer, id, Fields::writeObjectId);
    Fields.writeOptional(writer, owner, (value, target) -> target.writeUuid(value.value()));
    writer.writeVarint(epoch).writeVarint(deletedEpoch).writeVarint(schemaVersion);
    Fields.writeList(writer, losses, LossEntry::write);
    manifest.write(writer);
    return ENVELOPE.wrap(writer);
  }

  /** Decodes a head, or throws a {@link MalformedDataException} that names its key. */
  public static Head decode(ObjectKey objectKey, byte[] stored) {
    return BlobCodec.decode(
        ENVELOPE, HistoryKeys.getHeadKey(objectKey), objectKey, stored, Head::read);
  }

  private static Head read(ByteReader reader) {
    reader.readUuid();
    return new Head(
        reader.readVarint(),
        Fields.readOptional(reader, Fields::readObjectId),
        Fields.readOptional(reader, source -> new IncarnationId(source.readUuid())),
        reader.readVarint(),
        reader.readVarint(),
        Fields.readCount(reader),
        Fields.readList(reader, LossEntry::read),
        Manifest.read(reader));
  }
}

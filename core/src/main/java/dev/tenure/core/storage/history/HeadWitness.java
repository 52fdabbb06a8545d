package dev.tenure.core.storage.history;

import dev.tenure.api.Position;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.port.Bucket;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A second record of how far an object's head has come (R18). It is written only after that head,
 * so a head that is missing or behind it was lost or rolled back. It may lag, or be missing.
 *
 * @param owner that of the head, so that a command finds it without the head
 * @param deletedEpoch the highest {@link Claim#deletedEpoch} of the heads so far; negative if the
 *     stored witness has none
 */
public record HeadWitness(
    long epoch, Position lastPosition, @Nullable IncarnationId owner, long deletedEpoch) {
  public static final String PREFIX = "witnesses/";
  public static final HeadWitness ABSENT = of(Head.ABSENT);

  /** A damaged witness still shows that the object had a head. */
  private static final HeadWitness DAMAGED = new HeadWitness(1, Position.START, null);

  private static final Envelope ENVELOPE = new Envelope("witness", "TNHW", 64);

  private static final long UNKNOWN_EPOCH = -1;
  private static final int OWNER_BYTES = 16;

  public HeadWitness(long epoch, Position lastPosition, @Nullable IncarnationId owner) {
    this(epoch, lastPosition, owner, UNKNOWN_EPOCH);
  }

  public static HeadWitness of(Head head) {
    return new HeadWitness(
        head.epoch(), head.getLastPosition(), head.owner(), head.claim().deletedEpoch());
  }

  /** Returns the object of a witness's key; empty for a key that Tenure did not write. */
  public static Optional<ObjectKey> parseKey(String key) {
    return HistoryKeys.parseHeadKey(key.replaceFirst(PREFIX, HistoryKeys.HEAD_PREFIX));
  }

  public static void read(
      BucketClient bucket, ObjectKey objectKey, Consumer<HeadWitness> callback) {
    bucket.get(PREFIX + objectKey, found -> callback.accept(decode(found)));
  }

  public static void read(HistoryStore store, ObjectKey objectKey, Consumer<HeadWitness> callback) {
    read(store.getBucket(), objectKey, callback);
  }

  /** If this witness was read after {@code head}, the head may merely be stale. */
  public boolean isAheadOf(Head head) {
    return epoch > head.epoch() || head.findUnexplainedLoss(lastPosition) != null;
  }

  /** Whether the key is missing or damaged, so that {@link #owner} says nothing. */
  public boolean isUnknown() {
    return equals(ABSENT) || equals(DAMAGED);
  }

  /** Whether no deletion or import lies between {@code earlierEpoch} and {@code laterEpoch}. */
  public boolean excludesDeletion(long earlierEpoch, long laterEpoch) {
    return deletedEpoch != UNKNOWN_EPOCH && deletedEpoch < earlierEpoch && laterEpoch <= epoch;
  }

  /** Stores this witness, unless the bucket has one that is as far. */
  public void store(BucketClient bucket, ObjectKey objectKey, Runnable onDone) {
    bucket.get(PREFIX + objectKey, found -> replace(bucket, PREFIX + objectKey, found, onDone));
  }

  /** Like {@link #store}, without the read, for an object that probably has no witness. */
  void create(BucketClient bucket, ObjectKey objectKey, Runnable onDone) {
    replace(bucket, PREFIX + objectKey, Optional.empty(), onDone);
  }

  private void replace(
      BucketClient bucket, String key, Optional<Bucket.Found> found, Runnable onDone) {
    HeadWitness stored = decode(found);
    HeadWitness merged = mergeWith(stored);
    if (merged.equals(stored)) {
      onDone.run();
      return;
    }
    new ConditionalWriter(bucket)
        .writeOrRecreate(
            key,
            found.map(Bucket.Found::etag).orElse(null),
            merged.encode(),
            () -> {},
            outcome -> {
              if (outcome instanceof ConditionalWriter.Superseded(Bucket.Found current)) {
                replace(bucket, key, Optional.of(current), onDone);
              } else {
                onDone.run();
              }
            });
  }

  /** Within an epoch, the sequence only rises and a release is final. */
  private HeadWitness mergeWith(HeadWitness stored) {
    if (epoch != stored.epoch) {
      return epoch > stored.epoch ? withDeletionsOf(stored) : stored.withDeletionsOf(this);
    }
    return new HeadWitness(
        epoch,
        lastPosition.sequence() > stored.lastPosition.sequence()
            ? lastPosition
            : stored.lastPosition,
        stored.owner == null ? null : owner,
        Math.max(deletedEpoch, stored.deletedEpoch));
  }

  /** A head that is recovered from a backup does not have the deletions since that backup. */
  private HeadWitness withDeletionsOf(HeadWitness earlier) {
    return deletedEpoch == UNKNOWN_EPOCH
        ? this
        : new HeadWitness(epoch, lastPosition, owner, Math.max(deletedEpoch, earlier.deletedEpoch));
  }

  private byte[] encode() {
    var writer = new ByteWriter().writeVarint(epoch).writePosition(lastPosition);
    if (owner != null) {
      writer.writeUuid(owner.value());
    }
    return ENVELOPE.wrap(deletedEpoch == UNKNOWN_EPOCH ? writer : writer.writeVarint(deletedEpoch));
  }

  private static HeadWitness decode(Optional<Bucket.Found> found) {
    if (found.isEmpty()) {
      return ABSENT;
    }
    try {
      ByteReader reader = ENVELOPE.unwrap(PREFIX, found.get().body());
      return new HeadWitness(
          reader.readVarint(),
          reader.readPosition(),
          reader.getRemaining() >= OWNER_BYTES ? new IncarnationId(reader.readUuid()) : null,
          reader.hasRemaining() ? reader.readVarint() : UNKNOWN_EPOCH);
    } catch (MalformedDataException _) {
      return DAMAGED;
    }
  }
}

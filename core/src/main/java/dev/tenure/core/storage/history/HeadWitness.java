package dev.tenure.core.storage.history;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectIdCodec;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.FormatVersion;
import dev.tenure.wire.MalformedDataException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A second record of how far an object's head has come (R18). It is written only after that head,
 * so a head that is missing or behind it was lost or rolled back. It may lag, or be missing.
 *
 * @param owner that of the head, so that a command finds it without the head
 * @param baseEpoch the highest {@link Claim#baseEpoch} of the heads so far; negative if the stored
 *     witness has none
 * @param erasureLimit the highest of the heads so far. Like {@code id} and {@code epochs}, it is
 *     stored from {@link FormatVersion#ERASURE_LIMIT} on.
 * @param id null for a tombstone
 * @param epochs the epoch table of the history that ends at {@code lastPosition}
 * @param losses those of the head, which judge the positions that precede {@code epochs}
 * @param minRevision the heads of {@code epoch} below it may reach deleted blobs. A snapshot or a
 *     retention raises it without a write.
 * @param appliedWorkDigest that of the head's {@link Claim#appliedWork}, or 0 if it is unknown
 * @param isOwnerless whether a node has found the head damaged, and no member or log with the
 *     object
 * @param firstRevision the revision of the first head that was recorded in {@code epoch}, or 0
 */
public record HeadWitness(
    long epoch,
    Position lastPosition,
    @Nullable IncarnationId owner,
    long baseEpoch,
    ErasureLimit erasureLimit,
    @Nullable ObjectId id,
    EpochTable epochs,
    List<LossEntry> losses,
    long minRevision,
    long appliedWorkDigest,
    boolean isOwnerless,
    long firstRevision) {

  public static final String PREFIX = "witnesses/";
  public static final HeadWitness ABSENT = of(Head.ABSENT);

  /** A damaged witness still shows that the object had a head. */
  private static final HeadWitness DAMAGED = new HeadWitness(1, Position.START, null);

  private static final Envelope ENVELOPE = new Envelope("witness", "TNHW", 1 << 20);

  private static final long UNKNOWN_EPOCH = -1;
  private static final long UNKNOWN_DIGEST = 0;
  private static final int OWNER_BYTES = 16;

  public HeadWitness(long epoch, Position lastPosition, @Nullable IncarnationId owner) {
    this(epoch, lastPosition, owner, UNKNOWN_EPOCH);
  }

  public HeadWitness(
      long epoch, Position lastPosition, @Nullable IncarnationId owner, long baseEpoch) {
    this(
        epoch,
        lastPosition,
        owner,
        baseEpoch,
        ErasureLimit.NONE,
        null,
        EpochTable.EMPTY,
        List.of(),
        0,
        UNKNOWN_DIGEST,
        false,
        0);
  }

  public static HeadWitness of(Head head) {
    return of(head, 0);
  }

  /** Returns the witness that is stored before blobs that {@code head} has dropped are deleted. */
  public static HeadWitness createForCollection(Head head) {
    return of(head, head.revision());
  }

  private static HeadWitness of(Head head, long minRevision) {
    return new HeadWitness(
        head.epoch(),
        head.getLastPosition(),
        head.owner(),
        head.claim().baseEpoch(),
        head.erasureLimit(),
        head.id(),
        head.manifest().epochs(),
        head.claim().losses(),
        minRevision,
        head.equals(Head.ABSENT) ? UNKNOWN_DIGEST : head.claim().appliedWork().getDigest(),
        false,
        head.revision());
  }

  /** Returns the object of a witness's key; empty for a key that Tenure did not write. */
  public static Optional<ObjectKey> parseKey(String key) {
    return HistoryKeys.parseHeadKey(key.replaceFirst(PREFIX, HistoryKeys.HEAD_PREFIX));
  }

  public static void read(HistoryStore store, ObjectKey objectKey, Consumer<HeadWitness> callback) {
    read(store.getBucket(), objectKey, callback);
  }

  public static void read(
      BucketClient bucket, ObjectKey objectKey, Consumer<HeadWitness> callback) {
    bucket.get(HistoryKeys.getWitnessKey(objectKey), found -> callback.accept(decode(found)));
  }

  /** Reads the higher of the head's and the witness's limit. A damaged key contributes nothing. */
  public static void readErasureLimit(
      HistoryStore store, ObjectKey objectKey, Consumer<ErasureLimit> callback) {
    store.readHead(
        objectKey,
        result ->
            read(
                store,
                objectKey,
                witness ->
                    callback.accept(
                        result instanceof HistoryResult.Success<StoredHead>(StoredHead stored)
                            ? witness.erasureLimit.mergeWith(stored.head().erasureLimit())
                            : witness.erasureLimit)));
  }

  /** If this witness was read after {@code head}, the head may merely be stale. */
  public boolean isAheadOf(Head head) {
    return epoch > head.epoch()
        || (epoch == head.epoch() && head.getLineage().hasLost(lastPosition))
        || (epoch == head.epoch() && minRevision > head.revision())
        || !head.erasureLimit().includes(erasureLimit)
        || isSkippedByClaim(head);
  }

  /**
   * Whether the epoch of {@code head} follows an earlier head than this witness's. A rollback
   * restores an ETag too, so the CAS of such a claim or schema rollback can succeed.
   */
  private boolean isSkippedByClaim(Head head) {
    if (!head.isLive() || epoch > head.epoch()) {
      return false;
    }
    return epoch == head.epoch()
        ? owner != null && head.owner() != null && !owner.equals(head.owner())
        : Math.max(firstRevision, minRevision) >= head.revision()
            || head.getLineage().hasLost(lastPosition);
  }

  /** Whether the writes of a running epoch are all that this witness adds to {@code previous}. */
  public boolean differsOnlyInWrites(HeadWitness previous) {
    return owner != null
        && owner.equals(previous.owner)
        && epoch == previous.epoch
        && baseEpoch == previous.baseEpoch
        && erasureLimit.equals(previous.erasureLimit)
        && losses.equals(previous.losses)
        && appliedWorkDigest == previous.appliedWorkDigest;
  }

  /** Whether the latest head is known to have had other applied work than {@code work}. */
  public boolean contradictsAppliedWork(AppliedWork work) {
    return appliedWorkDigest != UNKNOWN_DIGEST && appliedWorkDigest != work.getDigest();
  }

  /** Whether the key is missing or damaged, so that {@link #owner} says nothing. */
  public boolean isUnknown() {
    return equals(ABSENT) || equals(DAMAGED);
  }

  /** Whether it shows how far the heads have come, unlike one that has replaced a lost witness. */
  public boolean isFromHead() {
    return epoch > DAMAGED.epoch && baseEpoch != UNKNOWN_EPOCH;
  }

  /** Whether it has yet to confirm the claim of {@code head}. */
  public boolean lacksEpochOf(Head head) {
    return isFromHead() && epoch < head.epoch();
  }

  /** Whether it has the epoch and the owner of {@code head}. */
  public boolean confirmsOwner(Head head) {
    return isFromHead() && epoch == head.epoch() && owner != null && owner.equals(head.owner());
  }

  /** Whether no node runs a later epoch, because it would have stored its witness first. */
  public boolean excludesOwner() {
    long deletedEpoch = erasureLimit.deletedEpoch();
    return isOwnerless || (id == null && deletedEpoch > 0 && epoch <= deletedEpoch + 1);
  }

  /** Adds the name, which a node that searches for the object needs. */
  public HeadWitness withId(ObjectId objectId) {
    return withSearchResult(objectId, baseEpoch, false);
  }

  /** Returns the witness of an object that no node runs. It is never {@link #isUnknown}. */
  public HeadWitness markOwnerless(ObjectId objectId) {
    return withSearchResult(objectId, isUnknown() ? 0 : baseEpoch, true);
  }

  private HeadWitness withSearchResult(ObjectId objectId, long newBaseEpoch, boolean hasNoOwner) {
    return new HeadWitness(
        Math.max(DAMAGED.epoch, epoch),
        lastPosition,
        hasNoOwner ? null : owner,
        newBaseEpoch,
        erasureLimit,
        objectId,
        epochs,
        losses,
        minRevision,
        appliedWorkDigest,
        hasNoOwner,
        firstRevision);
  }

  /**
   * Adds the committed write at {@code position}, which the log of {@code writer} may still hold.
   */
  public HeadWitness extendTo(Position position, @Nullable IncarnationId writer) {
    return extendTo(position, writer, position.epoch() == epoch && lastPosition.epoch() < epoch);
  }

  private HeadWitness extendTo(
      Position position, @Nullable IncarnationId writer, boolean startsEpoch) {
    return new HeadWitness(
        position.epoch(),
        position,
        writer,
        isFromHead() ? baseEpoch : UNKNOWN_EPOCH,
        erasureLimit,
        id,
        startsEpoch ? epochs.addSuccessor(lastPosition, position.epoch()) : epochs,
        losses,
        position.epoch() == epoch ? minRevision : 0,
        appliedWorkDigest,
        false,
        position.epoch() == epoch ? firstRevision : 0);
  }

  /** Adds the write at {@code first}, with which {@code heir} has continued this epoch (R22). */
  public HeadWitness extendToHeir(Position first, IncarnationId heir) {
    long lastSequence = first.sequence() - 1;
    if (lastSequence < lastPosition.sequence()) {
      return this;
    }
    HeadWitness inherited =
        lastSequence == lastPosition.sequence()
            ? this
            : extendTo(new Position(epoch, lastSequence), owner);
    return inherited.extendTo(first, heir, true);
  }

  /** Within an epoch, the sequence only rises, and a release or a deletion is final. */
  public HeadWitness mergeWith(HeadWitness stored) {
    if (epoch < stored.epoch) {
      return stored.mergeWith(this);
    }
    boolean isSameEpoch = epoch == stored.epoch;
    HeadWitness furthest =
        isSameEpoch && stored.lastPosition.sequence() > lastPosition.sequence() ? stored : this;
    ErasureLimit limit = stored.erasureLimit.mergeWith(erasureLimit);
    ObjectId knownId = id == null ? stored.id : id;
    boolean hasOlderDigest =
        appliedWorkDigest == UNKNOWN_DIGEST
            || (isSameEpoch && stored.erasureLimit.deletedEpoch() > erasureLimit.deletedEpoch());
    return new HeadWitness(
        epoch,
        furthest.lastPosition,
        isSameEpoch && stored.owner == null ? null : owner,
        baseEpoch == UNKNOWN_EPOCH && !isSameEpoch
            ? UNKNOWN_EPOCH
            : Math.max(baseEpoch, stored.baseEpoch),
        limit,
        epoch <= limit.deletedEpoch() ? null : knownId,
        furthest.epochs.equals(EpochTable.EMPTY) && isSameEpoch ? stored.epochs : furthest.epochs,
        isSameEpoch && stored.losses.size() > losses.size() ? stored.losses : losses,
        isSameEpoch ? Math.max(minRevision, stored.minRevision) : minRevision,
        hasOlderDigest && stored.appliedWorkDigest != UNKNOWN_DIGEST
            ? stored.appliedWorkDigest
            : appliedWorkDigest,
        isOwnerless || (isSameEpoch && stored.isOwnerless),
        isSameEpoch && stored.firstRevision > 0 ? stored.firstRevision : firstRevision);
  }

  private boolean hasBaselineFormat() {
    return equals(new HeadWitness(epoch, lastPosition, owner, baseEpoch));
  }

  public byte[] encode() {
    var writer = new ByteWriter().writeVarint(epoch).writePosition(lastPosition);
    if (!hasBaselineFormat()) {
      Fields.writeOptional(writer, owner, (value, target) -> target.writeUuid(value.value()));
      erasureLimit.write(writer.writeVarint(baseEpoch - UNKNOWN_EPOCH));
      Fields.writeOptional(writer, id, ObjectIdCodec::writeObjectId);
      epochs.write(writer);
      Fields.writeList(writer, losses, LossEntry::write);
      writer.writeVarint(minRevision);
      return ENVELOPE.wrap(
          writer
              .writeVarint(appliedWorkDigest)
              .writeBoolean(isOwnerless)
              .writeVarint(firstRevision),
          FormatVersion.ERASURE_LIMIT);
    }
    if (owner != null) {
      writer.writeUuid(owner.value());
    }
    return ENVELOPE.wrap(baseEpoch == UNKNOWN_EPOCH ? writer : writer.writeVarint(baseEpoch));
  }

  public static HeadWitness decode(Optional<Bucket.Found> found) {
    if (found.isEmpty()) {
      return ABSENT;
    }
    try {
      ByteReader reader = ENVELOPE.unwrap(PREFIX, found.get().body());
      if (reader.getFormatVersion() >= FormatVersion.ERASURE_LIMIT) {
        return new HeadWitness(
            reader.readVarint(),
            reader.readPosition(),
            Fields.readOptional(reader, source -> new IncarnationId(source.readUuid())),
            reader.readVarint() + UNKNOWN_EPOCH,
            ErasureLimit.read(reader),
            Fields.readOptional(reader, ObjectIdCodec::readObjectId),
            EpochTable.read(reader),
            Fields.readList(reader, LossEntry::read),
            reader.readVarint(),
            reader.readVarint(),
            reader.readBoolean(),
            reader.readVarint());
      }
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

package dev.tenure.core.storage.history;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectIdCodec;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Succession;
import dev.tenure.core.model.Verdict;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.FormatVersion;
import dev.tenure.wire.MalformedDataException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * An object's claim and manifest. Every CAS raises {@code revision}, through {@link #advance},
 * {@link #advancePast} or {@link #createTombstone}; the other methods amend that next revision.
 *
 * @param id null for a tombstone, and for {@link #ABSENT}
 * @param schemaVersion the highest schema version of any write since the last {@link #withRestore}
 * @param creation the last import or recovery that created an object of this name. It outlasts a
 *     purge and a deletion.
 */
public record Head(
    long revision,
    @Nullable ObjectId id,
    Claim claim,
    int schemaVersion,
    Manifest manifest,
    ErasureLimit erasureLimit,
    @Nullable CreationMark creation) {
  /** Stands for the head of an object that was never activated. */
  public static final Head ABSENT = new Head(0, null, Claim.NONE, 0, Manifest.EMPTY);

  private static final Envelope ENVELOPE = new Envelope("head", "TNHD", 64 << 20);

  /** Creates a head as the formats before {@link FormatVersion#ERASURE_LIMIT} store it. */
  public Head(
      long revision, @Nullable ObjectId id, Claim claim, int schemaVersion, Manifest manifest) {
    this(
        revision,
        id,
        claim,
        schemaVersion,
        manifest,
        ErasureLimit.ofDeletion(claim.baseEpoch()),
        null);
  }

  /** Whether an object has the name. It may have no write yet. */
  public boolean isLive() {
    return id != null;
  }

  public boolean isTombstone() {
    return id == null && revision > 0;
  }

  public @Nullable IncarnationId owner() {
    return claim.owner();
  }

  public long epoch() {
    return claim.epoch();
  }

  public Lineage getLineage() {
    return new Lineage(manifest, getLastPosition(), claim);
  }

  /**
   * Whether a cut, a changed pin or a new snapshot may have left blobs of {@code previous} behind.
   */
  public boolean mayDropBlobsOf(Head previous) {
    SnapshotRef replaced = previous.manifest.snapshot();
    return !isTombstone()
        && (manifest.isCutFrom(previous.manifest)
            || (replaced != null && !replaced.equals(manifest.snapshot())));
  }

  public Position getLastPosition() {
    return manifest.getLast().position();
  }

  /** Returns the position after which the owner's log holds the tail. */
  public Position getTailStart() {
    return new Position(epoch(), getLastPosition().sequence());
  }

  /** Returns the next revision, which holds {@code newManifest} and has the same claim. */
  public Head advance(Manifest newManifest, int addedSchemaVersion) {
    return advancePast(revision).withManifest(newManifest, addedSchemaVersion);
  }

  public Head withManifest(Manifest newManifest, int addedSchemaVersion) {
    return withRestore(newManifest, Math.max(schemaVersion, addedSchemaVersion));
  }

  /** Returns an equal head above {@code blobRevision}, for which blobs up to that are garbage. */
  public Head advancePast(long blobRevision) {
    long next = Math.max(revision, blobRevision) + 1;
    return new Head(next, id, claim, schemaVersion, manifest, erasureLimit, creation);
  }

  /** Returns the next revision, which erases every epoch so far. */
  public Head createTombstone() {
    ErasureLimit limit = erasureLimit.mergeWith(ErasureLimit.ofDeletion(epoch()));
    return new Head(revision + 1, null, claim.delete(), 0, Manifest.EMPTY, limit, creation);
  }

  /**
   * Starts a higher epoch. An import has no {@code newOwner}.
   *
   * @param minEpoch the current time in milliseconds. An epoch that only counted claims would be
   *     reused after the bucket has lost this head or a later revision of it (P3). See
   *     journal/decisions/lost-bucket-data.md.
   */
  public Head withNewEpoch(ObjectId objectId, @Nullable IncarnationId newOwner, long minEpoch) {
    Claim raised = claim.raiseEpoch(newOwner, minEpoch);
    return new Head(revision, objectId, raised, schemaVersion, manifest, erasureLimit, creation);
  }

  /**
   * Makes a head without writes start after the epoch of {@code exported}, and continue its
   * sequence.
   */
  public Head continueAfter(Position exported) {
    SnapshotRef start =
        exported.sequence() == 0
            ? null
            : SnapshotRef.createEmpty(new Position(exported.epoch() + 1, exported.sequence()));
    return withClaim(claim.skipEpochsThrough(exported.epoch()))
        .withRestore(Manifest.createStartingAt(start), 0);
  }

  /** Amends this revision with a history whose last state has {@code restoredVersion}. */
  public Head withRestore(Manifest restored, int restoredVersion) {
    return new Head(revision, id, claim, restoredVersion, restored, erasureLimit, creation);
  }

  public Head withIndexedWakeUp(long timeMillis) {
    return withClaim(claim.withIndexedWakeUp(timeMillis));
  }

  public Head withAppliedWork(AppliedWork work) {
    return withClaim(claim.withAppliedWork(work));
  }

  public Head raiseErasureLimit(ErasureLimit limit) {
    return new Head(
        revision, id, claim, schemaVersion, manifest, erasureLimit.mergeWith(limit), creation);
  }

  public Head withCreation(@Nullable CreationMark mark) {
    return new Head(revision, id, claim, schemaVersion, manifest, erasureLimit, mark);
  }

  /** Drops the fields of later formats, for a reader that needs only the claim and the history. */
  public Head toBaselineFormat() {
    return new Head(revision, id, claim.withAppliedWork(AppliedWork.NONE), schemaVersion, manifest);
  }

  /** Returns the lowest format that has the layout of {@link #write}. */
  public int getFormatVersion() {
    if (creation != null || !erasureLimit.equals(ErasureLimit.ofDeletion(claim.baseEpoch()))) {
      return FormatVersion.ERASURE_LIMIT;
    }
    return claim.appliedWork().isEmpty() ? FormatVersion.BASELINE : FormatVersion.APPLIED_WORK;
  }

  public Head withoutOwner() {
    return withClaim(claim.release());
  }

  /** Ends a run of takeovers that an epoch ahead of {@code nowMillis} keeps from expiring. */
  public Head resetTakeoversIfAhead(long nowMillis) {
    return withClaim(claim.resetTakeoversIfAhead(nowMillis));
  }

  /** Removes an owner whose log has closed, and declares a possible loss if there is one (R10). */
  public Head withoutClosedOwner(Verdict verdict, long nowMillis) {
    Claim ended = verdict == Verdict.POSSIBLE_LOSS ? claim.addLoss(getLastPosition()) : claim;
    return withClaim(ended.takeOver(nowMillis));
  }

  /**
   * Returns this revision as the heir of its owner continues it (R22).
   *
   * @param withTail the manifest with the owner's tail
   */
  public Head passToHeir(
      Manifest withTail,
      int tailSchemaVersion,
      Verdict verdict,
      long nowMillis,
      Succession.HeirLog heirLog) {
    Head ended = withManifest(withTail, tailSchemaVersion).withoutClosedOwner(verdict, nowMillis);
    return ended.withClaim(ended.claim.raiseEpoch(heirLog.incarnation(), heirLog.epoch()));
  }

  /** Returns the head that a backup holds: this revision without an owner, and with its tail. */
  public Head createBackupCopy(Manifest withTail) {
    return withoutOwner().withManifest(withTail, 0);
  }

  /**
   * Moves the object into a cluster that is restored from a backup. The original cluster may have
   * given out any later position below {@code firstEpoch}.
   */
  public Head forkInto(UUID clusterId, long firstEpoch) {
    return withClaim(claim.forkAt(getLastPosition(), firstEpoch - 1, clusterId));
  }

  /**
   * Makes a head without writes treat the epochs below {@code firstEpoch}, which belong to other
   * clusters, as deleted.
   */
  public Head skipEpochsBelow(long firstEpoch) {
    return epoch() + 1 < firstEpoch && getLastPosition().sequence() == 0
        ? withClaim(claim.skipEpochsThrough(firstEpoch - 1))
            .raiseErasureLimit(ErasureLimit.ofDeletion(firstEpoch - 1))
        : this;
  }

  /** Encodes the head. With the revision, {@code writerId} makes the body unique (R4). */
  public byte[] encode(ObjectKey objectKey, UUID writerId) {
    var writer = new ByteWriter(256 + manifest.inline().length());
    objectKey.write(writer);
    write(writer.writeUuid(writerId));
    return ENVELOPE.wrap(writer, getFormatVersion());
  }

  /** Decodes a head, or throws a {@link MalformedDataException} that names its key. */
  public static Head decode(ObjectKey objectKey, byte[] stored) {
    return BlobCodec.decode(
        ENVELOPE,
        HistoryKeys.getHeadKey(objectKey),
        objectKey,
        stored,
        reader -> {
          reader.readUuid();
          return read(reader);
        });
  }

  /** Writes the fields without the envelope of the stored form. */
  public void write(ByteWriter writer) {
    Fields.writeOptional(writer.writeVarint(revision), id, ObjectIdCodec::writeObjectId);
    int formatVersion = getFormatVersion();
    claim.write(writer, formatVersion);
    manifest.write(writer.writeVarint(schemaVersion));
    if (formatVersion >= FormatVersion.ERASURE_LIMIT) {
      erasureLimit.write(writer);
      Fields.writeOptional(writer, creation, CreationMark::write);
    }
  }

  public static Head read(ByteReader reader) {
    var head =
        new Head(
            reader.readVarint(),
            Fields.readOptional(reader, ObjectIdCodec::readObjectId),
            Claim.read(reader),
            reader.readCount(),
            Manifest.read(reader));
    if (head.getLastPosition().epoch() > head.epoch()) {
      throw new MalformedDataException(
          "write %s is beyond epoch %d".formatted(head.getLastPosition(), head.epoch()));
    }
    if (reader.getFormatVersion() < FormatVersion.ERASURE_LIMIT) {
      return head;
    }
    return new Head(
        head.revision,
        head.id,
        head.claim,
        head.schemaVersion,
        head.manifest,
        ErasureLimit.read(reader),
        Fields.readOptional(reader, CreationMark::read));
  }

  private Head withClaim(Claim newClaim) {
    return new Head(revision, id, newClaim, schemaVersion, manifest, erasureLimit, creation);
  }
}

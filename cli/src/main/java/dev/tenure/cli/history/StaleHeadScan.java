package dev.tenure.cli.history;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.scan.ObjectScan;
import dev.tenure.cli.scan.Workers;
import dev.tenure.core.cluster.recovery.SegmentReader;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadCheck;
import dev.tenure.core.storage.history.HeadStatus;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.maintenance.OwnerResolver;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds heads that are missing, or older than the witness, a blob or a log record of their object,
 * as in a torn copy. Tenure never deletes a head or turns it back, so something else did.
 *
 * <p>Invariant: a head is read after its evidence, so a running cluster causes no error.
 *
 * <p>Thread: one thread makes one scan.
 */
final class StaleHeadScan {
  private final BucketSession session;
  private final ObjectScan errors;
  private final Workers workers;
  private final Set<ObjectKey> reportedKeys = ConcurrentHashMap.newKeySet();
  private @Nullable ObjectKey listedKey;
  private long listedRevision;

  private StaleHeadScan(BucketSession session, ObjectScan errors, Workers workers) {
    this.session = session;
    this.errors = errors;
    this.workers = workers;
  }

  /** Adds an error to {@code errors} for each such head. */
  static void reportStaleHeads(BucketSession session, ObjectScan errors) {
    try (var workers = new Workers()) {
      var scan = new StaleHeadScan(session, errors, workers);
      session.visitEntries(HistoryKeys.BLOB_PREFIX, entry -> scan.addBlob(entry.key()));
      scan.checkListedBlobs();
      session.visitEntries(
          HeadWitness.PREFIX,
          entry ->
              HeadWitness.parseKey(entry.key())
                  .ifPresent(key -> scan.checkHead(key, _ -> Optional.empty())));
      scan.checkLogs(new OwnerResolver(session.getStore(), SegmentReader.NO_WAIT));
    }
  }

  /** The blobs of an object are listed together, in the order of their revisions. */
  private void addBlob(String blobKey) {
    HistoryKeys.parseObjectOfBlob(blobKey)
        .ifPresent(
            objectKey -> {
              if (!objectKey.equals(listedKey)) {
                checkListedBlobs();
                listedKey = objectKey;
              }
              listedRevision = HistoryKeys.parseBaseRevision(blobKey);
            });
  }

  private void checkListedBlobs() {
    long revision = listedRevision;
    if (listedKey != null) {
      String prefix = HistoryKeys.getBlobPrefix(listedKey);
      checkHead(listedKey, head -> Optional.of(prefix).filter(_ -> head.revision() < revision));
    }
  }

  private void checkLogs(OwnerResolver owners) {
    for (ObjectKey key : session.await(owners::listLoggedObjects)) {
      checkHead(
          key,
          head ->
              session
                  .<Optional<IncarnationId>>await(
                      callback -> owners.findLogAheadOf(key, head, callback))
                  .map(log -> "log " + log));
    }
  }

  private void checkHead(ObjectKey key, Function<Head, Optional<String>> findEvidence) {
    workers.submit(() -> reportIfStale(key, findEvidence));
  }

  /** A head that cannot be decoded is reported by the replay. */
  private void reportIfStale(ObjectKey key, Function<Head, Optional<String>> findEvidence) {
    HistoryResult<HeadStatus> result =
        session.await(new HeadCheck(session.getStore(), key)::classifyHead);
    if (!(result instanceof HistoryResult.Success<HeadStatus>(HeadStatus status))) {
      return;
    }
    StoredHead stored = status.stored();
    Optional<String> message =
        switch (status) {
          case HeadStatus.Damaged damaged ->
              Optional.of(damaged.describe(damaged.findId())).filter(_ -> !damaged.isUnreadable());
          case HeadStatus.Intact _ ->
              findEvidence
                  .apply(stored.head())
                  .map(
                      evidence ->
                          stored.etag() == null
                              ? "is missing, but " + evidence + " holds its history"
                              : "is out of date: " + evidence + " holds later writes");
        };
    if (message.isPresent() && reportedKeys.add(key)) {
      errors.addError(HistoryKeys.getHeadKey(key), message.get());
    }
  }
}

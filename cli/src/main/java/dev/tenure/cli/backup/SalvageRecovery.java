package dev.tenure.cli.backup;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.CommandEnvironment;
import dev.tenure.cli.scan.ObjectScan;
import dev.tenure.core.cluster.recovery.LossRecord;
import dev.tenure.core.cluster.recovery.SalvageIndex;
import dev.tenure.core.log.RecordIndex;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.model.PurgeMarks;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.HashMap;
import java.util.List;
import java.util.function.Predicate;

/**
 * Copies the salvaged writes of recovered objects from the backup, because the deletion that
 * precedes the recovery of an object with writes erases them in the cluster.
 *
 * <p>Thread: one at a time.
 */
record SalvageRecovery(BucketSession target, SalvageStore salvage, ObjectScan scan) {
  /** Copies the writes that the cluster lacks for the {@code recoveries} from {@code stored}. */
  void recoverWrites(StoredGeneration stored, List<ObjectRecovery> recoveries) {
    var selected = new HashMap<ObjectKey, ObjectRecovery>();
    recoveries.forEach(recovery -> selected.put(recovery.getKey(), recovery));
    var filters = new HashMap<ObjectKey, Predicate<WriteRecord.Stamp>>();
    stored.visitLosses(
        scan,
        (key, body) -> {
          if (key.endsWith(LossRecord.KEY_SUFFIX)) {
            return;
          }
          Segment segment = BucketSession.decodeBody(body, bytes -> Segment.decode(key, bytes));
          var index = new RecordIndex(segment.run().entries());
          for (ObjectKey objectKey : index.getObjectKeys()) {
            ObjectRecovery recovery = selected.get(objectKey);
            if (recovery != null) {
              Predicate<WriteRecord.Stamp> isMissing =
                  filters.computeIfAbsent(objectKey, _ -> recovery.readMissingFilter(salvage));
              storeRecords(
                  segment.incarnation(),
                  objectKey,
                  index.getRecords(objectKey).stream()
                      .filter(record -> isMissing.test(WriteRecord.peekStamp(record)))
                      .toList());
            }
          }
        });
    filters
        .keySet()
        .forEach(key -> scan.runChecked(target.readObjectName(key), () -> repeatErasures(key)));
  }

  /**
   * The recovered object runs already, so the erasure of its deletion or purge may precede the
   * copy. One that is not in the head yet erases the copy itself.
   */
  private void repeatErasures(ObjectKey key) {
    Predicate<WriteRecord.Stamp> isErased =
        target.retryWhileHeadChanges(
            key,
            () -> target.readHead(key).head(),
            head -> head,
            head ->
                PurgeMarks.createPurgeFilter(
                        target.readLatestState(new History(key, head.manifest())))
                    .or(write -> write.position().epoch() <= head.claim().baseEpoch()));
    target.<List<Boolean>>read(callback -> salvage.eraseWrites(key, isErased, callback));
  }

  /** The key is new, because a salvage segment only loses records (R4). */
  private void storeRecords(IncarnationId incarnation, ObjectKey objectKey, List<byte[]> records) {
    if (!records.isEmpty()) {
      String key =
          SalvageStore.getKeyPrefix(incarnation, objectKey)
              + CommandEnvironment.getCurrent().createUuid();
      var upload = SalvageIndex.Upload.create(incarnation, objectKey, records);
      target.runOperation(onStored -> upload.store(target.getBucketClient(), key, onStored));
    }
  }
}

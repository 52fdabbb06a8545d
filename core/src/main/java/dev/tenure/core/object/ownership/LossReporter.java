package dev.tenure.core.object.ownership;

import dev.tenure.api.Position;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadStatus;
import dev.tenure.core.storage.history.LossReport;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the {@link LossReport}s of one object, and the records that its head lacks.
 *
 * <p>Thread: the event loop.
 */
public final class LossReporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(LossReporter.class);
  private static final long STORE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int SALVAGE_PAGE_BYTES = 256 << 10;

  private final HostContext<?> host;
  private final ObjectKey objectKey;
  private final Map<Long, Pending<Boolean>> reportsByEpoch = new HashMap<>();

  public LossReporter(HostContext<?> host, ObjectKey objectKey) {
    this.host = host;
    this.objectKey = objectKey;
  }

  /**
   * Stores a client's unverified {@code position}, once for each epoch and a bounded number of
   * times. {@code onDone} runs afterwards, or after a timeout that does not end the upload.
   */
  void reportLoss(Position position, Position survivingPosition, Runnable onDone) {
    if (reportsByEpoch.size() < LossReport.MAX_SLOTS_PER_OBJECT
        || reportsByEpoch.containsKey(position.epoch())) {
      reportsByEpoch
          .computeIfAbsent(position.epoch(), _ -> storeClientReport(position, survivingPosition))
          .await(_ -> onDone.run());
    } else {
      onDone.run();
    }
  }

  /** Makes {@code status} check the object's head. */
  void reportDamage(HeadStatus.Damaged damaged, Runnable onStored) {
    storeNodeReport(
        damaged.witness().epoch(),
        damaged.stored().head().getLastPosition(),
        damaged.reason(),
        onStored);
  }

  /**
   * Reports that the current {@code head} lacks the committed write at {@code position}, whose
   * epoch has ended. The object then counts as damaged, unless it has continued in a later epoch.
   *
   * @param log the closed log that has the write, or null if an image shows it
   */
  public void reportMissingWrite(
      Head head, Position position, @Nullable IncarnationId log, Runnable onStored) {
    String evidence = log == null ? "an image" : "log " + log;
    Position surviving =
        Objects.requireNonNullElse(head.findUnexplainedLoss(position), Position.START);
    host.witnesses()
        .recordMissingWrite(
            objectKey,
            position,
            log,
            () -> reportLostWrites(position, surviving, evidence, onStored));
  }

  /** Keeps the encoded {@code records} that no head has, once the cluster's format allows that. */
  public void salvageRecords(List<byte[]> records, Runnable onStored) {
    host.node()
        .enabledFormat()
        .requireLatest(
            host.scheduler(), () -> host.salvageStore().storeRecords(objectKey, records, onStored));
  }

  /** Salvages the records of the closed {@code log} that follow {@code after} in its epoch. */
  public void salvageTail(IncarnationId log, Position after, Runnable onStored) {
    salvagePage(log, after, SALVAGE_PAGE_BYTES, onStored);
  }

  private void salvagePage(IncarnationId log, Position after, long maxBytes, Runnable onStored) {
    host.cluster()
        .fetchTail(
            log,
            objectKey,
            after,
            maxBytes,
            page -> {
              List<byte[]> records = page.records();
              Position end =
                  records.isEmpty() ? after : WriteRecord.peekPosition(records.getLast());
              Runnable next =
                  page.isLast()
                      ? onStored
                      : () ->
                          salvagePage(
                              log,
                              end,
                              Math.max(SALVAGE_PAGE_BYTES, page.nextRecordBytes()),
                              onStored);
              if (records.isEmpty()) {
                next.run();
              } else {
                salvageRecords(records, next);
              }
            });
  }

  void reportLostWrites(
      Position lastPosition, Position survivingPosition, String evidence, Runnable onStored) {
    storeNodeReport(
        lastPosition.epoch(), survivingPosition, evidence + " at " + lastPosition, onStored);
  }

  private Pending<Boolean> storeClientReport(Position position, Position survivingPosition) {
    LOGGER.info(
        "a client has presented a position that is not in the history: objectKey={}, position={}, survivingPosition={}",
        objectKey,
        position,
        survivingPosition);
    host.recordEvent("client_position_unknown");
    var isStored = new Pending<Boolean>();
    host.scheduler().schedule(STORE_TIMEOUT_NANOS, () -> isStored.complete(false));
    storeReport(position, survivingPosition, () -> isStored.complete(true));
    return isStored;
  }

  private void storeNodeReport(
      long epoch, Position survivingPosition, String evidence, Runnable onStored) {
    LOGGER.error(
        "the bucket's head lacks confirmed writes: objectKey={}, survivingPosition={}, evidence={}",
        objectKey,
        survivingPosition,
        evidence);
    host.recordEvent("loss_reported");
    storeReport(new Position(epoch, 0), survivingPosition, onStored);
  }

  private void storeReport(Position position, Position survivingPosition, Runnable onStored) {
    new LossReport(
            objectKey.toString(), position, survivingPosition, host.scheduler().getWallMillis())
        .store(host.node().objectBucket(), onStored);
  }
}

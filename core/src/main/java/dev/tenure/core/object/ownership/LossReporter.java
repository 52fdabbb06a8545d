package dev.tenure.core.object.ownership;

import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.LossReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the {@link LossReport}s of one claim: those of clients once for each epoch, and a bounded
 * number in all.
 *
 * <p>Thread: the event loop.
 */
public final class LossReporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(LossReporter.class);
  private static final long STORE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final HostContext<?> host;
  private final ObjectKey objectKey;
  private final Map<Long, Pending<Boolean>> reportsByEpoch = new HashMap<>();

  public LossReporter(HostContext<?> host, ObjectKey objectKey) {
    this.host = host;
    this.objectKey = objectKey;
  }

  /**
   * Runs {@code onDone} when the report is stored, or after a timeout that does not end the upload.
   */
  void reportLoss(Position position, Position survivingPosition, Runnable onDone) {
    if (reportsByEpoch.size() < LossReport.MAX_SLOTS_PER_OBJECT
        || reportsByEpoch.containsKey(position.epoch())) {
      reportsByEpoch
          .computeIfAbsent(
              position.epoch(),
              _ -> storeReport(position, survivingPosition, "a client at " + position))
          .await(_ -> onDone.run());
    } else {
      onDone.run();
    }
  }

  /**
   * Reports a loss if {@code head}, which holds the tail of its previous owner, lacks the committed
   * write at {@code position} without an explanation.
   *
   * @param evidence what shows that write
   * @return whether it found a loss; {@code onDone} runs in either case
   */
  boolean checkCommittedWrite(Head head, Position position, String evidence, Runnable onDone) {
    Position surviving = head.findUnexplainedLoss(position);
    if (surviving == null) {
      onDone.run();
      return false;
    }
    storeReport(new Position(position.epoch(), 0), surviving, evidence + " at " + position)
        .await(_ -> onDone.run());
    return true;
  }

  /**
   * Reports that the object had no head, although {@code evidence} shows that it existed.
   *
   * @param lostEpoch the epoch of its last write, or 0 if that is unknown
   */
  void reportLostHead(long lostEpoch, String evidence, Runnable onDone) {
    storeReport(new Position(lostEpoch, 0), Position.START, evidence).await(_ -> onDone.run());
  }

  /** Keeps the encoded {@code records} that no head has, once the cluster's format allows that. */
  public void salvageRecords(List<byte[]> records, Runnable onStored) {
    host.node()
        .enabledFormat()
        .requireLatest(
            host.scheduler(), () -> host.salvageStore().storeRecords(objectKey, records, onStored));
  }

  /** Reports lost writes through {@code lastPosition}. {@code onStored} has no timeout. */
  public void reportLostWrites(
      Position lastPosition, Position survivingPosition, String evidence, Runnable onStored) {
    storeReport(
        new Position(lastPosition.epoch(), 0),
        survivingPosition,
        evidence + " at " + lastPosition,
        onStored);
  }

  private Pending<Boolean> storeReport(
      Position position, Position survivingPosition, String evidence) {
    var isStored = new Pending<Boolean>();
    host.scheduler().schedule(STORE_TIMEOUT_NANOS, () -> isStored.complete(false));
    storeReport(position, survivingPosition, evidence, () -> isStored.complete(true));
    return isStored;
  }

  private void storeReport(
      Position position, Position survivingPosition, String evidence, Runnable onStored) {
    LOGGER.error(
        "confirmed writes are lost without a loss record: objectKey={}, survivingPosition={}, evidence={}",
        objectKey,
        survivingPosition,
        evidence);
    host.recordEvent("loss_reported");
    new LossReport(
            objectKey.toString(), position, survivingPosition, host.scheduler().getWallMillis())
        .store(host.node().objectBucket(), onStored);
  }
}

package dev.tenure.core.object.lifecycle;

import dev.tenure.api.ObjectId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.claim.HostContext;
import dev.tenure.core.storage.history.CopyMarks;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadCheck;
import dev.tenure.core.storage.history.HeadStatus;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers one object's salvaged records to its owner, batch by batch, until every batch is
 * confirmed or the object turns out to be deleted or damaged (R11). The records are in the bucket
 * already, so a damaged object keeps them for the operator. So does one that stays unavailable
 * while this node shuts down, as the object of an uncommitted batch may for any time.
 *
 * <p>Thread: the event loop.
 */
public final class SalvageDelivery {
  private static final Logger LOGGER = LoggerFactory.getLogger(SalvageDelivery.class);
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Enough for a handover or a failover of the object. */
  private static final long SHUTDOWN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final HostContext<?> host;
  private final ObjectCommands<?> commands;
  private final ObjectKey objectKey;
  private final BooleanSupplier isDraining;
  private final Runnable onDone;
  private long progressNanos;
  private List<byte[]> remainingRecords;

  public SalvageDelivery(
      HostContext<?> host,
      ObjectCommands<?> commands,
      ObjectKey objectKey,
      List<byte[]> records,
      BooleanSupplier isDraining,
      Runnable onDone) {
    this.host = host;
    this.commands = commands;
    this.objectKey = objectKey;
    this.remainingRecords = records;
    this.isDraining = isDraining;
    this.onDone = onDone;
    this.progressNanos = host.scheduler().getMonotonicNanos();
  }

  public void start() {
    new HeadCheck(host.backgroundStore(), objectKey)
        .classifyHead(
            result -> {
              switch (result) {
                case Success<HeadStatus>(HeadStatus.Damaged _) -> onDone.run();
                case Success<HeadStatus>(HeadStatus status) -> handleHead(status.stored().head());
                case HistoryResult.Failure<HeadStatus> failure -> retryLater(failure.message());
              }
            });
  }

  private void handleHead(Head head) {
    ObjectId id = head.id();
    if (id == null) {
      onDone.run();
    } else {
      host.salvageStore()
          .selectUnerased(
              objectKey,
              remainingRecords,
              records -> {
                remainingRecords = records;
                deliverBatch(id);
              });
    }
  }

  private void deliverBatch(ObjectId id) {
    if (remainingRecords.isEmpty()) {
      onDone.run();
      return;
    }
    int count = ObjectCommand.countFittingRecords(remainingRecords);
    if (count == remainingRecords.size()) {
      deliverRecords(id, count);
      return;
    }
    // An object applies a copy only if one delivery has all of it.
    List<byte[]> fitting = remainingRecords.subList(0, count);
    host.backgroundStore()
        .compute(
            () -> CopyMarks.countWholeRecords(fitting.stream().map(WriteRecord::decode).toList()),
            result ->
                deliverRecords(
                    id,
                    result instanceof Success<Integer>(Integer wholeCount) && wholeCount > 0
                        ? wholeCount
                        : count));
  }

  private void deliverRecords(ObjectId id, int count) {
    commands.execute(
        id,
        new ObjectCommand.DeliverSalvage(remainingRecords.subList(0, count)),
        result -> {
          switch (result) {
            case ObjectCommand.Done _ -> {
              remainingRecords = remainingRecords.subList(count, remainingRecords.size());
              progressNanos = host.scheduler().getMonotonicNanos();
              deliverBatch(id);
            }
            case ObjectCommand.Failed(HostError error) when error.hasCode(ErrorCode.CORRUPT_DATA) ->
                onDone.run();
            case ObjectCommand.Failed(HostError error) -> retryLater(error.message());
          }
        });
  }

  private void retryLater(String reason) {
    if (isDraining.getAsBoolean()
        && host.scheduler().getMonotonicNanos() - progressNanos > SHUTDOWN_TIMEOUT_NANOS) {
      LOGGER.error(
          "salvage is kept for 'tenure salvage', because this node shuts down: objectKey={}, reason={}",
          objectKey,
          reason);
      onDone.run();
      return;
    }
    LOGGER.info("salvage is not delivered yet: objectKey={}, reason={}", objectKey, reason);
    host.scheduler().schedule(RETRY_NANOS, this::start);
  }
}

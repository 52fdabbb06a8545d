package dev.tenure.core.object.lifecycle;

import static dev.tenure.core.storage.history.HistoryResult.chain;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.activation.Takeover;
import dev.tenure.core.object.claim.HostContext;
import dev.tenure.core.object.claim.RestoreEdit;
import dev.tenure.core.object.directory.TailResolver;
import dev.tenure.core.storage.head.HeadChange.Continuation;
import dev.tenure.core.storage.head.HeadCommitter;
import dev.tenure.core.storage.head.HeadResult.Committed;
import dev.tenure.core.storage.history.BlobUploader;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadStatus;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Cause;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.history.RestoreNotices;
import dev.tenure.core.storage.state.Deduplication;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.StateSnapshot;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * Restores an object whose schema version no node runs. It needs no activation: one CAS adds the
 * restore in an epoch without an owner, and lowers the head's schema version to the restored one.
 *
 * <p>Thread: the event loop.
 *
 * @param isForced whether it may replace a restore whose {@code onRestore} has not committed
 * @param isExpired whether the command's sender may have reported a timeout
 * @param callback gets the last position, or an empty result if the outcome is unknown
 */
public record SchemaRollback(
    HostContext<?> host,
    ObjectId id,
    HeadStatus status,
    HistoryPoint point,
    boolean isForced,
    BooleanSupplier isExpired,
    Consumer<HistoryResult<Optional<Position>>> callback) {

  /**
   * Runs {@code onHosted} instead, unless only its schema version keeps the object from running.
   */
  public void start(Runnable onHosted) {
    Head head = status.stored().head();
    if (!(status instanceof HeadStatus.Intact
        && status.witness().isFromHead()
        && isRefused(head))) {
      onHosted.run();
      return;
    }
    host.batches()
        .findUncommittedBatch(
            head,
            chain(
                callback,
                batch -> {
                  if (batch.isPresent()) {
                    onHosted.run();
                  } else if (head.owner() == null) {
                    readStates(head.advance(head.manifest(), 0));
                  } else {
                    takeOver(head, onHosted);
                  }
                }));
  }

  private boolean isRefused(Head head) {
    return host.factory().getSchemaVersions().containsKey(id.type())
        && !host.canRunSchemaVersion(id, head.schemaVersion());
  }

  private void takeOver(Head head, Runnable onHosted) {
    new TailResolver(host.cluster(), getKey(), head)
        .resolveTail(
            null,
            resolved -> {
              if (!(resolved instanceof TailResolver.Closed closed)) {
                onHosted.run();
                return;
              }
              var takeover =
                  new Takeover(host, host.urgentStore(), getKey(), head, closed.heirLog());
              takeover.fetchTail(
                  chain(
                      callback.andThen(_ -> takeover.close()),
                      _ ->
                          takeover.prepareHead(
                              host.config().history().inlineBytes(),
                              withTail -> {
                                takeover.close();
                                readStates(withTail);
                              })));
            });
  }

  /** Holds one state at a time. {@code base} is the next revision of the head, without an owner. */
  private void readStates(Head base) {
    var history = new History(getKey(), base.manifest());
    var memory = host.createLoadMemory(id, MemoryPurpose.LOAD);
    memory.buildStateAt(
        history,
        new HistoryPoint.AtSequence(base.getLastPosition().sequence()),
        chain(
            callback,
            current -> {
              memory.close();
              if (current.getSystemValue(LifecycleMarks.DELETED) != null) {
                refuseRestore("has deleted itself");
              } else if (!isForced && RestoreNotices.findOldest(current) != null) {
                callback.accept(RestoreNotices.createRefusal(id));
              } else {
                readTarget(
                    base, history, new RestoreEdit.DroppedState(current), current.getTimeMillis());
              }
            }));
  }

  private void readTarget(
      Head base, History history, RestoreEdit.DroppedState dropped, long lastRecordMillis) {
    var memory = host.createLoadMemory(id, MemoryPurpose.LOAD);
    Consumer<ObjectState> restore =
        target -> {
          var edit =
              new RestoreEdit(target.snapshot(), host.factory().getTypeOptions(id.type()), dropped);
          Failure<Optional<Position>> refusal =
              edit.findSchemaRefusal(host, id, dropped.schemaVersion());
          if (refusal != null) {
            memory.close();
            callback.accept(refusal);
          } else {
            uploadEdit(base, edit, lastRecordMillis, memory::close);
          }
        };
    memory.buildStateAt(history, point, chain(callback, restore));
  }

  private void uploadEdit(Head base, RestoreEdit edit, long lastRecordMillis, Runnable onUploaded) {
    long nowMillis = host.scheduler().getWallMillis();
    long timeMillis = Deduplication.selectRecordMillis(lastRecordMillis, nowMillis);
    Head head = base.withNewEpoch(id, null, nowMillis);
    long revision = status.stored().head().revision();
    var uploader =
        new BlobUploader(host.urgentStore(), host.config().history(), getKey(), revision);
    ObjIntConsumer<Manifest> onManifest =
        (manifest, version) -> {
          onUploaded.run();
          Runnable write = () -> writeHead(head.withRestore(manifest, version));
          if (edit.needsWakeUp()) {
            host.factory().writeWakeUp(id, nowMillis, write);
          } else {
            write.run();
          }
        };
    StateSnapshot empty = StateSnapshot.createEmpty(base.getLastPosition());
    host.scheduler()
        .runInBackground(
            () -> edit.createRecords(empty, head.epoch(), timeMillis),
            records -> uploader.appendRecords(base.manifest(), records, onManifest));
  }

  private void writeHead(Head head) {
    Consumer<Consumer<Head>> checkExpiry =
        onHead -> {
          if (isExpired.getAsBoolean()) {
            callback.accept(new Success<>(Optional.empty()));
          } else {
            onHead.accept(head);
          }
        };
    Optional<Position> last = Optional.of(head.getLastPosition());
    new HeadCommitter(host.urgentStore(), getKey())
        .commit(
            new Continuation(host.heads(), status.stored(), status.witness(), checkExpiry),
            result ->
                callback.accept(new Success<>(last.filter(_ -> result instanceof Committed))));
  }

  private void refuseRestore(String reason) {
    callback.accept(new Failure<>(Cause.NOT_IN_HISTORY, "object " + id + " " + reason));
  }

  private ObjectKey getKey() {
    return ObjectKey.of(id);
  }
}

package dev.tenure.core.object.ownership;

import static dev.tenure.core.storage.history.HistoryResult.chain;
import static java.util.Objects.requireNonNullElse;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.model.Address;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.model.PurgeMarks;
import dev.tenure.core.peer.Service;
import dev.tenure.core.port.PeerNetwork;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryCollector;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.Parallel;
import dev.tenure.core.storage.history.RestoredState;
import dev.tenure.core.storage.history.SalvageMarks;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.history.WakeUpEntry;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ByteWriter;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Removes what a deletion or a purge leaves outside its head and the logs. It can be repeated. */
public final class ObjectEraser {
  private static final Logger LOGGER = LoggerFactory.getLogger(ObjectEraser.class);

  /** The time that an owner has for its own tombstone, before another node writes one. */
  private static final long DELETION_DELAY_MILLIS = 10_000;

  private ObjectEraser() {}

  public static void registerHandler(HostContext<?> host) {
    host.node()
        .messenger()
        .register(
            Service.IMAGE_REMOVAL,
            (_, message) -> host.images().removeImage(ObjectKey.read(message)));
  }

  /** Makes some node run {@link #finishDeletion} for the tombstone that replaces {@code head}. */
  static void scheduleDeletion(
      HostContext<?> host, ObjectKey objectKey, Head head, Runnable onDone) {
    new WakeUpEntry(objectKey, host.scheduler().getWallMillis() + DELETION_DELAY_MILLIS)
        .writeDeletion(host.node().objectBucket(), host.node().random(), head, onDone);
  }

  /**
   * Writes the tombstone if the head still has {@code revision}, as a late attempt of the owner
   * could, and erases the remains. A head above {@code maxEpoch} has replaced a lost tombstone, and
   * repeats the revisions.
   */
  public static void finishDeletion(
      HostContext<?> host,
      ObjectKey objectKey,
      long revision,
      long maxEpoch,
      Consumer<HistoryResult<Head>> callback) {
    HistoryStore store = host.backgroundStore();
    store.readHead(
        objectKey,
        chain(
            callback,
            stored -> {
              if (stored.head().revision() == revision && stored.head().epoch() <= maxEpoch) {
                host.recordEvent("deletion_resumed");
                Tombstones.buildTombstone(
                    host,
                    objectKey,
                    stored.head(),
                    null,
                    tombstone ->
                        store.writeHead(
                            objectKey,
                            stored,
                            tombstone,
                            _ -> eraseRemains(host, objectKey, callback)));
              } else {
                eraseRemains(host, objectKey, callback);
              }
            }));
  }

  /** Erases what a purge has left, including the salvaged writes from before it. */
  static void erasePurged(
      HostContext<?> host, ClaimedObject<?> object, Consumer<HistoryResult<Head>> callback) {
    Position start = object.getHistory().manifest().getStart().position();
    eraseRemains(
        host,
        object.getKey(),
        chain(
            callback,
            head ->
                erasePurgedSalvage(
                    host,
                    object,
                    start,
                    chain(callback, _ -> callback.accept(new Success<>(head))))));
  }

  /**
   * Erases the salvaged writes through the limit of the purges in the head, and the applied ones
   * through {@code minLimit}. A purge that is not in the head yet does this later.
   */
  public static void erasePurgedSalvage(
      HostContext<?> host,
      ClaimedObject<?> object,
      Position minLimit,
      Consumer<HistoryResult<List<Boolean>>> callback) {
    SalvageStore salvage = host.salvageStore();
    Consumer<RestoredState> eraseWrites =
        restored -> {
          StateSnapshot state = restored.state().snapshot();
          salvage.eraseWrites(
              object.getKey(),
              PurgeMarks.createPurgeFilter(state)
                  .or(
                      write ->
                          SalvageStore.WRITE_ORDER.compare(write.position(), minLimit) <= 0
                              && !isKeptAfterLimit(state, write.position())),
              result -> {
                restored.reservation().release();
                callback.accept(result);
              });
        };
    salvage.findFirstStamp(
        object.getKey(),
        Comparator.comparingLong(WriteRecord.Stamp::timeMillis),
        chain(
            callback,
            first -> {
              if (first.isPresent()) {
                long sequence = object.getHead().getLastPosition().sequence();
                object.readState(
                    new HistoryPoint.AtSequence(sequence), chain(callback, eraseWrites));
              } else {
                callback.accept(new Success<>(List.of()));
              }
            }));
  }

  /** A purge that leaves the start of the history can cover only writes from before its first. */
  public static boolean mayBePurged(History history, Position lost) {
    return history.manifest().getStart().sequence() > 0
        || requireNonNullElse(history.findSurvivingPosition(lost), Position.START).sequence() == 0;
  }

  /** Reads a test for the salvaged writes that the purges in {@code history} cover. */
  public static void readPurgeFilter(
      HostContext<?> host,
      ObjectId id,
      History history,
      Consumer<HistoryResult<Predicate<WriteRecord.Stamp>>> callback) {
    var memory = new LoadMemory(host, id, MemoryPurpose.HISTORY);
    Consumer<HistoryResult<ObjectState>> onState =
        chain(
            callback, state -> callback.accept(new Success<>(PurgeMarks.createPurgeFilter(state))));
    memory.buildStateAt(
        history,
        new HistoryPoint.AtSequence(history.getLast().sequence()),
        onState.andThen(_ -> memory.close()));
  }

  /**
   * A retention may have moved the start of the history past the limit of a purge. A purge by an
   * earlier release has no limit.
   */
  private static boolean isKeptAfterLimit(StateSnapshot state, Position position) {
    return PurgeMarks.hasLimit(state)
        && !new SalvageMarks(state, position.epoch())
            .isRangeApplied(position.sequence(), position.sequence());
  }

  /** Erases images, blobs and salvaged writes. It reports the current head, or what is damaged. */
  public static void eraseRemains(
      HostContext<?> host, ObjectKey objectKey, Consumer<HistoryResult<Head>> callback) {
    host.images().removeImage(objectKey);
    var message = new ByteWriter();
    objectKey.write(message);
    for (Member member : host.cluster().getMembers()) {
      host.node()
          .messenger()
          .send(
              Address.ofObject(member.peer(), objectKey),
              PeerNetwork.Lane.INTERACTIVE,
              Service.IMAGE_REMOVAL,
              message);
    }
    Consumer<HistoryResult<Head>> onResult =
        result -> {
          if (result instanceof HistoryResult.Failure<Head> failure) {
            LOGGER.error("cannot erase the remains of object {}: {}", objectKey, failure.message());
          }
          callback.accept(result);
        };
    HistoryStore store = host.backgroundStore();
    store.readHead(
        objectKey,
        chain(
            onResult,
            stored ->
                Parallel.<HistoryCollector.Collected, List<Boolean>, Head>join(
                    next ->
                        new HistoryCollector(store).collectGarbage(objectKey, stored.head(), next),
                    next -> host.salvageStore().eraseWrites(objectKey, next),
                    onResult,
                    (_, _) -> onResult.accept(new Success<>(stored.head())))));
  }
}

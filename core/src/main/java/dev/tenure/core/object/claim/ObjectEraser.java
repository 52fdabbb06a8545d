package dev.tenure.core.object.claim;

import static dev.tenure.core.storage.history.HistoryResult.chain;

import dev.tenure.core.model.Address;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.peer.Service;
import dev.tenure.core.port.PeerNetwork;
import dev.tenure.core.storage.head.HeadChange.Amendment;
import dev.tenure.core.storage.head.HeadCommitter;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.Parallel;
import dev.tenure.core.storage.history.WakeUpEntry;
import dev.tenure.core.storage.maintenance.HistoryCollector;
import dev.tenure.wire.ByteWriter;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes what a deletion or a purge leaves outside its head and the logs. It can be repeated.
 *
 * <p>Invariant: the head and the witness have the erasure limit before salvage is listed. A writer
 * of salvage reads the limit after it has stored, so one of the two erases each covered write.
 */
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
                        new HeadCommitter(store, objectKey)
                            .commit(
                                new Amendment(stored, tombstone),
                                _ ->
                                    finishDeletion(host, objectKey, revision, maxEpoch, callback)));
              } else {
                eraseRemains(host, objectKey, stored.head(), callback);
              }
            }));
  }

  /** Stores the witness of {@code head}, and erases the salvaged writes that its limit covers. */
  public static void eraseSalvage(
      HostContext<?> host,
      ObjectKey objectKey,
      Head head,
      Consumer<HistoryResult<List<Boolean>>> callback) {
    new HeadCommitter(host.urgentStore(), objectKey)
        .raiseWitness(
            HeadWitness.of(head), () -> host.salvageStore().eraseWrites(objectKey, callback));
  }

  /**
   * Erases images, blobs and salvaged writes. It reports {@code head}, which is any that the bucket
   * has held, or what is damaged.
   */
  public static void eraseRemains(
      HostContext<?> host, ObjectKey objectKey, Head head, Consumer<HistoryResult<Head>> callback) {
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
    Parallel.<HistoryCollector.Collected, List<Boolean>, Head>join(
        next -> new HistoryCollector(host.backgroundStore()).collectGarbage(objectKey, head, next),
        next -> eraseSalvage(host, objectKey, head, next),
        onResult,
        (_, _) ->
            eraseEarlierHeads(host, objectKey, head, () -> onResult.accept(new Success<>(head))));
  }

  /** In a versioned bucket, earlier heads hold inline records, and earlier witnesses the name. */
  private static void eraseEarlierHeads(
      HostContext<?> host, ObjectKey objectKey, Head head, Runnable onDone) {
    if (head.revision() == Head.ABSENT.revision()) {
      onDone.run();
      return;
    }
    Countdown.runAll(
        List.of(HistoryKeys.getHeadKey(objectKey), HistoryKeys.getWitnessKey(objectKey)),
        (key, onDeleted) ->
            host.node()
                .objectBucket()
                .deleteEarlierVersions(
                    key,
                    deleted -> {
                      if (deleted.keepsVersions()) {
                        host.recordEvent("versions_kept");
                      }
                      onDeleted.run();
                    }),
        onDone);
  }
}

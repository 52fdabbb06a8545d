package dev.tenure.core.object.host;

import dev.tenure.core.cluster.placement.ObjectLoad;
import dev.tenure.core.model.Address;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.core.object.activation.Locator;
import dev.tenure.core.object.claim.ClaimedObject;
import dev.tenure.core.object.claim.HostContext;
import dev.tenure.core.object.claim.ResidentObject;
import dev.tenure.core.peer.Service;
import dev.tenure.core.port.PeerNetwork;
import dev.tenure.core.port.PeerNetwork.Lane;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.Parallel;
import dev.tenure.core.storage.state.SnapshotEncoder;
import dev.tenure.wire.ByteReader;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Moves an object to another node (R19). The target gets a copy of the state and rolls it forward
 * while the object still runs. The object then stalls for one head CAS, whatever its size.
 *
 * <p>Any message may be lost. The object then stays, or the target claims it as usual.
 *
 * <p>Thread: the shard.
 */
final class HandoverSender<R extends ResidentObject> {
  static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int MAX_CONCURRENT_PARTS = 2;

  /** A target without a copy loads the state from the bucket in this time. */
  private static final long PREPARE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * A round is repeated only for an object that writes so much that it has checkpointed again. Its
   * target would otherwise read that blob in the stall. See journal/decisions/one-order.md.
   */
  private static final int MAX_ROUND_COUNT = 3;

  /**
   * An object that has stopped cannot resume, and so waits out a bucket outage. It stops only this
   * soon after the bucket has answered. See journal/decisions/short-moves.md.
   */
  private static final long MAX_BUCKET_ANSWER_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final HostContext<R> host;
  private final Locator<R> locator;

  HandoverSender(HostContext<R> host, Locator<R> locator) {
    this.host = host;
    this.locator = locator;
  }

  /**
   * Offers {@code object} to {@code target}, and reports whether the object has left.
   *
   * @param isForBalance whether the target should decline if it would exceed the mean load
   * @param isUseful tested last before the object stops
   */
  void handOver(
      ClaimedObject<R> object,
      Member target,
      boolean isForBalance,
      BooleanSupplier isUseful,
      Consumer<Boolean> callback) {
    ObjectLoad load = object.getLoad();
    var offer =
        new HandoverMessage.Offer(
            object.getId(),
            load.schemaVersion(),
            load.stateBytes(),
            Math.round(load.getLoad()),
            isForBalance);
    call(
        target,
        Lane.INTERACTIVE,
        offer,
        CALL_TIMEOUT_NANOS,
        offerId -> {
          if (offerId == HandoverMessage.DECLINED) {
            reportDeclined(callback);
          } else {
            new Move(object, target, offerId, isUseful, callback).sendState();
          }
        });
  }

  private void reportDeclined(Consumer<Boolean> callback) {
    host.recordEvent("handover_declined");
    callback.accept(false);
  }

  private void call(
      Member target, Lane lane, HandoverMessage message, long timeoutNanos, LongConsumer callback) {
    host.node()
        .messenger()
        .call(
            Address.ofObject(target.peer(), message.id()),
            lane,
            Service.HANDOVER,
            message.encode(),
            timeoutNanos,
            reply ->
                callback.accept(
                    reply.map(ByteReader::readVarint).orElse(HandoverMessage.DECLINED)));
  }

  /** The steps after an accepted offer. */
  private final class Move {
    private final ClaimedObject<R> object;
    private final Member target;
    private final long offerId;
    private final BooleanSupplier isUseful;
    private final Consumer<Boolean> callback;
    private int roundCount;

    Move(
        ClaimedObject<R> object,
        Member target,
        long offerId,
        BooleanSupplier isUseful,
        Consumer<Boolean> callback) {
      this.object = object;
      this.target = target;
      this.offerId = offerId;
      this.isUseful = isUseful;
      this.callback = callback;
    }

    void sendState() {
      int partBytes = host.config().history().snapshotPartBytes();
      long storedSequence = object.getHistory().manifest().getSnapshotSequence();
      object.captureSnapshot(
          snapshot ->
              snapshot.ifPresentOrElse(
                  state ->
                      host.scheduler()
                          .runInBackground(
                              () -> SnapshotEncoder.createFull(state, storedSequence, partBytes),
                              this::sendParts),
                  this::startRound));
    }

    /**
     * Stops at the first failure. Parts are encoded one at a time, so that they arrive in order.
     */
    private void sendParts(SnapshotEncoder encoder) {
      var encodingQueue = new TaskLimiter(1);
      Parallel.<Integer, Boolean>map(
          IntStream.range(0, encoder.getPartCount()).boxed().toList(),
          MAX_CONCURRENT_PARTS,
          (index, onResult) ->
              encodingQueue.submit(
                  onEncoded ->
                      host.scheduler()
                          .runInBackground(
                              () -> encoder.encodePart(index),
                              part -> {
                                sendPart(part, onResult);
                                onEncoded.run();
                              })),
          _ -> startRound());
    }

    private void sendPart(byte[] part, Consumer<HistoryResult<Boolean>> onResult) {
      LongConsumer onReply =
          reply ->
              onResult.accept(
                  reply == offerId
                      ? new HistoryResult.Success<>(true)
                      : new HistoryResult.Failure<>(
                          HistoryResult.Cause.DAMAGED, "part was not stored"));
      if (part.length > PeerNetwork.MAX_FRAME_BYTES / 2) {
        onReply.accept(HandoverMessage.DECLINED);
      } else {
        var message = new HandoverMessage.Part(object.getId(), offerId, part);
        call(target, Lane.BULK, message, CALL_TIMEOUT_NANOS, onReply);
      }
    }

    /**
     * Checkpoints, and lets the target roll its copy forward to that head. The records that follow
     * fit in the head of the transfer, so neither node has a blob to write or read in the stall.
     */
    private void startRound() {
      roundCount++;
      object.prepareRelease(
          () -> {
            if (!object.isRunning()) {
              callback.accept(true);
              return;
            }
            Head head = object.getHead();
            long writtenNanos = host.scheduler().getMonotonicNanos();
            call(
                target,
                Lane.INTERACTIVE,
                new HandoverMessage.Prepare(object.getId(), offerId, target.incarnation(), head),
                PREPARE_TIMEOUT_NANOS,
                reply -> {
                  long ageNanos = host.scheduler().getMonotonicNanos() - writtenNanos;
                  if (reply == offerId && ageNanos > MAX_BUCKET_ANSWER_AGE_NANOS) {
                    host.probeBucket(() -> finishRound(true, head));
                  } else {
                    finishRound(reply == offerId, head);
                  }
                });
          });
    }

    private void finishRound(boolean isPrepared, Head prepared) {
      if (!object.isRunning()) {
        callback.accept(true);
      } else if (!isPrepared) {
        reportDeclined(callback);
      } else if (!isUseful.getAsBoolean()) {
        host.recordEvent("handover_abandoned");
        callback.accept(false);
      } else if (object.hasCheckpointedSince(prepared) && roundCount < MAX_ROUND_COUNT) {
        host.recordEvent("handover_round_repeated");
        startRound();
      } else {
        object.awaitEnding(this::notifyTarget);
        object.transferTo(target.incarnation(), prepared.schemaVersion());
      }
    }

    private void notifyTarget(ClaimedObject.Ending ending) {
      var notice = new HandoverMessage.Released(object.getId(), ending.lastHead().orElse(null));
      call(target, Lane.INTERACTIVE, notice, CALL_TIMEOUT_NANOS, _ -> {});
      locator.redirect(object.getId(), target);
      host.recordEvent("object_handed_over");
      callback.accept(true);
    }
  }
}

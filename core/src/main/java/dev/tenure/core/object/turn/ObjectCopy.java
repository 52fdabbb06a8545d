package dev.tenure.core.object.turn;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Pending;
import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.storage.history.CopyMarks;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches another object's storage, and then writes it in consecutive records.
 *
 * <p>Invariant: a copy commits in the transaction of its continuation, and no handler sees a part
 * of it. The pieces before that transaction run back to back under a {@link CopyMarks} marker.
 * Subscribers get none of those records, but the new state once the copy commits.
 *
 * <p>Thread: the shard fetches; turns write.
 */
final class ObjectCopy {
  /** A last piece up to this size shares the record of the continuation. */
  private static final int MAX_COMMIT_PIECE_BYTES = 1 << 20;

  private final ActorHandle actor;
  private final ObjectId source;
  private final Principal principal;
  private final PendingResult<Position> result;

  /** A piece is dropped, on the shard, once the turn that wrote it has completed. */
  private final List<byte[]> pieces = new ArrayList<>();

  private Reservation reservation;

  private ObjectCopy(
      ActorHandle actor, ObjectId source, Principal principal, PendingResult<Position> result) {
    this.actor = actor;
    this.source = source;
    this.principal = principal;
    this.result = result;
    this.reservation = new Reservation(actor.getMemory().getBudget(), MemoryPurpose.LOAD);
  }

  static Pending<Position> start(ObjectRuntime runtime, ObjectId source) {
    runtime.getTransaction().checkWritable();
    if (!source.type().equals(runtime.getObjectId().type())) {
      throw new IllegalArgumentException(
          "cannot copy %s into %s: the types differ".formatted(source, runtime.getObjectId()));
    }
    Principal principal = runtime.getTransaction().getPrincipal();
    PendingResult<Position> copy =
        PendingResult.start(
            runtime,
            0,
            (actor, result) ->
                new ObjectCopy(actor, source, principal, result).fetchPiece(null, ""));
    runtime.getTransaction().recordCopy(copy);
    return copy;
  }

  private void fetchPiece(@Nullable Position position, String startKey) {
    if (actor.isStopping()) {
      reservation.release();
    } else {
      Consumer<byte[]> onBody = position == null ? this::reserveMemory : this::addPiece;
      actor.callObject(
          source,
          CopySource.createCall(position, startKey),
          answer -> onBody.accept(answer.body()),
          failure -> fail(failure.error()));
    }
  }

  private void fail(HostError error) {
    reservation.release();
    result.fail(actor, error.withOutcome(Outcome.REFUSED));
  }

  private void reserveMemory(byte[] firstPiece) {
    CopySource.Header header = CopySource.Header.decode(firstPiece);
    if (header.storageBytes() > actor.getConfig().maxObjectStateBytes()) {
      fail(
          HostError.of(
              ErrorCode.LIMIT_EXCEEDED, source + " is larger than the limit of an object's state"));
      return;
    }
    actor
        .getMemory()
        .reserve(
            "a copy of " + source,
            MemoryPurpose.LOAD,
            header.heapBytes(),
            granted -> {
              reservation = granted;
              addPiece(firstPiece);
            },
            this::fail);
  }

  private void addPiece(byte[] piece) {
    CopySource.Header header = CopySource.Header.decode(piece);
    String nextKey = header.nextKey();
    if (nextKey == null || !nextKey.isEmpty()) {
      pieces.add(piece);
    }
    long paddingBytes = MemoryBudget.getPaddingBytes(piece.length);
    reservation.resizeTo(reservation.getByteCount() + paddingBytes);
    MemoryBudget budget = actor.getMemory().getBudget();
    if (paddingBytes > 0 && budget.isOverLimit()) {
      fail(
          budget.createRefusal(
              "a copy of " + source, MemoryPurpose.LOAD, reservation.getByteCount()));
      return;
    }
    if (nextKey == null) {
      actor.finishOperation(new WritePiece(header, 0));
    } else {
      fetchPiece(header.position(), nextKey);
    }
  }

  private final class WritePiece implements Work, Effect {
    private final CopySource.Header header;
    private final int index;

    WritePiece(CopySource.Header header, int index) {
      this.header = header;
      this.index = index;
    }

    @Override
    public void run(ObjectRuntime runtime) {
      HostError error = index == 0 ? findConflict(runtime) : null;
      if (error != null) {
        cancel();
        runtime.getOutput().setFollowUp(result.createFailure(error));
        return;
      }
      byte[] piece = pieces.get(index);
      boolean isLast = index == pieces.size() - 1;
      HandlerTransaction transaction = runtime.begin(principal, false);
      runtime.getMemory().addWrite(piece.length);
      runtime.getOutput().addBytes(piece.length);
      runtime.emit(this);
      List<Operation> operations = CopySource.decodePuts(piece);
      if (!isLast || piece.length > MAX_COMMIT_PIECE_BYTES) {
        operations.forEach(transaction::applyUnchecked);
        transaction.applyUnchecked(CopyMarks.createMarker(index == 0));
        transaction.commit();
        operations.clear();
      }
      if (isLast) {
        commitCopy(runtime, header.position(), operations);
      } else {
        runtime.getOutput().setFollowUp(new WritePiece(header, index + 1));
      }
    }

    /** The state counts the piece from here on. */
    @Override
    public void prepare(ActorHandle writer) {
      long remainingBytes =
          reservation.getByteCount()
              - MemoryBudget.getArrayBytes(pieces.set(index, Bytes.EMPTY).length);
      reservation.resizeTo(index == pieces.size() - 1 ? 0 : Math.max(0, remainingBytes));
    }

    @Override
    public void release(ActorHandle writer) {}

    @Override
    public void cancel() {
      reservation.release();
    }

    private void commitCopy(ObjectRuntime runtime, Position position, List<Operation> operations) {
      if (CopyMarks.hasPartialCopy(runtime.getState())) {
        operations.add(CopyMarks.COMMIT);
      }
      try {
        result.resumeWithOperations(runtime, position, operations);
        runtime.rollBackCopy();
      } catch (MemoryShortage shortage) {
        refuse(runtime, runtime.getMemory().createRefusal(shortage));
      }
    }

    @Override
    public boolean runsHandler() {
      return index == 0;
    }

    @Override
    public boolean mayRunApplicationCode() {
      return index == pieces.size() - 1;
    }

    @Override
    public void refuse(ObjectRuntime runtime, Refusal refusal) {
      cancel();
      runtime.rollBackCopy();
      result.refuse(runtime, refusal, refusal.error());
    }

    private @Nullable HostError findConflict(ObjectRuntime runtime) {
      if (result.isOrphaned(runtime)) {
        return HostError.of(
            ErrorCode.UNAVAILABLE, "the instance was discarded while the copy was being fetched");
      }
      if (runtime.getState().getEntryCount() > 0) {
        return HostError.of(ErrorCode.NOT_EMPTY, runtime.getObjectId() + " already has keys");
      }
      int schemaVersion = runtime.getDefinition().schemaVersion();
      if (header.schemaVersion() != 0 && header.schemaVersion() != schemaVersion) {
        return HostError.of(
            ErrorCode.UNAVAILABLE,
            "the source has schema version %d, and the code of %s has %d"
                .formatted(header.schemaVersion(), runtime.getObjectId(), schemaVersion));
      }
      return null;
    }
  }
}

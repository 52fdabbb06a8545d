package dev.tenure.core.object.turn;

import dev.tenure.api.History;
import dev.tenure.api.KeyRange;
import dev.tenure.api.Pending;
import dev.tenure.api.Position;
import dev.tenure.api.Write;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.object.claim.OwnedObject;
import dev.tenure.core.object.model.PurgeMarks;
import dev.tenure.core.storage.history.CopyMarks;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.Pins;
import dev.tenure.core.storage.history.RestoredState;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.OperationBatch;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** An object's access to its own history. Reads start on the shard, after the transaction. */
record OwnHistory(ObjectRuntime runtime, VisibleRecords visibleRecords) implements History {
  private static final int MAX_PAGE_BYTES = 4 << 20;
  private static final int MAX_PIN_COUNT = 256;
  private static final int TYPICAL_RECORD_BYTES = 512;

  @Override
  public Pending<List<Write>> readWrites(long afterSequence, int maxCount) {
    if (afterSequence < 0 || maxCount < 1) {
      throw new IllegalArgumentException(
          "expected afterSequence >= 0 and maxCount >= 1: afterSequence=%d, maxCount=%d"
              .formatted(afterSequence, maxCount));
    }
    long maxBytes = Math.min(MAX_PAGE_BYTES, (long) maxCount * TYPICAL_RECORD_BYTES);
    boolean hasReadState = VisibleRecords.hasReadState(runtime.getHandlerState(), afterSequence);
    return OwnHistory.<List<WriteRecord>, List<Write>>read(
        runtime,
        (actor, callback) -> {
          OwnedObject owned = actor.getOwned();
          if (afterSequence >= owned.getLastPosition().sequence()) {
            callback.accept(new HistoryResult.Success<>(List.of()));
          } else {
            visibleRecords.readPage(
                actor,
                Math.max(afterSequence, owned.getImportedSequence()),
                hasReadState,
                maxCount,
                maxBytes,
                callback);
          }
        },
        records -> Optional.of(() -> records.stream().map(this::copyWrite).toList()));
  }

  @Override
  public Pending<State> readStateAt(Position position) {
    Objects.requireNonNull(position, "position");
    return readState(
        new HistoryPoint.AtPosition(position),
        found -> found.equals(position) || position.sequence() == 0);
  }

  @Override
  public Pending<State> readStateAtSequence(long sequence) {
    return readState(new HistoryPoint.AtSequence(sequence), found -> found.sequence() == sequence);
  }

  @Override
  public Pending<State> readStateAt(Instant time) {
    return readState(new HistoryPoint.AtTime(time.toEpochMilli()), _ -> true);
  }

  @Override
  public void purge() {
    purgeThrough(
        new Position(runtime.getEpoch(), runtime.getHandlerState().getPosition().sequence() + 1));
  }

  @Override
  public void purgeBefore(Position position) {
    purgeThrough(checkNotFuture(position));
  }

  @Override
  public void pin(String name, Position position) {
    Bytes.checkKey("the pin's name", name);
    var pins = Pins.loadPins(runtime.getHandlerState());
    pins.put(name, checkNotFuture(position));
    if (pins.size() > MAX_PIN_COUNT) {
      throw new HostRefusedException(
          ErrorCode.LIMIT_EXCEEDED, "an object has at most " + MAX_PIN_COUNT + " pins");
    }
    applyOperation(Pins.createOperation(pins));
  }

  @Override
  public void unpin(String name) {
    var pins = Pins.loadPins(runtime.getHandlerState());
    if (pins.remove(name) != null) {
      applyOperation(Pins.createOperation(pins));
    }
  }

  @Override
  public Map<String, Position> getPins() {
    return Collections.unmodifiableMap(Pins.loadPins(runtime.getHandlerState()));
  }

  static Write toWrite(WriteRecord record) {
    var changes = new ArrayList<Write.Change>();
    for (Operation operation : record.operations()) {
      if (operation instanceof Operation.KeyOperation keyOperation) {
        changes.add(
            switch (keyOperation) {
              case Operation.Put put -> new Write.Put(put.key(), put.value().clone());
              case Operation.Append append ->
                  new Write.Append(append.key(), append.suffix().clone());
              case Operation.Delete delete -> new Write.Delete(delete.key());
              case Operation.DeleteRange range ->
                  new Write.DeleteRange(new KeyRange(range.startKey(), range.endKey()));
            });
      }
    }
    Instant time = Instant.ofEpochMilli(record.timeMillis());
    return new Write(record.position(), time, record.principal(), record.schemaVersion(), changes);
  }

  private Write copyWrite(WriteRecord record) {
    runtime.getMemory().addInput(new OperationBatch("", record.operations()).estimateBytes());
    return toWrite(record);
  }

  private Position checkNotFuture(Position position) {
    Position last = runtime.getHandlerState().getPosition();
    if (position.sequence() > last.sequence()
        || (position.sequence() > 0 && position.epoch() > last.epoch())) {
      throw new IllegalArgumentException(
          "position %s is after the last write, %s".formatted(position, last));
    }
    return position;
  }

  private void purgeThrough(Position position) {
    PurgeMarks.createRequest(runtime.getHandlerState(), position).forEach(this::applyOperation);
  }

  private void applyOperation(Operation.SystemPut put) {
    runtime.getTransaction().apply(put, put.value().length);
  }

  private Pending<State> readState(HistoryPoint point, Predicate<Position> isRequested) {
    return OwnHistory.<RestoredState, State>read(
        runtime,
        (actor, callback) ->
            actor
                .getOwned()
                .getHistoryReader()
                .readState(
                    point,
                    HistoryResult.chain(
                        callback,
                        restored -> {
                          VisibleRecords.handleStateRead(actor, restored);
                          callback.accept(new HistoryResult.Success<>(restored));
                        })),
        restored ->
            isRequested.test(restored.position())
                ? Optional.of(() -> toState(restored))
                : Optional.empty());
  }

  private State toState(RestoredState restored) {
    return new State(
        restored.position(),
        restored.state().getSchemaVersion(),
        new StorageReader(
            () -> CopyMarks.getVisibleStorage(restored.state()), runtime.getMemory()));
  }

  private static <S, T> Pending<T> read(
      ObjectRuntime runtime,
      BiConsumer<ActorHandle, Consumer<HistoryResult<S>>> source,
      Function<S, Optional<Supplier<T>>> converter) {
    return PendingResult.start(
        runtime,
        0,
        (actor, result) ->
            actor
                .getHistoryLimiter()
                .submit(
                    onDone ->
                        source.accept(
                            actor,
                            outcome -> {
                              complete(actor, result, outcome, converter);
                              onDone.run();
                            })));
  }

  private static <S, T> void complete(
      ActorHandle actor,
      PendingResult<T> result,
      HistoryResult<S> outcome,
      Function<S, Optional<Supplier<T>>> converter) {
    String message = "the position is not in the history of " + actor.getOwned().getId();
    switch (outcome) {
      case HistoryResult.Success<S>(S value) -> {
        Reservation reservation =
            value instanceof RestoredState restored
                ? restored.reservation()
                : reservePage(actor, (List<?>) value);
        converter
            .apply(value)
            .ifPresentOrElse(
                converted -> result.succeed(actor, converted, reservation),
                () -> {
                  reservation.release();
                  result.fail(actor, HostError.of(ErrorCode.NOT_FOUND, message));
                });
      }
      case HistoryResult.Failure<S> failure -> result.fail(actor, failure.toError());
    }
  }

  private static Reservation reservePage(ActorHandle actor, List<?> records) {
    var reservation = new Reservation(actor.getMemory().getBudget(), MemoryPurpose.HISTORY);
    reservation.resizeTo(
        records.stream()
            .map(WriteRecord.class::cast)
            .mapToLong(record -> new OperationBatch("", record.operations()).estimateBytes())
            .sum());
    return reservation;
  }
}

package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.salvage.PositionRange;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryReader;
import dev.tenure.core.storage.history.Positions;
import dev.tenure.core.storage.history.SalvageBlob;
import dev.tenure.core.storage.history.SalvageMarks;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.simulation.objects.BucketAccess;
import dev.tenure.simulation.port.BucketStore;
import java.util.List;
import java.util.stream.Stream;

/** Stores and reads the salvaged records of {@link ObjectFleet#FIRST} in the bucket. */
final class SalvageSegments {
  private SalvageSegments() {}

  static void storeRecords(ObjectFleet objects, WriteRecord... records) {
    new BucketAccess(objects.fleet.getBucket())
        .runOperation(
            (store, onStored) ->
                new SalvageStore(store)
                    .storeRecords(
                        ObjectKey.of(FIRST),
                        Stream.of(records).map(WriteRecord::encode).toList(),
                        onStored));
  }

  /** Returns the positions of all stored records, also of those that the erasure limit hides. */
  static List<Position> listStoredPositions(BucketStore bucket) {
    ObjectKey objectKey = ObjectKey.of(FIRST);
    return bucket.listKeys(SalvageBlob.PREFIX + objectKey).stream()
        .flatMap(key -> SalvageBlob.decodeRecords(key, bucket.getBody(key)).get(objectKey).stream())
        .map(WriteRecord::peekPosition)
        .sorted(Positions.WRITE_ORDER)
        .toList();
  }

  /** Returns the salvaged records that the state in the head does not mark as applied. */
  static List<WriteRecord> listKeptRecords(ObjectFleet objects) {
    ObjectKey key = ObjectKey.of(FIRST);
    var access = new BucketAccess(objects.fleet.getBucket());
    var history = new History(key, objects.readHead(FIRST).manifest());
    ObjectState state =
        access.read(callback -> new HistoryReader(access.store).readLatestState(history, callback));
    List<WriteRecord> records =
        access.read(callback -> new SalvageStore(access.store).readObjectWrites(key, callback));
    return records.stream().filter(record -> !SalvageMarks.isApplied(state, record)).toList();
  }

  /** Applies the only kept record by its position, twice, which must leave none. */
  static void forceKeptRecord(ObjectFleet objects) {
    List<WriteRecord> kept = listKeptRecords(objects);
    assertThat(kept).as("the kept records").hasSize(1);
    var range = new PositionRange(kept.getFirst().position(), kept.getFirst().position());
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(
              objects.executeCommand(FIRST, new ObjectCommand.ApplySalvage(true, List.of(range))))
          .isInstanceOf(ObjectCommand.Done.class);
    }
    assertThat(listKeptRecords(objects)).as("the kept records afterwards").isEmpty();
  }

  static WriteRecord createRecord(Position position, Operation... operations) {
    return new WriteRecord(position, 0, Principal.SYSTEM.name(), 1, List.of(operations));
  }
}

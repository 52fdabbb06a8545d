package dev.tenure.core.storage.history;

import static dev.tenure.core.fuzz.Samples.KEY;

import dev.tenure.api.Position;
import dev.tenure.core.fuzz.FuzzTarget;
import dev.tenure.core.fuzz.Samples;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Verdict;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.SnapshotDecoder;
import dev.tenure.core.storage.state.StateSnapshot;
import java.util.List;
import java.util.UUID;

/** Targets for the formats under heads/ and history/. */
public final class HistoryFuzzTargets {
  private static final BlobId BLOB_ID = new BlobId(1, 2);
  private static final UUID WRITER_ID = new UUID(3, 4);

  private HistoryFuzzTargets() {}

  public static List<FuzzTarget> list() {
    var buffer = new RecordBuffer(Mark.START, 400);
    Samples.RECORDS.forEach(record -> buffer.add(record, record.encode()));
    RecordRun firstRun = buffer.getRuns().getFirst();
    RecordRun inline = RecordRun.concatenate(buffer.getRuns().stream().skip(1).toList());
    var chunk = new IndexEntry(0, BLOB_ID, Mark.START, firstRun.last(), firstRun.length(), null);
    IndexEntry page = IndexEntry.summarize(BLOB_ID, List.of(chunk));
    StateSnapshot sample = Samples.createState().snapshot();
    var snapshot = new SnapshotRef(BLOB_ID, new Mark(sample.getPosition(), 0), 1, 0);
    return List.of(
        FuzzTarget.createEnveloped(
            "head", createHead(chunk, inline).encode(KEY, WRITER_ID), HistoryFuzzTargets::useHead),
        FuzzTarget.createEnveloped(
            "chunk",
            BlobCodec.encodeChunk(KEY, BLOB_ID, firstRun),
            stored -> {
              var state = new ObjectState();
              BlobCodec.decodeChunk(KEY, chunk, stored).applyTo(state, Long.MAX_VALUE);
              Samples.useState(state);
            }),
        FuzzTarget.createEnveloped(
            "index-page",
            BlobCodec.encodePage(KEY, BLOB_ID, List.of(chunk)),
            stored -> BlobCodec.decodePage(KEY, page, stored)),
        FuzzTarget.createEnveloped(
            "snapshot",
            BlobCodec.encodePart(KEY, BLOB_ID, 0, sample.createEncoder(Long.MAX_VALUE)),
            stored -> {
              var decoder = new SnapshotDecoder();
              BlobCodec.decodePart(KEY, snapshot, 0, stored, () -> decoder).run();
              Samples.useState(new ObjectState(decoder.getSnapshot()));
            }));
  }

  private static Head createHead(IndexEntry chunk, RecordRun inline) {
    var snapshot = new SnapshotRef(BLOB_ID, chunk.last(), 1, 100);
    EpochTable epochs = EpochTable.EMPTY.add(new Position(1, 1), 8);
    var owner = new IncarnationId(WRITER_ID);
    return Head.ABSENT
        .withNewEpoch(Samples.ID, owner, 0)
        .advance(
            new Manifest(
                null, List.of(chunk), snapshot, snapshot, inline, epochs, List.of(snapshot)),
            1)
        .withoutClosedOwner(Verdict.POSSIBLE_LOSS, 1000)
        .withNewEpoch(Samples.ID, owner, 0);
  }

  private static void useHead(byte[] stored) {
    Head head = Head.decode(KEY, stored);
    Head.decode(KEY, head.encode(KEY, WRITER_ID));
    var history = new History(KEY, head.manifest());
    history.findSurvivingPosition(new Position(1, 3));
    history.estimateRestoreBytes();
    head.getLineage().judgeExpiredPosition(head.getTailStart());
    head.manifest().inline().visitRecords(_ -> true);
  }
}

package dev.tenure.core.storage.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Verdict;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.SnapshotDecoder;
import dev.tenure.core.storage.state.SnapshotEncoder;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import dev.tenure.wire.SupportedVersions;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** A parser returns what was written, or throws {@link MalformedDataException} with the key. */
class HistoryFormatTest {
  private static final ObjectId ID = new ObjectId("board", "größe/1");
  private static final ObjectKey KEY = ObjectKey.of(ID);
  private static final BlobId BLOB_ID = new BlobId(3, -5);
  private static final WriteRecord RECORD =
      new WriteRecord(
          new Position(1, 1),
          1000,
          "user",
          2,
          List.of(new Operation.Put("key", new byte[] {1, 2, 3})));
  private static final RecordRun RUN = createRun();
  private static final IndexEntry CHUNK =
      new IndexEntry(0, BLOB_ID, Mark.START, RUN.last(), RUN.length(), null);
  private static final IndexEntry PAGE = IndexEntry.summarize(BLOB_ID, List.of(CHUNK));

  private record Format(String magic, byte[] stored, Consumer<byte[]> parser) {}

  @Test
  void readsAHeadBack() {
    Head head = createHead();

    assertThat(Head.decode(KEY, head.encode(KEY, new UUID(1, 2))))
        .usingRecursiveComparison()
        .isEqualTo(head);
  }

  @Test
  void refusesTheHeadOfAnotherObject() {
    ObjectKey otherKey = ObjectKey.of(new ObjectId("board", "other"));

    assertThatThrownBy(() -> Head.decode(otherKey, createHead().encode(KEY, new UUID(1, 2))))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("heads/" + otherKey);
  }

  @Test
  void refusesAHeadWhoseHistoryHasAHole() {
    var afterHole = RecordRun.createEmpty(new Mark(new Position(1, 5), 1000));
    Head head =
        createHead()
            .advance(
                new Manifest(
                    null, List.of(CHUNK), null, null, afterHole, EpochTable.EMPTY, List.of()),
                0);

    assertThatThrownBy(() -> Head.decode(KEY, head.encode(KEY, new UUID(1, 2))))
        .hasMessageContaining("start of the inline records");
  }

  @Test
  void refusesANewerFormatVersion() {
    for (Format format : createFormats()) {
      byte[] stored = format.stored().clone();
      stored[format.magic().length()] = (byte) (SupportedVersions.LOCAL.maxFormat() + 1);
      int checksumIndex = stored.length - Integer.BYTES;
      ByteBuffer.wrap(stored)
          .putInt(checksumIndex, Envelope.computeChecksum(stored, 0, checksumIndex));

      assertThatThrownBy(() -> format.parser().accept(stored))
          .hasMessageContaining("format version is " + (SupportedVersions.LOCAL.maxFormat() + 1));
    }
  }

  @Property(seed = "1")
  void detectsAnyDamagedByte(@ForAll long seed) {
    var random = new Random(seed);
    for (Format format : createFormats()) {
      byte[] stored = format.stored().clone();
      stored[random.nextInt(stored.length)] ^= (byte) (1 + random.nextInt(255));

      assertThatThrownBy(() -> format.parser().accept(stored))
          .isInstanceOf(MalformedDataException.class)
          .hasMessageContaining(KEY.toString());
    }
  }

  @Property(tries = 5000, seed = "1")
  void throwsOnlyMalformedDataForAnyContentWithAValidChecksum(@ForAll long seed) {
    var random = new Random(seed);
    for (Format format : createFormats()) {
      byte[] content = unwrap(format);
      for (int count = 1 + random.nextInt(3); count > 0; count--) {
        content[random.nextInt(content.length)] = (byte) random.nextInt();
      }
      int length = random.nextInt(4) == 0 ? random.nextInt(content.length) : content.length;
      byte[] stored = createEnvelope(format).wrap(new ByteWriter().writeRaw(content, 0, length));
      try {
        format.parser().accept(stored);
      } catch (MalformedDataException e) {
        assertThat(e).hasMessageContaining(KEY.toString());
      }
    }
  }

  private static List<Format> createFormats() {
    var state = new ObjectState();
    state.apply(RECORD);
    SnapshotEncoder encoder = state.snapshot().createEncoder(1 << 20);
    var snapshot = new SnapshotRef(BLOB_ID, new Mark(state.getPosition(), 0), 1, 0);
    return List.of(
        new Format(
            "TNHD", createHead().encode(KEY, new UUID(1, 2)), stored -> Head.decode(KEY, stored)),
        new Format(
            "TNCH",
            BlobCodec.encodeChunk(KEY, BLOB_ID, RUN),
            stored -> BlobCodec.decodeChunk(KEY, CHUNK, stored)),
        new Format(
            "TNIX",
            BlobCodec.encodePage(KEY, BLOB_ID, List.of(CHUNK)),
            stored -> BlobCodec.decodePage(KEY, PAGE, stored)),
        new Format(
            "TNSN",
            BlobCodec.encodePart(KEY, BLOB_ID, 0, encoder),
            stored -> BlobCodec.decodePart(KEY, snapshot, 0, stored, SnapshotDecoder::new).run()));
  }

  private static Head createHead() {
    var snapshot = new SnapshotRef(BLOB_ID, RUN.last(), 1, 100);
    var epochs = EpochTable.EMPTY.add(new Position(1, 1), 8);
    var manifest =
        new Manifest(
            null,
            List.of(PAGE),
            snapshot,
            snapshot,
            RecordRun.createEmpty(RUN.last()),
            epochs,
            List.of(snapshot));
    var owner = new IncarnationId(new UUID(3, 4));
    return Head.ABSENT
        .advance(manifest, 2)
        .withNewEpoch(ID, owner, 0)
        .withoutClosedOwner(Verdict.POSSIBLE_LOSS, 2000)
        .withNewEpoch(ID, owner, 0);
  }

  private static RecordRun createRun() {
    var buffer = new RecordBuffer(Mark.START, 1 << 20);
    buffer.add(RECORD, RECORD.encode());
    return buffer.getRuns().getFirst();
  }

  private static Envelope createEnvelope(Format format) {
    return new Envelope("test", format.magic(), 1 << 20);
  }

  private static byte[] unwrap(Format format) {
    return createEnvelope(format).unwrap("test", format.stored()).getBuffer();
  }
}

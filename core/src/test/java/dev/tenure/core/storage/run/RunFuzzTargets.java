package dev.tenure.core.storage.run;

import com.github.luben.zstd.Zstd;
import dev.tenure.api.Position;
import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.fuzz.FuzzTarget;
import dev.tenure.core.storage.run.RunEntry.Kind;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** The parsers of sorted runs. */
public final class RunFuzzTargets {
  private static final int SPAN_COUNT = 2;

  private RunFuzzTargets() {}

  public static List<FuzzTarget> list() {
    return List.of(createRun(), createFrames(), createPatch());
  }

  /**
   * The input is two blocks, each with its span's keys and filter, and the keys of their part. The
   * target adds the frames and the checksums.
   */
  private static FuzzTarget createRun() {
    var seed = new ByteWriter();
    writeSeedBlock(
        seed,
        createEntry(1, Kind.PUT, new byte[3], false),
        createEntry(2, Kind.DELETE, new byte[0], false),
        createEntry(4, Kind.BOUNDARY, new byte[0], true));
    writeSeedBlock(
        seed,
        createEntry(5, Kind.PATCH, Patch.encodeAppend(new byte[2]), false),
        createEntry(7, Kind.PUT, new byte[1], false));
    seed.writeBytes(new byte[] {1}).writeBytes(new byte[] {7}).writeBoolean(false);
    return new FuzzTarget("sorted-run", List.of(seed.toByteArray()), RunFuzzTargets::readRun);
  }

  /** The input is a reference, and the frames of its directory. */
  private static FuzzTarget createFrames() {
    var content = new ByteWriter();
    Block.writeEntry(content, createEntry(1, Kind.PUT, new byte[40], false));
    var part = new ByteWriter().writeByte(0);
    var seed = new ByteWriter();
    new RunRef("run", 1, appendBlock(part, content.toByteArray(), 1), 1, 1, 1).write(seed);
    seed.writeRaw(part.getBuffer(), 1, part.size() - 1);
    return new FuzzTarget(
        "run-frames",
        List.of(seed.toByteArray()),
        input -> {
          var reader = new ByteReader(input);
          Extent stated = RunRef.read(reader, "run").directory();
          byte[] frames = reader.readRaw(reader.getRemaining());
          int checksum = Envelope.computeChecksum(frames, 0, frames.length);
          var extent =
              new Extent(1, frames.length, stated.contentBytes(), stated.entryCount(), checksum);
          var decoder = new BlockDecoder(extent, Slice.wrap(frames));
          try (RunSession session = new FakeBlobs(1, 1 << 20).openSession()) {
            Block block = null;
            while (block == null) {
              block = decoder.decodeFrame(session);
            }
            block.getEntry(block.getEntryCount() - 1);
          }
        });
  }

  /** Two patches must have the effect of their combination. */
  private static FuzzTarget createPatch() {
    Slice older =
        Patch.combine(
            Slice.wrap(Patch.encodeOverwrite(1, new byte[] {1, 2, 3, 4, 5})),
            Slice.wrap(Patch.encodeAppend(new byte[] {6, 7})));
    var seed =
        new ByteWriter()
            .writeBytes(older.copyBytes())
            .writeBytes(Patch.encodeOverwrite(3, new byte[] {8}));
    return new FuzzTarget(
        "run-patch",
        List.of(seed.toByteArray()),
        input -> {
          var reader = new ByteReader(input);
          Slice first = Slice.wrap(reader.readBytes());
          Slice second = Slice.wrap(reader.readBytes());
          Slice combined = Patch.combine(first, second);
          Slice value = Slice.wrap(new byte[64]);
          byte[] expected = Patch.apply(Patch.apply(value, first), second).copyBytes();
          if (!Arrays.equals(Patch.apply(value, combined).copyBytes(), expected)
              || combined.length() > Patch.estimateResultBytes(first, second)) {
            throw new AssertionError("the combined patch has another effect, or is too large");
          }
        });
  }

  private static void readRun(byte[] input) {
    var reader = new ByteReader(input);
    var part = new ByteWriter().writeByte(0);
    var index = new ByteWriter();
    for (int count = 0; count < SPAN_COUNT; count++) {
      Extent extent = appendBlock(part, reader.readBytes(), reader.readByte());
      Slice filter = Slice.wrap(reader.readBytes());
      Block.writeEntry(index, readSpan(reader, extent, filter).encodeEntry());
    }
    var directory = new ByteWriter();
    Extent indexExtent = appendBlock(part, index.toByteArray(), SPAN_COUNT);
    Block.writeEntry(directory, readSpan(reader, indexExtent, Slice.EMPTY).encodeEntry());
    var run =
        new RunRef("run", 1, appendBlock(part, directory.toByteArray(), 1), 1, 1, part.size());
    var blobs = new FakeBlobs(1, 64 << 20);
    blobs.bodies.put("run.0", part.toByteArray());

    var failures = new ArrayList<RunFailure>();
    for (boolean isDescending : List.of(false, true)) {
      var range = ScanRange.create(new byte[0], null, isDescending);
      try (RunSession session = blobs.openSession();
          var scanner = new MergingScanner(session, List.of(run, run), range, isDescending);
          var pointReader = new PointReader(session, List.of(run, run))) {
        for (byte key = 0; key < 9; key++) {
          pointReader.seek(new byte[] {key});
          isDone(blobs, session, pointReader::loadEntry, failures);
        }
        for (int count = 0;
            isDone(blobs, session, scanner::advance, failures) && scanner.getEntry() != null;
            count++) {
          if (count > input.length) {
            throw new AssertionError("the scan does not end");
          }
        }
      }
    }
    if (!failures.isEmpty()) {
      throw new MalformedDataException(failures.getFirst().toString());
    }
  }

  /** A reader reports invalid bytes. An exception of any kind would stop the node. */
  private static boolean isDone(
      FakeBlobs blobs, RunSession session, Supplier<Step> call, List<RunFailure> failures) {
    try {
      if (blobs.runSteps(session, call) == Step.DONE) {
        return true;
      }
    } catch (MalformedDataException e) {
      throw new AssertionError("a step has thrown", e);
    }
    failures.add(session.getFailure());
    return false;
  }

  private static Span readSpan(ByteReader reader, Extent extent, Slice filter) {
    return new Span(reader.readBytes(), reader.readBytes(), reader.readBoolean(), extent, filter);
  }

  private static Extent appendBlock(ByteWriter part, byte[] content, int entryCount) {
    int offset = part.size();
    part.writeBytes(Zstd.compress(content));
    int storedBytes = part.size() - offset;
    int checksum = Envelope.computeChecksum(part.getBuffer(), offset, storedBytes);
    return new Extent(offset, storedBytes, content.length, entryCount, checksum);
  }

  private static void writeSeedBlock(ByteWriter seed, RunEntry... entries) {
    var content = new ByteWriter();
    Arrays.stream(entries).forEach(entry -> Block.writeEntry(content, entry));
    seed.writeBytes(content).writeByte(entries.length).writeBytes(new byte[] {-1});
    seed.writeBytes(entries[0].key()).writeBytes(entries[entries.length - 1].key());
    seed.writeBoolean(false);
  }

  private static RunEntry createEntry(int key, Kind kind, byte[] value, boolean followsDeletedGap) {
    return new RunEntry(
        new byte[] {(byte) key}, kind, new Position(1, 2), Slice.wrap(value), followsDeletedGap);
  }
}

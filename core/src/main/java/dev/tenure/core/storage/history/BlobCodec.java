package dev.tenure.core.storage.history;

import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.state.PartHeader;
import dev.tenure.core.storage.state.SnapshotDecoder;
import dev.tenure.core.storage.state.SnapshotEncoder;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.FormatVersion;
import dev.tenure.wire.MalformedDataException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The stored forms of chunks, index pages and snapshot parts. Each names its object and its own id,
 * so a blob under the wrong key is detected. Decoders check a blob against the entry that refers to
 * it, and throw a {@link MalformedDataException} that names its key.
 *
 * <p>Thread: any.
 */
public final class BlobCodec {
  private static final Envelope CHUNK = new Envelope("chunk", "TNCH", 64 << 20);
  private static final Envelope PAGE = new Envelope("index page", "TNIX", 1 << 20);
  private static final Envelope PART = new Envelope("snapshot part", "TNSN", 1 << 30);

  private BlobCodec() {}

  static byte[] encodeChunk(ObjectKey objectKey, BlobId id, RecordRun run) {
    ByteWriter writer = startBlob(objectKey, id, run.length());
    run.write(writer);
    return CHUNK.wrap(writer);
  }

  public static RecordRun decodeChunk(ObjectKey objectKey, IndexEntry entry, byte[] stored) {
    return decodeChunk(
        objectKey,
        entry.id(),
        stored,
        run -> {
          run.previous().checkEquals(entry.previous(), "predecessor");
          run.last().checkEquals(entry.last(), "last record");
        });
  }

  public static RecordRun decodeChunk(
      ObjectKey objectKey, BlobId id, byte[] stored, Consumer<RecordRun> validator) {
    return decode(
        CHUNK,
        HistoryKeys.getChunkKey(objectKey, id),
        objectKey,
        stored,
        reader -> {
          checkId(reader, id);
          RecordRun run = RecordRun.read(reader);
          validator.accept(run);
          return run;
        });
  }

  static byte[] encodePage(ObjectKey objectKey, BlobId id, List<IndexEntry> children) {
    ByteWriter writer = startBlob(objectKey, id, 0);
    Fields.writeList(writer, children, IndexEntry::write);
    return PAGE.wrap(writer);
  }

  static List<IndexEntry> decodePage(ObjectKey objectKey, IndexEntry entry, byte[] stored) {
    return decode(
        PAGE,
        HistoryKeys.getEntryKey(objectKey, entry),
        objectKey,
        stored,
        reader -> {
          checkId(reader, entry.id());
          List<IndexEntry> children = IndexEntry.readContiguous(reader);
          if (children.isEmpty()
              || children.stream().anyMatch(child -> child.level() != entry.level() - 1)
              || !IndexEntry.summarize(entry.id(), children).equals(entry)) {
            throw new MalformedDataException("entries do not add up to " + entry);
          }
          return children;
        });
  }

  static byte[] encodePart(ObjectKey objectKey, BlobId id, int partIndex, SnapshotEncoder encoder) {
    ByteWriter writer = startBlob(objectKey, id, encoder.estimatePartBytes(partIndex));
    return PART.wrap(encoder.writePart(partIndex, writer.writeVarint(partIndex)));
  }

  /** Decompresses a part, and returns the task that adds it to {@code decoder}. */
  static Runnable decodePart(
      ObjectKey objectKey,
      SnapshotRef snapshot,
      int partIndex,
      byte[] stored,
      Supplier<SnapshotDecoder> decoder) {
    String key = HistoryKeys.getPartKey(objectKey, snapshot.id(), partIndex);
    ByteReader part = unwrapPart(objectKey, snapshot.id(), partIndex, stored);
    return () -> {
      try {
        decoder.get().addPart(part);
        if (partIndex == snapshot.partCount() - 1) {
          decoder.get().checkPosition(snapshot.mark().position());
        }
      } catch (MalformedDataException e) {
        throw addKeyToMessage(PART, key, e);
      }
    };
  }

  /**
   * Describes the snapshot whose part 0 is {@code stored}, with estimated sizes; empty for a delta.
   */
  public static Optional<SnapshotRef> findFullSnapshot(
      ObjectKey objectKey, BlobId id, byte[] stored) {
    ByteReader part = unwrapPart(objectKey, id, 0, stored);
    PartHeader header = PartHeader.read(part, FormatVersion.requireReadable(part.readByte()));
    var mark = new Mark(header.getPosition(), header.getTimeMillis());
    int partCount = Math.toIntExact(header.partCount());
    return header.baseSequence() == 0
        ? Optional.of(new SnapshotRef(id, mark, partCount, (long) partCount * part.getRemaining()))
        : Optional.empty();
  }

  private static ByteReader unwrapPart(
      ObjectKey objectKey, BlobId id, int partIndex, byte[] stored) {
    return decode(
        PART,
        HistoryKeys.getPartKey(objectKey, id, partIndex),
        objectKey,
        stored,
        reader -> {
          checkId(reader, id);
          long storedIndex = reader.readVarint();
          if (storedIndex != partIndex) {
            throw new MalformedDataException("it holds part " + storedIndex);
          }
          return reader.readSlice(
              reader.getFormatVersion() >= 2 ? reader.getRemaining() : reader.readLength());
        });
  }

  /** Unwraps content that starts with {@code objectKey}, and parses all the rest of it. */
  static <T> T decode(
      Envelope envelope,
      String key,
      ObjectKey objectKey,
      byte[] stored,
      Function<ByteReader, T> parser) {
    ByteReader reader = envelope.unwrap(key, stored);
    try {
      ObjectKey storedKey = ObjectKey.read(reader);
      if (!storedKey.equals(objectKey)) {
        throw new MalformedDataException("it belongs to object " + storedKey);
      }
      T value = parser.apply(reader);
      reader.expectEnd();
      return value;
    } catch (MalformedDataException e) {
      throw addKeyToMessage(envelope, key, e);
    }
  }

  private static MalformedDataException addKeyToMessage(
      Envelope envelope, String key, MalformedDataException cause) {
    return new MalformedDataException(
        "cannot read %s %s: %s".formatted(envelope.formatName(), key, cause.getMessage()), cause);
  }

  private static ByteWriter startBlob(ObjectKey objectKey, BlobId id, int payloadBytes) {
    var writer = new ByteWriter(payloadBytes + 128);
    objectKey.write(writer);
    id.write(writer);
    return writer;
  }

  private static void checkId(ByteReader reader, BlobId expectedId) {
    BlobId id = BlobId.read(reader);
    if (!id.equals(expectedId)) {
      throw new MalformedDataException("expected %s, got %s".formatted(expectedId, id));
    }
  }
}

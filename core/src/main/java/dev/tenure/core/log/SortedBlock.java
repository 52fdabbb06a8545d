package dev.tenure.core.log;

import dev.tenure.api.Position;
import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.collections.LongArrayList;

/**
 * A range of a log in a file that has each object's records together, and then their directory.
 * Only the directory is in the heap. The file is a cache: a log has one writer, so it is valid for
 * any process, and it may be deleted at any time. It is immutable, and may be built on any thread.
 */
public final class SortedBlock implements LogIndex.Block {
  /** Bounds what a page of a tail reads beyond its records. */
  private static final int MAX_SLICE_BYTES = 256 << 10;

  private static final Envelope ENVELOPE = new Envelope("log index", "TNLI", 256 << 20);
  private static final Comparator<ObjectKey> KEY_ORDER =
      Comparator.comparingLong(ObjectKey::high).thenComparingLong(ObjectKey::low);

  /** A row is the key, the first position, count and checksum, and file position and length. */
  private static final int ROW_LONG_COUNT = 6;

  /** A block's file, of which {@code directoryBytes} follow {@code recordBytes}. */
  public record File(
      IncarnationId incarnation,
      long startOffset,
      long endOffset,
      int recordBytes,
      int directoryBytes) {
    private static final Pattern NAME_PATTERN =
        Pattern.compile(
            "index-(\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12})"
                + "-([0-9]{1,18})-([0-9]{1,18})-([0-9]{1,9})-([0-9]{1,9})");

    public static Optional<File> parseName(String name) {
      Matcher matcher = NAME_PATTERN.matcher(name);
      return matcher.matches()
          ? Optional.of(
              new File(
                  new IncarnationId(UUID.fromString(matcher.group(1))),
                  Long.parseLong(matcher.group(2)),
                  Long.parseLong(matcher.group(3)),
                  Integer.parseInt(matcher.group(4)),
                  Integer.parseInt(matcher.group(5))))
          : Optional.empty();
    }

    public String getName() {
      return String.format(
          Locale.ROOT,
          "index-%s-%d-%d-%d-%d",
          incarnation.value(),
          startOffset,
          endOffset,
          recordBytes,
          directoryBytes);
    }
  }

  /** Records of one object with consecutive positions, each after its length in 4 bytes. */
  public record Slice(
      String fileName,
      ObjectKey key,
      Position first,
      int recordCount,
      int checksum,
      int filePosition,
      int length) {
    Position getLast() {
      return new Position(first.epoch(), first.sequence() + recordCount - 1);
    }

    long getRecordBytes() {
      return length - (long) Integer.BYTES * recordCount;
    }

    /** Throws a {@link MalformedDataException} if {@code content} is not this slice's. */
    List<byte[]> decodeRecords(byte[] content) {
      if (content.length != length || Envelope.computeChecksum(content, 0, length) != checksum) {
        throw new MalformedDataException(
            "checksum mismatch in %s at byte %d".formatted(fileName, filePosition));
      }
      var records = new ArrayList<byte[]>(recordCount);
      for (var reader = new ByteReader(content); reader.hasRemaining(); ) {
        records.add(reader.readRaw(reader.readInt()));
      }
      return records;
    }
  }

  public record Encoded(SortedBlock block, byte[] content) {}

  private static final class Encoder {
    final ByteWriter content;
    final LongArrayList rows = new LongArrayList();
    Position first = Position.START;
    int recordCount;
    int sliceStart;

    Encoder(int capacity) {
      content = new ByteWriter(capacity);
    }

    void addRecord(ObjectKey key, ByteReader record) {
      int start = record.getIndex();
      int length = record.getRemaining();
      Position position = record.readPosition();
      if (position.epoch() != first.epoch()
          || position.sequence() != first.sequence() + recordCount
          || content.size() - sliceStart >= MAX_SLICE_BYTES) {
        endSlice(key);
      }
      if (recordCount++ == 0) {
        first = position;
      }
      content.writeInt(length).writeRaw(record.getBuffer(), start, length);
    }

    void endSlice(ObjectKey key) {
      if (recordCount > 0) {
        int length = content.size() - sliceStart;
        int checksum = Envelope.computeChecksum(content.getBuffer(), sliceStart, length);
        rows.addLong(key.high());
        rows.addLong(key.low());
        rows.addLong(first.epoch());
        rows.addLong(first.sequence());
        rows.addLong((long) recordCount << Integer.SIZE | Integer.toUnsignedLong(checksum));
        rows.addLong((long) sliceStart << Integer.SIZE | length);
      }
      recordCount = 0;
      sliceStart = content.size();
    }
  }

  private final File file;
  private final String fileName;

  /** The slices in the order of their keys, and for one key in log order. */
  private final long[] rows;

  private SortedBlock(File file, long[] rows) {
    this.file = file;
    this.fileName = file.getName();
    this.rows = rows;
  }

  /** Merges {@code blocks}, which are consecutive. */
  public static Encoded encode(IncarnationId incarnation, List<LogIndex.HeapBlock> blocks) {
    var sourcesByKey = new TreeMap<ObjectKey, List<RecordIndex>>(KEY_ORDER);
    for (LogIndex.HeapBlock block : blocks) {
      for (ObjectKey key : block.records().getObjectKeys()) {
        sourcesByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(block.records());
      }
    }
    var encoder = new Encoder(Math.toIntExact(LogIndex.HeapBlock.sumWeights(blocks)));
    sourcesByKey.forEach(
        (key, sources) -> {
          sources.forEach(
              source -> source.forEachRecord(key, record -> encoder.addRecord(key, record)));
          encoder.endSlice(key);
        });

    long startOffset = blocks.getFirst().startOffset();
    long endOffset = blocks.getLast().endOffset();
    var rowWriter = new ByteWriter(encoder.rows.size() * Long.BYTES);
    rowWriter.writeUuid(incarnation.value()).writeLong(startOffset).writeLong(endOffset);
    encoder.rows.forEachOrderedLong(rowWriter::writeLong);
    byte[] directory = ENVELOPE.wrap(rowWriter);
    var file =
        new File(incarnation, startOffset, endOffset, encoder.content.size(), directory.length);
    return new Encoded(
        new SortedBlock(file, encoder.rows.toLongArray()),
        encoder.content.writeRaw(directory).toByteArray());
  }

  /** Throws a {@link MalformedDataException} if {@code directory} is damaged or another file's. */
  public static SortedBlock decode(File file, byte[] directory) {
    ByteReader reader = ENVELOPE.unwrap(file.getName(), directory);
    if (!reader.readUuid().equals(file.incarnation().value())
        || reader.readLong() != file.startOffset()
        || reader.readLong() != file.endOffset()) {
      throw new MalformedDataException(file.getName() + " holds another range of a log");
    }
    var rows = new long[reader.getRemaining() / Long.BYTES];
    for (int index = 0; index < rows.length; index++) {
      rows[index] = reader.readLong();
    }
    return new SortedBlock(file, rows);
  }

  public File getFile() {
    return file;
  }

  @Override
  public long startOffset() {
    return file.startOffset();
  }

  @Override
  public long endOffset() {
    return file.endOffset();
  }

  public long getHeapBytes() {
    return (long) rows.length * Long.BYTES;
  }

  void forEachSlice(Consumer<Slice> visitor) {
    for (int index = 0; index < rows.length; index += ROW_LONG_COUNT) {
      visitor.accept(getSlice(index));
    }
  }

  /** Returns an object's slices, in log order. */
  List<Slice> findSlices(ObjectKey key) {
    int low = 0;
    int high = rows.length / ROW_LONG_COUNT;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (rows[middle * ROW_LONG_COUNT] < key.high()) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    var slices = new ArrayList<Slice>();
    for (int index = low * ROW_LONG_COUNT;
        index < rows.length && rows[index] == key.high();
        index += ROW_LONG_COUNT) {
      if (rows[index + 1] == key.low()) {
        slices.add(getSlice(index));
      }
    }
    return slices;
  }

  private Slice getSlice(int index) {
    return new Slice(
        fileName,
        new ObjectKey(rows[index], rows[index + 1]),
        new Position(rows[index + 2], rows[index + 3]),
        (int) (rows[index + 4] >>> Integer.SIZE),
        (int) rows[index + 4],
        (int) (rows[index + 5] >>> Integer.SIZE),
        (int) rows[index + 5]);
  }
}

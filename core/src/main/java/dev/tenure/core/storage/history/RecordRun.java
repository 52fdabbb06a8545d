package dev.tenure.core.storage.history;

import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Consecutive records of one object, each with a varint length prefix, in the first {@code length}
 * elements of {@code bytes}. Those elements never change, so any thread may read them.
 *
 * @param previous the end of the history before the first record
 */
public record RecordRun(Mark previous, Mark last, byte[] bytes, int length) implements RunSource {
  private static final byte[] NO_BYTES = {};

  /** A decoded record, its encoded size, and the end of the history after it. */
  public record Item(WriteRecord record, int byteCount, Mark mark) {}

  public static RecordRun createEmpty(Mark end) {
    return new RecordRun(end, end, NO_BYTES, 0);
  }

  @Override
  public boolean isInHeap() {
    return true;
  }

  @Override
  public void readRun(Consumer<HistoryResult<RecordRun>> callback) {
    callback.accept(new HistoryResult.Success<>(this));
  }

  public boolean isEmpty() {
    return length == 0;
  }

  /**
   * Decodes the records in order, until {@code visitor} returns false.
   *
   * @throws MalformedDataException if they do not lead from {@code previous} to {@code last}
   */
  public void visitRecords(Predicate<Item> visitor) {
    visitRecordsAfter(previous.sequence(), visitor);
  }

  /**
   * Like {@link #visitRecords}, but decodes no operation of the records through {@code sequence}.
   */
  void visitRecordsAfter(long sequence, Predicate<Item> visitor) {
    var reader = new ByteReader(bytes, 0, length);
    Mark mark = skipThrough(reader, sequence);
    while (reader.hasRemaining()) {
      int byteCount = reader.readLength();
      ByteReader encoded = reader.readSlice(byteCount);
      WriteRecord record = WriteRecord.read(encoded);
      encoded.expectEnd();
      mark = mark.advance(record.position(), record.timeMillis());
      if (!visitor.test(new Item(record, byteCount, mark))) {
        return;
      }
    }
    mark.checkEquals(last, "end of the records");
  }

  /**
   * Advances {@code reader}, which is at the first record, and returns the mark that it reaches.
   */
  private Mark skipThrough(ByteReader reader, long sequence) {
    Mark mark = previous;
    while (mark.sequence() < sequence && reader.hasRemaining()) {
      WriteRecord.Stamp stamp = WriteRecord.readStamp(reader.readSlice(reader.readLength()));
      mark = mark.advance(stamp.position(), stamp.timeMillis());
    }
    return mark;
  }

  public List<byte[]> listEncodedRecords() {
    var records = new ArrayList<byte[]>();
    for (var reader = new ByteReader(bytes, 0, length); reader.hasRemaining(); ) {
      records.add(reader.readBytes());
    }
    return records;
  }

  /** Applies the records after the position of {@code state}, through {@code lastSequence}. */
  void applyTo(ObjectState state, long lastSequence) {
    long appliedSequence = state.getPosition().sequence();
    if (last.sequence() <= appliedSequence || previous.sequence() >= lastSequence) {
      return;
    }
    if (previous.sequence() > appliedSequence) {
      throw new MalformedDataException(
          "history has a hole between sequences %d and %d"
              .formatted(appliedSequence, previous.sequence() + 1));
    }
    visitRecordsAfter(
        appliedSequence,
        item -> {
          state.apply(item.record);
          return item.mark.sequence() < lastSequence;
        });
  }

  /** Returns the records through {@code sequence}, and those after it. */
  List<RecordRun> splitAfter(long sequence) {
    var reader = new ByteReader(bytes, 0, length);
    Mark mark = skipThrough(reader, sequence);
    int index = reader.getIndex();
    return List.of(
        new RecordRun(previous, mark, bytes, index),
        new RecordRun(mark, last, Arrays.copyOfRange(bytes, index, length), length - index));
  }

  /** Joins a non-empty list of adjacent runs. */
  static RecordRun concatenate(List<RecordRun> runs) {
    var writer = new ByteWriter(Math.toIntExact(sumLengths(runs)));
    runs.forEach(run -> writer.writeRaw(run.bytes, 0, run.length));
    return new RecordRun(
        runs.getFirst().previous, runs.getLast().last, writer.getBuffer(), writer.size());
  }

  public static long sumLengths(List<? extends RunSource> runs) {
    return runs.stream().mapToLong(RunSource::length).sum();
  }

  void write(ByteWriter writer) {
    previous.write(writer);
    last.write(writer);
    writer.writeVarint(length).writeRaw(bytes, 0, length);
  }

  static RecordRun read(ByteReader reader) {
    Mark previous = Mark.read(reader);
    Mark last = Mark.read(reader);
    byte[] bytes = reader.readBytes();
    if (bytes.length == 0) {
      last.checkEquals(previous, "end of an empty run");
    }
    return new RecordRun(previous, last, bytes, bytes.length);
  }
}

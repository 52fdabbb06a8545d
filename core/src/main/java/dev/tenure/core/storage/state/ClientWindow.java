package dev.tenure.core.storage.state;

import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.Limits;
import dev.tenure.wire.MalformedDataException;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The deduplication state of one client (R16): its last message number, and the outcomes of the
 * consecutive messages up to that number that it has not confirmed.
 *
 * <p>Invariant: successive versions share {@code outcomes} as in {@link ExtentValue}.
 */
@SuppressWarnings("ReferenceEquality") // Ownership is by identity.
public final class ClientWindow extends StoredValue {
  private static final int OUTCOME_OVERHEAD_BYTES = 56;
  private static final int SPARE_SLOT_COUNT = 8;
  private static final int OBJECT_BYTES = 64;
  static final ClientWindow EMPTY = new ClientWindow(0, -1, new StoredOutcome[0], 0, 0, 0, 0, null);

  private final long lastNumber;
  private final long period;
  private final StoredOutcome[] outcomes;
  private final int start;
  private final int end;
  private final int length;

  /** The heap of the outcomes up to {@code end}, which includes confirmed ones. */
  private final long outcomeHeapBytes;

  private final @Nullable Object lineage;

  private ClientWindow(
      long lastNumber,
      long period,
      StoredOutcome[] outcomes,
      int start,
      int end,
      int length,
      long outcomeHeapBytes,
      @Nullable Object lineage) {
    this.lastNumber = lastNumber;
    this.period = period;
    this.outcomes = outcomes;
    this.start = start;
    this.end = end;
    this.length = length;
    this.outcomeHeapBytes = outcomeHeapBytes;
    this.lineage = lineage;
  }

  public long getLastNumber() {
    return lastNumber;
  }

  /** Returns the outcome of message {@code number}, or null if it is confirmed or not applied. */
  public @Nullable StoredOutcome getOutcome(long number) {
    long distance = lastNumber - number;
    return distance >= 0 && distance < end - start ? outcomes[end - 1 - (int) distance] : null;
  }

  /** Returns the number of stored outcomes. */
  public int getOutcomeCount() {
    return end - start;
  }

  /** Returns the total length of the stored outcomes. */
  public int getOutcomeBytes() {
    return length - getOutcomeCount() * OUTCOME_OVERHEAD_BYTES;
  }

  /**
   * Whether the outcomes above {@code confirmedThrough} leave no room for another. A window is
   * encoded in one piece, so it must not be much larger than a value.
   */
  public boolean isFull(long confirmedThrough) {
    return !hasRoomFor(confirmedThrough, 0);
  }

  /** Whether the window would not be full with further outcomes of {@code addedBytes}. */
  public boolean hasRoomFor(long confirmedThrough, long addedBytes) {
    long maxLength = Limits.MAX_UNCONFIRMED_REPLY_BYTES - addedBytes;
    return length <= maxLength
        || getLengthFrom(end - countOutcomesAbove(confirmedThrough)) <= maxLength;
  }

  private int countOutcomesAbove(long number) {
    return Math.clamp(lastNumber - number, 0, end - start);
  }

  private int getLengthFrom(int startIndex) {
    int remainingLength = length;
    for (int index = start; index < startIndex; index++) {
      remainingLength -= getOutcomeLength(outcomes[index]);
    }
    return remainingLength;
  }

  /** Returns the {@link Deduplication} period of the last message. */
  long getPeriod() {
    return period;
  }

  /** Adds the next message. If {@code number} is not consecutive, the window restarts at it. */
  ClientWindow add(
      Operation.ClientMessage message,
      StoredOutcome outcome,
      long newPeriod,
      Object writerLineage) {
    long number = message.number();
    int retainedCount =
        number == lastNumber + 1 ? countOutcomesAbove(message.confirmedThrough()) : 0;
    int newStart = end - retainedCount;
    int newLength = getLengthFrom(newStart) + getOutcomeLength(outcome);
    StoredOutcome[] slots = outcomes;
    long retainedHeapBytes = outcomeHeapBytes;
    int capacity = 2 * retainedCount + SPARE_SLOT_COUNT;
    if (lineage != writerLineage || end == slots.length || slots.length > 4 * capacity) {
      slots = new StoredOutcome[capacity];
      System.arraycopy(outcomes, newStart, slots, 0, retainedCount);
      newStart = 0;
      retainedHeapBytes = sumHeapBytes(slots, retainedCount);
    }
    slots[newStart + retainedCount] = outcome;
    return new ClientWindow(
        number,
        newPeriod,
        slots,
        newStart,
        newStart + retainedCount + 1,
        newLength,
        retainedHeapBytes + getHeapBytes(outcome),
        writerLineage);
  }

  @Override
  int getLength() {
    return length;
  }

  @Override
  long getHeapBytes() {
    return OBJECT_BYTES
        + HeapSizes.getArrayBytes(outcomes.length, HeapSizes.REFERENCE_BYTES)
        + outcomeHeapBytes;
  }

  /** An outcome and its position together are as large as a window. */
  private static long getHeapBytes(StoredOutcome outcome) {
    return OBJECT_BYTES + HeapSizes.getArrayBytes(outcome.bytes().length, 1);
  }

  private static long sumHeapBytes(StoredOutcome[] outcomes, int count) {
    long byteCount = 0;
    for (int index = 0; index < count; index++) {
      byteCount += getHeapBytes(outcomes[index]);
    }
    return byteCount;
  }

  @Override
  byte[] toBytes() {
    var writer = new ByteWriter(OBJECT_BYTES + length);
    writer.writeVarint(lastNumber).writeVarint(period).writeVarint(getOutcomeCount());
    for (int index = start; index < end; index++) {
      writer.writePosition(outcomes[index].position()).writeBytes(outcomes[index].bytes());
    }
    return writer.toByteArray();
  }

  static ClientWindow decode(byte[] encoded) {
    var reader = new ByteReader(encoded);
    long lastNumber = reader.readVarint();
    long period = reader.readVarint();
    var outcomes = new StoredOutcome[reader.readLength()];
    for (int index = 0; index < outcomes.length; index++) {
      outcomes[index] = new StoredOutcome(reader.readPosition(), reader.readBytes());
    }
    reader.expectEnd();
    return create(lastNumber, period, outcomes);
  }

  public Stream<StoredOutcome> streamOutcomes() {
    return Arrays.stream(outcomes, start, end);
  }

  ClientWindow replaceOutcomes(UnaryOperator<StoredOutcome> replacer) {
    return create(lastNumber, period, streamOutcomes().map(replacer).toArray(StoredOutcome[]::new));
  }

  private static ClientWindow create(long lastNumber, long period, StoredOutcome[] outcomes) {
    long length = Arrays.stream(outcomes).mapToLong(ClientWindow::getOutcomeLength).sum();
    if (length > Integer.MAX_VALUE) {
      throw new MalformedDataException("client window of " + length + " bytes is too large");
    }
    return new ClientWindow(
        lastNumber,
        period,
        outcomes,
        0,
        outcomes.length,
        (int) length,
        sumHeapBytes(outcomes, outcomes.length),
        null);
  }

  private static int getOutcomeLength(StoredOutcome outcome) {
    return OUTCOME_OVERHEAD_BYTES + outcome.bytes().length;
  }
}

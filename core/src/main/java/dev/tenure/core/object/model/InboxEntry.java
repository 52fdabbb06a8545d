package dev.tenure.core.object.model;

import dev.tenure.api.Position;
import dev.tenure.core.storage.history.Fields;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which messages of one sender an object has applied, as ranges of their orders.
 *
 * <p>Invariant: a loss at the sender or at the receiver ends an epoch, and no range continues into
 * a new epoch of either. A lost message is therefore in no range, and salvage can tell it from a
 * repeat. Old ranges are dropped, and the latest gaps that losses and deletions have left between
 * them stay.
 *
 * @param order the message that the entry's record applied
 * @param receiverEpoch the epoch in which the last range was last extended
 * @param floor the ranges up to it are no longer stored, so only {@code gaps} counts as unapplied
 * @param ranges ascending, and above {@code floor}
 * @param gaps ascending
 */
public record InboxEntry(
    Position order, long receiverEpoch, Position floor, List<Range> ranges, List<Gap> gaps) {
  static final int MAX_RANGE_COUNT = 32;

  /** Each message stores the whole entry, and each reuse of its sender's name adds a gap. */
  static final int MAX_GAP_COUNT = 256;

  static final InboxEntry EMPTY =
      new InboxEntry(Position.START, 0, Position.START, List.of(), List.of());

  private static final Comparator<Position> ORDER =
      Comparator.comparingLong(Position::epoch).thenComparingLong(Position::sequence);

  /** The orders from {@code first} through {@code lastId} of the same epoch. */
  record Range(Position first, long lastId) {
    Position getLast() {
      return new Position(first.epoch(), lastId);
    }
  }

  /** No message between {@code after} and {@code before}, both exclusive, has been applied. */
  record Gap(Position after, Position before) {
    boolean contains(Position message) {
      return ORDER.compare(after, message) < 0 && ORDER.compare(message, before) < 0;
    }

    /** Removes {@code message} and the earlier orders of its epoch. */
    Stream<Gap> remove(Position message) {
      if (!contains(message)) {
        return Stream.of(this);
      }
      var later = new Gap(message, before);
      return after.epoch() == message.epoch()
          ? Stream.of(later)
          : Stream.of(new Gap(after, new Position(message.epoch(), 0)), later);
    }
  }

  /** The last epochs of the sender and of the receiver whose lost writes may return, or 0. */
  public record LostEpochs(long sender, long receiver) {
    public static final LostEpochs NONE = new LostEpochs(0, 0);
  }

  public static InboxEntry load(StateView state, String key) {
    return load(state, AppliedWork.NONE, key);
  }

  /** Continues the entry of a deleted predecessor, until {@code state} has its own. */
  public static InboxEntry load(StateView state, AppliedWork beforeDeletion, String key) {
    byte[] stored = state.getSystemValue(key);
    if (stored == null) {
      stored = beforeDeletion.findInboxEntry(key);
    }
    return stored == null ? EMPTY : decode(stored);
  }

  /**
   * Format version 1 stored only the highest order. An entry without gaps ends after its ranges.
   */
  public static InboxEntry decode(byte[] stored) {
    var reader = new ByteReader(stored);
    Position order = reader.readPosition();
    return reader.hasRemaining()
        ? new InboxEntry(
            order,
            reader.readVarint(),
            reader.readPosition(),
            Fields.readList(
                reader, source -> new Range(source.readPosition(), source.readVarint())),
            reader.hasRemaining()
                ? Fields.readList(
                    reader, source -> new Gap(source.readPosition(), source.readPosition()))
                : List.of())
        : new InboxEntry(order, 0, order, List.of(), List.of());
  }

  public byte[] encode() {
    var writer =
        new ByteWriter().writePosition(order).writeVarint(receiverEpoch).writePosition(floor);
    Fields.writeList(
        writer,
        ranges,
        (range, target) -> target.writePosition(range.first()).writeVarint(range.lastId()));
    if (!gaps.isEmpty()) {
      Fields.writeList(
          writer,
          gaps,
          (gap, target) -> target.writePosition(gap.after()).writePosition(gap.before()));
    }
    return writer.toByteArray();
  }

  public Position getHighestOrder() {
    return ranges.isEmpty() ? floor : ranges.getLast().getLast();
  }

  /** Only a message that {@code isSalvaged} may follow a later one. */
  public boolean isApplied(Position message, boolean isSalvaged) {
    if (ORDER.compare(message, floor) <= 0) {
      return !isSalvaged || gaps.stream().noneMatch(gap -> gap.contains(message));
    }
    return ranges.stream()
        .anyMatch(
            range ->
                ORDER.compare(message, range.getLast()) <= 0
                    && (!isSalvaged || ORDER.compare(message, range.first()) >= 0));
  }

  /**
   * Whether {@link #isApplied} only assumes its answer for the salvaged {@code message}, whose
   * range is dropped and whose loss had not been declared when the next message arrived.
   */
  public boolean isForgotten(Position message) {
    return ORDER.compare(message, floor) <= 0
        && gaps.stream()
            .noneMatch(
                gap ->
                    gap.after().epoch() <= message.epoch()
                        && message.epoch() <= gap.before().epoch());
  }

  /** Returns the entry after {@code message}, which is not applied yet, in {@code epoch}. */
  public InboxEntry addMessage(Position message, long epoch, LostEpochs lostEpochs) {
    List<Gap> newGaps = updateGaps(message, lostEpochs);
    if (ORDER.compare(message, floor) <= 0) {
      return new InboxEntry(message, receiverEpoch, floor, ranges, newGaps);
    }
    var updated = new ArrayList<>(ranges);
    int index =
        (int) ranges.stream().takeWhile(range -> ORDER.compare(range.first(), message) < 0).count();
    boolean isHighest = index == ranges.size();
    Position first = index == 0 ? null : ranges.get(index - 1).first();
    if (first != null
        && first.epoch() == message.epoch()
        && (!isHighest || epoch == receiverEpoch)) {
      updated.set(index - 1, new Range(first, message.sequence()));
    } else {
      updated.add(index, new Range(message, message.sequence()));
    }
    Position newFloor = updated.size() > MAX_RANGE_COUNT ? updated.removeFirst().getLast() : floor;
    return new InboxEntry(message, isHighest ? epoch : receiverEpoch, newFloor, updated, newGaps);
  }

  private List<Gap> updateGaps(Position message, LostEpochs lost) {
    Position highest = getHighestOrder();
    if (ORDER.compare(message, highest) < 0) {
      return gaps.stream().flatMap(gap -> gap.remove(message)).toList();
    }
    boolean followsLoss =
        (lost.sender() >= Math.max(1, highest.epoch()) && message.epoch() > highest.epoch())
            || lost.receiver() >= Math.max(1, receiverEpoch);
    return followsLoss
        ? Stream.concat(gaps.stream(), Stream.of(new Gap(highest, message)))
            .skip(Math.max(0, gaps.size() + 1 - MAX_GAP_COUNT))
            .toList()
        : gaps;
  }
}

package dev.tenure.core.object.turn;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one turn has produced so far.
 *
 * <p>Thread: the turn, and then the shard.
 */
public final class TurnOutput {
  /** A turn ends after the item that takes it past this size, so that backpressure can act. */
  public static final long MAX_BYTES = 256 << 10;

  /** Opening or closing a connection costs as much as tens of writes. */
  private static final int MAX_CONNECTION_EVENT_COUNT = 16;

  private final long timeMillis;
  private List<Effect> effects = new ArrayList<>(4);
  private List<Effect> trailingEffects = List.of();
  private @Nullable Work followUp;
  private @Nullable MemoryWait memoryWait;
  private long byteCount;
  private boolean isEnded;
  private boolean hasScheduleChanged;
  private int handlerFailureCount;
  private int droppedContinuationCount;
  private int connectionEventCount;

  TurnOutput(long timeMillis) {
    this.timeMillis = timeMillis;
  }

  long getTimeMillis() {
    return timeMillis;
  }

  void add(Effect effect) {
    effects.add(effect);
  }

  /** Adds an effect after all others of the current item, such as a close after its reply. */
  void addTrailing(Effect effect) {
    if (trailingEffects.isEmpty()) {
      trailingEffects = new ArrayList<>();
    }
    trailingEffects.add(effect);
  }

  void finishWork() {
    if (!trailingEffects.isEmpty()) {
      effects.addAll(trailingEffects);
      trailingEffects = List.of();
    }
  }

  /** Hands the effects over, so that an idle runtime does not retain them. */
  public List<Effect> takeEffects() {
    List<Effect> taken = effects;
    effects = List.of();
    return taken;
  }

  /** Runs {@code work} next, in this turn or the following one, before any item of the mailbox. */
  void setFollowUp(Work work) {
    followUp = work;
  }

  /** Removes the follow-up if it is {@code work} itself. */
  @SuppressWarnings("ReferenceEquality")
  boolean removeFollowUp(Work work) {
    return followUp == work && takeFollowUp() != null;
  }

  /** Ends the turn, after which {@code wait} starts. */
  void setMemoryWait(MemoryWait wait) {
    memoryWait = wait;
    endTurn();
  }

  public @Nullable MemoryWait takeMemoryWait() {
    MemoryWait taken = memoryWait;
    memoryWait = null;
    return taken;
  }

  boolean hasFollowUp() {
    return followUp != null;
  }

  public @Nullable Work takeFollowUp() {
    Work taken = followUp;
    followUp = null;
    return taken;
  }

  void addBytes(long count) {
    byteCount += count;
  }

  public long getByteCount() {
    return byteCount;
  }

  void countConnectionEvent() {
    isEnded |= ++connectionEventCount >= MAX_CONNECTION_EVENT_COUNT;
  }

  void endTurn() {
    isEnded = true;
  }

  boolean isFull() {
    return isEnded || byteCount > MAX_BYTES;
  }

  /** Notes that the alarms, the outbox or the deletion marker have to be read again. */
  void markScheduleChanged() {
    hasScheduleChanged = true;
  }

  public boolean hasScheduleChanged() {
    return hasScheduleChanged;
  }

  void recordHandlerFailure() {
    handlerFailureCount++;
  }

  void recordDroppedContinuations(int count) {
    droppedContinuationCount += count;
  }

  public int getDroppedContinuationCount() {
    return droppedContinuationCount;
  }

  public int getHandlerFailureCount() {
    return handlerFailureCount;
  }
}

package dev.tenure.core.object.turn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.session.output.ManualScheduler;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.Operation;
import org.junit.jupiter.api.Test;

class HandlerMemoryTest {
  private static final long ALLOCATED_BYTES = 250 << 20;

  private long freeHeapBytes = Long.MAX_VALUE;
  private final MemoryBudget budget =
      new MemoryBudget(433 << 20, 433 << 20, byteCount -> byteCount <= freeHeapBytes);
  private final HandlerMemory memory =
      new HandlerMemory(
          new ObjectId("test", "first"), budget, new ManualScheduler(), new ObjectState());

  @Test
  void reservesWhatIsAvailableForAnArrayThatExceedsIt() {
    budget.addBytes(MemoryPurpose.STATE, 180 << 20);
    long availableBytes = budget.getAvailableBytes(MemoryPurpose.HANDLER);
    memory.beginTransaction();

    memory.addApplicationArray(availableBytes + 1);

    assertThat(budget.getUsedBytes(MemoryPurpose.HANDLER)).isEqualTo(availableBytes);
  }

  @Test
  void leavesHeapForReplicationWhenItExceedsItsReservation() {
    budget.addBytes(MemoryPurpose.STATE, 250 << 20);
    freeHeapBytes = 120 << 20;
    memory.beginTransaction();

    assertThatThrownBy(() -> memory.addApplicationArray(100 << 20))
        .isInstanceOf(MemoryShortage.class);
  }

  @Test
  void reservesTheWholePagesOfALargeValueThatItReads() {
    var state = new ObjectState();
    var transaction = state.beginTransaction(new Position(1, 1), 0, "user", 1);
    transaction.apply(new Operation.Put("key", new byte[2_200_000]));
    transaction.commit();
    var storage = new StorageReader(() -> state, memory);
    memory.beginTransaction();

    assertThat(storage.get("key")).isPresent();
    assertThat(storage.list("").iterator().next().key()).isEqualTo("key");

    assertThat(budget.getUsedBytes(MemoryPurpose.HANDLER)).isGreaterThan(8 << 20);
  }

  @Test
  void blamesAFullHeapOnAHandlerOnlyForWhatItsWritesDoNotExplain() {
    memory.beginTransaction();
    assertThatCode(() -> memory.handleFullHeap(ALLOCATED_BYTES)).doesNotThrowAnyException();

    for (int index = 0; index < 500_000; index++) {
      memory.addWrite(21);
    }

    assertThatThrownBy(() -> memory.handleFullHeap(ALLOCATED_BYTES))
        .isInstanceOf(MemoryShortage.class);
  }
}

package dev.tenure.core.memory;

/**
 * A stage that data passes through. Each has a part of the budget that no other can take, so a
 * stage never waits for memory that an earlier stage holds. They are declared in the order in which
 * their waiters get the rest of the budget.
 */
enum MemoryPool {
  REPLICATION(20, 100),
  OUTPUT(5, 100),
  STATE(0, 100),
  WORK(10, 100),
  INPUT(4, 25),
  SMALL_INPUT(1, 25),
  CONNECTION(0, 25);

  final int guaranteedPercent;
  final int maxPercent;

  MemoryPool(int guaranteedPercent, int maxPercent) {
    this.guaranteedPercent = guaranteedPercent;
    this.maxPercent = maxPercent;
  }
}

# Dropped log copies and running turns held unreserved memory

- **Found by** a check that walks the heap of simulated nodes, by a model.
- **Symptom.** A node retained tens of MiB more than it had reserved, and more after each failover.
- **Cause.** A journal file referred to a dropped copy and its entries for hours. A block of a log's index kept entries below the
  floor. A running turn's input, frames held before an open, claims, forwarded connection states and decoded outbox entries were
  not charged.
- **Fix.** A dropped copy forgets its entries, an index block has at most a 32nd of the log limit, and the others are charged
  until they are released.
- **Cost.** Such work gets `overloaded` or `slow_reader` sooner.
- **Test.** `UnchargedMemoryTest` and `MemoryShortageTest`.

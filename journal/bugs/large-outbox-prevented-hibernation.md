# A sender held the memory that its target needed

- **Found by** an audit of the documented limits, by a model.
- **Symptom.** An object with a socket and over 16 KiB of undelivered messages stayed in memory, and its target got `overloaded` without end.
- **Cause.** Such an object could not hibernate, because its decoded messages would all have stayed in memory.
- **Fix.** A hibernating object keeps the first batch of each target, and takes the rest from its state after the next load. Those batches are reserved as `outbox`, which `--memory-limit` does not count.
- **Cost.** A load for each batch while memory stays short.
- **Tests.** The rows with a socket of `LargeObjectTest.deliversBetweenObjectsThatDoNotFitTogether`.

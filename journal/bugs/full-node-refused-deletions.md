# A full node refused deletions

- **Found by** an independent stress test, by a model.
- **Symptom.** A deletion with an `Idempotency-Key`, or from a new socket, got `overloaded` for as long as the node was full.
- **Cause.** The request was refused before its handler ran, because its deduplication entry had no memory.
- **Fix.** The handler runs, and the transaction commits if it has shrunk the state or deleted the object. One that frees less than 4 KiB is refused only once states exceed their share by a 64th of the budget, since its entry may be the larger.
- **Cost.** Other keyed requests on a full node now run before they are refused, and that discards the object's instance.
- **Tests.** `LargeObjectTest.deletesFromAFullObjectWithAKeyAndFromANewSocket`.

# A deletion forgot what had been applied

- **Found by** an independent test of the object API, by a model.
- **Symptom.** A message deleted a board, a client wrote to the name again, and the sender's node was killed. The message applied again and erased that write. An `Idempotency-Key` counted as new after a deletion too, and so did the resend of a socket's client that had no position.
- **Cause.** The deduplication state was erased with the object. The simulation missed it, because it checked each object of a name by itself.
- **Fix.** From format 4 the tombstone, and each later head of the name, holds the applied work: 64-bit fingerprints of senders, clients and idempotency keys, with message numbers. An owner checkpoints before the tombstone, so that a node that finishes the deletion finds the same entries in the head. For a released object they are streamed from the snapshot and the later records, without building the state. An import replaces them with those of its file, and a recovery takes those of the backed-up head. `OnceInvariant` now searches the deleted histories too.
- **Cost.** One more head write for a deletion by the owner, and a read of the snapshot for another. Each later head of the name grows by about 16 bytes for a key or client and 53 for a sender, before compression.
- **Limits.** A cluster that has not enabled format 4 writes the earlier tombstone, because a rollback must be able to read it. Entries in a damaged blob are skipped with a warning. They have no other copy, so the only alternative is to refuse every key of that name, also new ones. An export holds the applied work [only of reused names](export-forgot-applied-work.md).
- **Tests.** `RepeatAfterDeletionTest`, `AppliedWorkTest`.

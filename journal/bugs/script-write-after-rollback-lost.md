# A write after `rollback()` was silently dropped

- **Found by** an independent test against `workerd`.
- **Symptom.** Between `rollback()` and the end of its `transaction`, SQL and `storage` still saw the earlier writes, and their own writes were undone. On Cloudflare those stay.
- **Cause.** `rollback()` only set a flag for the end of the callback.
- **Fix.** It rolls back at once, and opens a savepoint that is always released. It still waits for the end while a nested transaction is open, or if foreign code has joined, which then resets the object.
- **Test.** The scenario `writeAfterRollback`, on both runtimes.

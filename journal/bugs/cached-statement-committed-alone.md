# A cached statement committed outside its transaction

- **Found by** an independent test.
- **Symptom.** After a rolled-back `DROP TRIGGER IF EXISTS`, the worker's pages differed from the node's, and a restart made the database unreadable.
- **Cause.** Whether a statement writes was asked once. SQLite prepared it again as a write, without `BEGIN`, so it wrote pages whose operations the rollback dropped.
- **Fix.** Every statement runs in the transaction, SQLite's own state tells whether it wrote, and the file system refuses a write outside the commit.
- **Cost.** A `BEGIN` and a `COMMIT` for an event that only reads.
- **Test.** `database.test.ts`, and `random-programs.test.ts`, which compares the pages.

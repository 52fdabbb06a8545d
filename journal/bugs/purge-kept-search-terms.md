# A purge kept the words of a deleted FTS5 row

- **Found by** an independent test.
- **Symptom.** An export after the purge still had them.
- **Cause.** FTS5 records a deletion, and keeps the words until a merge. `PRAGMA secure_delete` does not affect that.
- **Fix.** Every purge has the instance merge its indexes in steps, and `--before now` then purges again. At first only that purge merged, so a daily purge before a fixed age never erased the words.
  Another independent test found that the search for the tables used `LIKE`, and so missed `USING FTS5` under `PRAGMA case_sensitive_like`. It now uses `instr`.
- **Cost.** A purge runs the object, and rewrites its indexes. With a bundle of 0.3.0 it erases the history and exits with 1; at first it reported success.
- **Test.** `object-store.test.ts`, `ScriptPurgeTest` and `extensions.test.ts`, which has an expected failure for what remains.

## What remains

The history from an earlier point until the merge has the words. Later records overwrite ranges of bytes in the pages of that point, so those pages cannot be changed,
and a purge of more history would erase what the operator keeps. Any position can be the point, so the words must leave the index in the transaction that deletes their row.

Both ways that FTS5 has for that were tried, on a contentless index of 21 MB with 200,000 rows of 20 words. Each figure is one run on a loaded machine: the time of the transaction, and the bytes that it writes.

| Deleted rows | As now | The option `secure-delete` | `optimize` in the same transaction |
|---|---|---|---|
| 1 | 1 ms, 1.6 KB | 4 ms, 45 KB | 780 ms, 17.6 MB |
| 1,000 | 72 ms, 1.1 MB | 2.0 s, 8.0 MB | 771 ms, 17.5 MB |
| 10,000 | 401 ms, 3.6 MB | 24.9 s, 19.4 MB | 1.1 s, 17.2 MB |

A transaction has 12 MiB and 10 s, so each would make a deletion fail that works now. The words of 5% of the rows are on almost every page of the index, so no choice between the two helps.
`secure-delete` was the first fix, and a second independent test found that timeout.

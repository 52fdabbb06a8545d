# A purge kept the words of a deleted FTS5 row

- **Found by** an independent test.
- **Symptom.** An export after the purge still had them.
- **Cause.** FTS5 records a deletion, and keeps the words until a merge. `PRAGMA secure_delete` does not affect that.
- **Fix.** The worker sets FTS5's `secure-delete` option on each table before it is written.
- **Cost.** Replacing a short row took about 480 µs of CPU instead of 80. Words that were deleted earlier, or from a table with `contentless_delete`, stay until `optimize`.
- **Test.** `database.test.ts`.

# A purge kept the words of a deleted FTS5 row

- **Found by** an independent test.
- **Symptom.** An export after the purge still had them.
- **Cause.** FTS5 records a deletion, and keeps the words until a merge. `PRAGMA secure_delete` does not affect that.
- **Fix.** `purge --before now` has the instance merge its indexes in steps, and purges again. The first fix set FTS5's option `secure-delete`. A second independent test found that deleting 10,000 rows of 20 words then exceeded the handler timeout. That option took about 1 ms a row with any size of cache or page, and a full merge of that index took 0.1 s.
- **Cost.** Such a purge runs the object, and rewrites its indexes. With a bundle of 0.3.0 it erases the history and exits with 1; at first it reported success. A purge before an earlier point keeps the words that the state at that point has.
- **Test.** `object-store.test.ts`, `ScriptPurgeTest` and `extensions.test.ts`.

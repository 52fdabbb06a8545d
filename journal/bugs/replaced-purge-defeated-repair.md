# `repair` ignored the chunks of an object that was replaced after a purge

- **Found by** an independent test on real processes.
- **Symptom.** It reported a gap, and `--accept-loss` emptied the object.
- **Cause.** The head keeps the erasure limit of the replaced history, which covers the recovered records.
- **Fix.** For chunks and for a head that follows the latest loss entry, a purge before that entry counts only by the marks in its own lineage.
- **Test.** `InstalledHeadTest`.

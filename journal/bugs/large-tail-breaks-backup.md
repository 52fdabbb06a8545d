# `backup` halted on a large tail

- **Found by** an independent test of the backup commands, by a model.
- **Symptom.** With 80 MiB of one object only in segments, `backup` exited with 70.
- **Cause.** The whole tail was staged as one chunk, above the limit of that format.
- **Fix.** It is staged in chunks of the usual size.
- **Cost.** None.
- **Tests.** `HistoryStagingTest`.

# A large roster closed every joiner

- **Found by** an independent test, by a model.
- **Symptom.** With 13,000 participants of 4 KiB, each new socket closed with `slow_reader`.
- **Cause.** The whole roster was queued at once, and counted as the client's backlog.
- **Fix.** Above 1 MiB it is a transfer, which follows the reader's pace.
- **Tests.** `LargeRosterTest`.

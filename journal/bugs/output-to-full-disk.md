# Commands exited with 0 although their output was lost

- **Found by** an independent test of stores and networks, by a model.
- **Symptom.** `list`, `history` and `inspect` exited with 0 on a full disk.
- **Cause.** Only `export` checked the error flag of standard output.
- **Fix.** `Output` checks it at each flush.
- **Cost.** A command whose reader closes the pipe early exits with 1.
- **Tests.** `CommandOutputTest.failsIfStandardOutputCannotBeWritten`.

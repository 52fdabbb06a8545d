# A later salvaged write with sequence 1 cancelled a purge before an expired time

- **Found by** an independent test of the purge command, by a model.
- **Symptom.** An object got a write while its head was missing, and the head was put back. After a retention, `purge --before` an earlier time exited with 0, and a repeat still got its stored answer.
- **Cause.** `PurgeLimits` lowered the salvage limit below that write, and used the same sequence, 0, for the history.
- **Fix.** Only the salvage limit is lowered. The history and its stored answers are purged as they are without salvage.
- **Test.** `PurgeCutTest.erasesAnAnswerBeforeAnExpiredTimeAndKeepsALaterSalvagedFirstWrite`.

# Two resumed strings waited for each other

- **Found by** an independent test in Chromium. No release has it.
- **Symptom.** Two connected tabs sent nothing.
- **Cause.** A string stored a finished queue again, with its former successor as a predecessor. That one still listed its id, so the ids formed a cycle.
- **Fix.** An ended client's queue waits only for predecessors that are older than all pending queues of its sender, and a new queue is younger than all that its page knows. The oldest queue never waits, whatever the ids say.
- **Rejected, by reading.** Pruning finished ids misses a queue that returns between two polls. Predecessors in the string do not cover earlier strings, or those of a client without a store.
- **Test.** `faults.test.ts`, "of suspended clients".

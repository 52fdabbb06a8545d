# A restarted node exhausted its heap during copies

Open.

- **Found by** `bin/memory-stress 780 4103` on `86a04c24`, with 6 CPUs, in round 7. Five repetitions with that seed passed that round: two on that product code, and three on `ea657ae4`. So it is not known whether the last fixes caused it.
- **Symptom.** A node with a heap of 512 MiB exited with `OutOfMemoryError` 25 s after it had become ready.
- **Cause.** Not established. Of the dump's 356 MiB, 124 were 48 pieces of `ObjectCopy` whose turns waited for memory, 61 were log entries, and 47 were values of states. The pieces have a reservation, but logs [cannot be refused](writing-continuations-end-nodes.md).
- **Fix.** None was tried.
- **Test.** None, because it has not recurred.

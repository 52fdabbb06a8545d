# Batches of short messages were detached like slow handlers

- **Found by** the thread samples of a restart of 60 nodes: for 8 s the shards answered no metrics request, and each node detached about 47 turns.
- **Cause.** A turn took up to 256 messages, whatever their time. A client's resent writes on a cold JVM overran the watchdog's 4 ms, so the loop moved to a new thread, and skipped that iteration's output.
- **Fix.** A turn on the shard takes no further message after 1 ms.
- **Gain.** On six machines, detached turns fell from 132 and 206 to 30 and 26 in a restart. The slowest write did not change: 25 and 33 s before, 31 and 28 s after. [The shards lack CPU](../decisions/recovery-at-full-size.md) either way.
- **Test.** `TurnSliceTest`, which fails without the fix.

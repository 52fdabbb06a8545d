# A turn reserves an allowance while continuations wait

- **Problem.** A shortage ends a handler halfway. A read then kept its instance, with the fields of its first run. Any other handler discarded the instance, which dropped all its
  continuations. Three tests showed this, and [two](../bugs/memory-shortage-dropped-continuation.md) [attempts](../bugs/memory-shortage-discarded-instances.md) had been undone.
- **Decision.** Every handler that ends halfway discards its instance. An instance with continuations reserves memory before its turn, so that a handler within that bound does not end so.

| Option | Why not |
|---|---|
| Block the handler's thread until memory is free | Undone before: an object served nothing for 30 s. The simulation cannot run it. |
| Check for free memory at the start, and reserve none | Large turns leave their shard after milliseconds, so a burst of them would be promised the same memory. Not built. |
| Take the reserve out of the budget | The largest state would fall from 55% to 49% of the budget, so existing objects could stop loading. It stays beyond the budget, where two 16ths were before. |
| Grant the reserve only while all output and writes are small | It needs no state, but replies that wait for memory count as output, and only their continuations free that memory. Not built. |

A bound for each turn also bounds how many such turns run at once: about 7 with a heap of up to 1 GiB. Blocked handlers would occupy them all, so a turn loses an idle allowance.
A wait that times out does not refuse the work, because most handlers use none of it.

A read that has returned, and lacks memory only for its answer, keeps its instance. Running it again is like a second request.

One node with 512 MiB ran each of these loads for 12 s, once, on shared CPUs:

| Load | Before | After |
|---|---|---|
| 40 objects write 4 MB in continuations | 2 of 151 dropped | 0 of 135 |
| 60 objects block for 1 s in continuations, beside 4 that do not | 433 and 165 answers | 505 and 200 |
| 32 readers with responders of 12 MB, beside 12 writers of that object | 230 and 400 answers, none refused | 354 and 716, none refused |

**Wrong guess.** The allowance at first also covered the host's copy of a handler's input, and the pieces of a copy. Three tests failed, and were right: such work has changed no field, and can wait.

**Cost.** A read that lacks memory now repeats `onActivate`, and restarts the other GETs that wait in its instance. Beyond the allowance it drops continuations, which it did not before.
A handler's need is unknown before it runs, so no finite reserve removes that case.

**A later bug.** The check for an idle allowance stopped for good when it first found none. A turn that had waited 100 ms for its thread reserved one afterwards, and kept it while it blocked.
The test's result therefore depended on one random delay. The checks now go on until the turn ends.

**Waiting on the thread.** A turn that had blocked, or whose wait had timed out, ran without an allowance, and its first large write on a full node dropped the continuations. It now joins the queue
for the allowance at that write, and blocks. Unlike the attempt that was undone, this is bounded, and occurs only for the bytes that an allowance covers. Refusing such a turn before it starts was rejected:
it does not help a handler that blocks, and refuses the many handlers that need no memory.

**After that wait.** Without its timeout, blocked handlers would hold their threads for as long as the allowance's holder waits, as for a commit in an outage.
So continuations can still be dropped, which stays a known issue. Each one is now counted, logged and alerted on.

| Rejected | Why |
|---|---|
| Run the failure continuations | They belong to an instance whose handler ended halfway, so they could store or send fields that were rolled back. |
| A handler on the new instance that is told of them | A failover drops continuations too, and cannot call it. `onActivate` covers both, and the result of a dropped call already starts it. |

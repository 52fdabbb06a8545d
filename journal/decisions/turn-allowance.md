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

## Can the wait do without its timeout?

**A wait for the wrong output.** A holder with a large answer kept the allowance until all of the node's output was small. Replies counted as output until their continuation runs.
In a test, 109 MB of replies waited behind a handler that needed the allowance, so the holder waited for that handler, which dropped its continuations after 10 s.
With a timeout of 300 s it got the allowance after 17 s, which is when the handler's own timeout abandons the turn. Replies now have a purpose of their own. A holder also ends its wait once output and replies together
are back at their size before its overdraft, with at most an allowance of other output, so overdrafts still do not add up. The test then drops nothing. The first version discounted all earlier output,
which `ReadShortageTest` refused: a node whose budget is held by output must not lend its reserve again.

**What remains** is a holder whose own write or output does not leave within 10 s: a commit without a quorum, a slow reader, or a reply to the waiting object.
Handler A has changed fields and needs an allowance. Turn B holds the only one, for output that cannot leave yet. There are four choices:

| Choice | Result |
|---|---|
| Give A another allowance | Any number of handlers can be in A's place, so the memory has no bound. An earlier attempt ended nodes that way. A fixed second one only moves the case. |
| A waits without a timeout | Each waiter keeps a thread and what it has allocated, again without a bound. If B's output is a reply to A, the wait is a deadlock. |
| Never run a turn without its allowance, and never take it from a blocked one | The memory is bounded. One slow reader then stops every object that has a continuation, and the same reply is a deadlock of all of them. |
| End A | Its fields are no longer those of any transaction, so no code of that instance may run. The continuations are dropped. |

So bounded memory, progress and the survival of every continuation cannot all hold, unless the host may also discard B's output. Failing such replies would break the deadlock, and leave the stall. That was not built.
The drop is reported as far as a new instance can learn of it: a deferred request gets `unknown`, a deferred socket `unavailable`, and the dropped call's result starts `onActivate`.

# Wrong clocks, copied disks, replicas and invented positions

Each was called impossible to decide. [A review](fault-model.md) found evidence that the arguments had ignored. Nothing here was timed.

## Clocks

**Problem.** Nodes followed a store that was over a minute wrong, and a clock that was under a minute ahead stamped writes in the future.

| Option | Result |
|---|---|
| A lower tolerance against the store | Rejected: nodes would follow every store that is a few seconds wrong. |
| Wall times in heartbeats or load reports | Rejected: heartbeats are empty frames on their own thread, and a one-way report cannot tell delay from error. |
| A call each second to four peers, and a majority of them, the node and the store | Built. |

Offsets are kept against the monotonic clock, so a step is outvoted before the next sample. A single node has only two voters, so its clock as of the last
agreement with the store is the third. That voter never outvotes the store, because a paused machine stops both of its own clocks.

**The price.** Nodes with one wrong time source now outvote a correct store. A node that has just started counts as single until a peer answers.

**What is impossible.** A wrong majority beside a correct minority sees what a correct majority sees beside a wrong minority. Below 2 s, the store's `Date` header
cannot confirm an error. Commands do not vote: they still refuse a time if their clock is a minute from the store's.

## A copy beside its paused original

The kernel accepts connections for a stopped process. The review's design let the copy wait, but a waiting process tells the operator nothing and must later
notice the original's next lease. The copy exits instead, with the cause. `give-up-disk` overrides that for a proxy that holds connections open.
A start beside an earlier address that neither accepts nor refuses takes 0.5 s longer.

**What is impossible.** A paused or unreachable machine sends nothing, like one without power, whose volume must be able to start elsewhere.

## A torn replica

`verify` reads `x-amz-replication-status` from a request that it already makes. The test adds that header with a proxy; no replicating store was run.
Nodes do not refuse the mark, because it stays after a deliberate switch to the replica.

**What is impossible.** Without the mark, each answer of the replica is one that an original without the missing object gives.

## An invented position

It raises only `TenureUnverifiedPosition`, which says what is known. A MAC on positions was rejected: an HTTP client may present a bare position, a client that
invents one would do so too, and after an undetectable rollback that report is the only evidence of a loss. Dropping it breaks P4, and keeping it is today's behavior.

No design can do better for this case. The interface fixes `Tenure-Last-Position` as `EPOCH.SEQUENCE`, and requires 409 `history_diverged` for a write that the history lacks.
Take a run in which the object confirms that position and the bucket and all disks then roll back, and one in which the position is invented. The request and all stored bytes
are equal in both, so the answer and the report are too. A MAC could only mark some real losses as proven; whoever invents a position omits it.

# Large writing continuations end nodes with a small heap

Open.

- **Found by** an independent test of the core, by a model.
- **Symptom.** On three nodes of 256 MiB, 90 objects each make four calls with replies of 1 MB, and each continuation stores 6 MB. In some runs a node exits with `OutOfMemoryError`.
- **Cause.** Not fully established. Four heap dumps each had 15 to 19 arrays of 6 MB. Most were copies of a write for the record, the log, the journal, the peer connections and the checkpoint. A write reserves two copies, and the others cannot be refused. Replies, which cannot be refused either, were 10 to 31 further arrays.
- **Failed attempts.** Neither was kept, because both drop more continuations and nodes still ended. The runs shared four loaded CPUs, and the load varied, so the rates are not comparable.

| Build | Runs that ended a node |
|---|---|
| Unchanged | 4 of 7 |
| The writes of continuations are limited to a quarter of the budget, or to their pool | 3 of 7 |
| A continuation gets no [memory beyond its pool](memory-shortage-dropped-continuation.md), and no overdraft | 1 of 9 |
| The previous release | 2 of 6 |
| The previous release, with one request of each object storing 6 MB instead | 0 of 4 |

- **A later attempt, undone.** Continuations [waited for memory](memory-shortage-discarded-instances.md), `put` reserved before it copied, and a large reply beyond the budget
  failed its call. With that, 2 of 8 runs ended a node, under a much higher load. Refusing replies from two thirds of the budget ended one in 2 of 5.
  A wait of large writes while logs hold an eighth of the budget ended a node in its first run.
- **Collector settings and tighter admission, none kept.** Unchanged, round 31 ended a node. For more failures, the application then held a static array. Two clusters ran at once, on seven shared CPUs.

| Static array | Change | Rounds that ended a node |
|---|---|---|
| 24 MB | None | 0 of 11 |
| 24 MB | `ZYoungCompactionLimit=5` | 3 of 11 |
| 24 MB | The same with `MaxTenuringThreshold=1` | 2 of 11 |
| 48 MB | None | 7 of 25 |
| 48 MB | Concurrent large work leaves up to 48 MiB of the budget unused | 2 of 7 |
| 48 MB | At most two allowances at once | 5 of 14 |
| 48 MB | G1 | 1 of 24 |

- **Wrong guess.** One dump had 182 MiB live while ZGC used 252, which suggested partly empty pages. The collector's own statistics of a later failure showed only 24 MiB of garbage, and 221 MiB live,
  of which 100 MiB were 17 large arrays besides the static one. Limiting the local turns did not help, so the next suspects are the copies on followers and in transit.
  G1 is no fix either, and a node measures its untracked memory only with ZGC.
- **Reserving before the copy** [fixed another case](waiting-handlers-held-copies.md), but not this one. Without the static array, round 52 ended a node before that fix, and round 54 after it.
  With the array, 3 of 6 rounds did. In the last samples of those nodes, `output` held 48 to 68 MiB of replies, and all reservations 139 to 157 of 164 MiB. Nodes that survived peaked at 198.
- **Not tried.** Reserving every copy of a write, on its followers too, and making a reply wait for the caller's memory.
- **Test.** `WritingContinuationsTest` (long) is expected to fail, with and without the static array of 48 MB. It repeats the load on new clusters until a node ends, at most 400 times.

# Copies of writes beside a full budget

- **Problem.** `WritingContinuationsTest` and [round 55 of the stress test](../bugs/stress-test-ended-node.md) ended nodes, for unknown causes.
- **Method.** The first failed in its second round. Round 55 ended no node in five replays with 512 MiB, but four nodes in two short runs with 288 MiB. In each dump, the ledger was
  compared with the live objects, counting whole pages for large arrays.

| Heap; budget, MiB | Reserved | Live | Beyond the idle heap and the budget |
|---|---|---|---|
| 256; 164 | 166 | 224 | 30 on the stacks of threads that encoded or wrote, 12 in the journal's buffers, 18 in peer frames |
| 288; 188 | 195 | 235 | 12 in the journal's buffers, 9 in a block of a log's index |
| 288; 188 | 195 | 247 | 12 in encodings, 16 in reused buffers |
| 288; 188 | 181 | 252 | 24 on stacks, 9 in a block of a log's index |
| 288; 188 | 211 | 268 | `request` held 72 of at most 47: queries, and their copies in a link |

The collector needed the remaining 20 to 53 MiB. In one log, a background thread stalled for a second while threads that had stalled before it took the freed pages. That fits a large array
as the first allocation to fail.

| Change | Reason |
|---|---|
| A segment reserves three copies before its encoding, and has at most a 40th of the budget | It took up to 48 MiB without a reservation. |
| The journal reserves and sizes its buffers once for a large write | They doubled up to 8 MiB, and were dropped after each such write. |
| A reused buffer shrinks to 1,000,000 bytes | 1 MiB took a page of 2 MiB in a small heap. |
| Large input of a socket without an owner gets half of its pool | By reading, the attachment had copied it all at once. |

Their separate gains were not measured. Together, `WritingContinuationsTest` passed 14 rounds, but failed in round 14 of a second run. Round 55 passed three replays with 288 MiB in one run;
before, both runs had lost a node in their second replay. That is too few to show that the failure is gone.

**Rejected.** A higher `WRITE_COPY_COUNT` would refuse the largest transaction on nodes that now take it, and a follower's copies are on another node. A lower budget would keep stored objects from loading.

**Wrong guess.** After the first 14 rounds, that test was taken for fixed. The later dump had only 149 of 256 MiB live, and 137 reserved, so no reservation was missing:
ZGC failed an allocation although the live heap left room. Probably other threads took each freed page, or garbage had been promoted. Neither another collector
nor fewer large temporary arrays was tried.

**Open.** Logs and their checkpoints may take about 40% of the budget, but only 20% is kept for them. Beside full states they exceed the budget, until unshipped entries can stay on disk.

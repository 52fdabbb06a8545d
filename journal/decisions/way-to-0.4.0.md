# The way to 0.4.0: checks, and open work

The aim of 0.4.0 is that cost follows the change, and not the object, the fleet or the bucket. The restructuring and the code that needs no new stored state came first.
This entry has what those changes cost together, and what is still open. The linked entries have the details.

## Small Java boards

`bin/benchmark whiteboard-partitioned --warm-up 25s --duration 40s`, alternately on an idle machine of 32 cores, with seeds 7101 to 7103. Every answer was checked. The host withheld CPU time in the first run of the release.

| 75,000 writes/s | `b760fb52` | `c266edc4` |
|---|---|---|
| CPU a write, µs | 164; 169; 159 | 167; 165; 172 |
| Confirmed: p99, ms | 17.3; 9.3; 7.8 | 9.9; 8.0; 11.1 |
| Seen by others: p99, ms | 49; 27; 22 | 32; 24; 26 |
| PUTs and LISTs for 1,000 writes | 6.70; 6.41; 6.72 | 6.67; 6.72; 6.75 |

The medians of CPU and requests are within 2%. These short runs cannot show that the p99 is within 5%. If runs of three minutes show a difference, suspect [the compiler's pacing](cold-start-compilation.md) first.

## Open work

| Area | Built | Open |
|---|---|---|
| Restructuring | [One head writer](head-committer.md), [plans and phases](activation-phases.md), [one assessment of the bucket](bucket-availability.md), [formats by command](format-by-command.md) | The packages have about 2% more lines than before, not fewer. Fallbacks for old bundles and browser stores remain. A store's dialect has no interface yet. |
| Deploys and failures | [One order of nodes](one-order.md), [subscription tickets](subscription-tickets.md), [the batched search](batched-owner-search.md), [the cold start](cold-start-compilation.md), [the transfer's models](transfer-by-record.md) | Deploys without a restart; the transfer's readers and writer; routes for plain sockets; the wait after a long outage. Nothing has run at [full size](everyday-faults-at-full-size.md) again. |
| Large state | [A benchmark](failover-with-large-boards.md), and [sorted runs](sorted-runs.md), which no object uses yet | The benchmark's table with full heaps; deferred loading, large transactions, the disk cache, streamed commands, and an `import` that fits the heap of its `export`. |
| TypeScript's speed | [Fairness](script-fairness.md), [fan-out](script-fan-out.md), [a cheaper write](script-write-cost.md) | A whiteboard write still takes about twice the aim of 240 µs on three CPUs. One commit for consecutive events, and a binary pipe, are not built. |
| Cloudflare projects | [Wrangler's settings](wrangler-projects.md), [types and ids](class-types-and-ids.md), [streamed bodies](streamed-bodies.md) | Blobs, SQLite import and export, `tenure sql`, cron, `RpcTarget`, `caches`, `HTMLRewriter`, `tail`, the debugger and the test module. A `script_name` that names the project itself fails the build. |
| Wrong answers | | One writer in the browser's store, workerd's rule for the input gate, the backup that keeps a later deletion, and FTS5 words after a purge. The objects of a failed heir still wait for its log. |
| Many objects | | The change index, with the backups and the feed that read it. |

## Tests that depend on random draws

Any change to the core's random draws gives each scenario test another run. Several tests that had passed for their seed failed that way, and some of them showed a defect.
Run a failing scenario with some tens of seeds on both builds before you judge it. These are known to fail for some seeds:

| Test | Failing seeds |
|---|---|
| The two cases of `PartialFailureScenarioTest` with a slow CPU | 2 of 200 |
| `HibernationInOutageTest.makesGrowthWaitForTheImagesOfEvictedObjects` | 3 of 24, and 1 of 8 on `b760fb52`. It is not traced. |

Two changes of checks had an independent review:

- `MassRestartScenarioTest.startsFewRecoveriesOfALogThatWaitsForItsDisks` exceeded its bound with 3 of 70 seeds on `b760fb52`, and 5 of 70 afterwards, because up to three logs can lose their quorum.
  It now selects a fleet in which one does, and keeps its bound. The review saw it fail without the spread of the standbys.
- The checker took a detached turn of a fenced incarnation for a handler of the process's next one, and so reported a missing permit. It now uses the time at which the turn was released. The review only read that change.

The independent test of each area was asked to check that area's changed tests, and none reported a weaker one. Nobody reviewed the later changes to `CallFailureTest`, `DamagedLastSegmentTest`, `entry-errors.test.ts`,
`load-balancers.test.ts` and `ScriptObjectTest`. `MoveStallTest`'s bound of 250 ms is still an expected failure. [Restoring relaxed tests](restored-tests.md) has the rest.

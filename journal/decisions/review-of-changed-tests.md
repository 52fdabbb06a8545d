# Review of the tests and promises that changed after 0.3.0

An independent review by a model that wrote none of the changes. It read each test, checker, Spin model and page of the manual that lost
or changed lines since commit `c1523f93`, and ran none of them. Changed signatures and added cases are left out.

A change is **as strict** if it fails wherever the old test showed a defect. **Asserted a bug** means that the old test did, and that the
new one is as strict. Each **weaker** item went to its author. A second reading, through commit `8b773c9e`, found what became of it.

| Test or page | Change | Verdict | Reason, or remedy |
|---|---|---|---|
| `PartialFailureScenarioTest`, slow CPU | One seed within 5 s became 6 of 11, and 10 s for two of them | Weaker; restored | Now 21 of 24 seeds, and no repeated withdrawal in any. |
| The same, all nodes lose packets | No resignation with one seed became none with 6 of 11 | Weaker; restored | If 30% of seeds failed, it would have passed with a chance of 92%, not 70%. Now at most 3 to 7 of 24 may fail. |
| The same, one node loses packets | Adds 5 s and one withdrawal for most seeds | As strict | The old bounds still hold for two seeds. |
| `LostHeadTest.ownerDeclaresTheLoss*` | A planted head; no bound of 1 s on the fence | Weaker; restored | No node creates that head any more. The fence now follows its checkpoint's start within 1 s. |
| `SocketMoveTest.repeatsNoRound*` | 6 s in all became 3.5 s after the objects have left | Weaker; mostly restored | The objects must now leave within 3 s, so the total may be 6.5 s. A further round still fails it. |
| `SocketMoveTest`, zones and scale-out | No wait of 30 s; more schedules | As strict | |
| `SeedRun` | About a tenth of the seeds run a new scenario in place of the general faults | Weaker; restored | CI runs 2,250 seeds in place of 2,000. |
| `ForcedDeletionTest` | The new request after the deletion has no key | Weaker; restored | `IdempotencyTimeTest` and `IdempotencyGapTest` show when a new key applies. |
| `fault-run.ts`, erasure | Not demanded after a browser crash, unless it was durable | Weaker; restored | Only a crash that overwrites the deletion's record is exempt, and the old run had none. The manual does not list that case. |
| `fault-run.ts`, discard | Each resend ends the check of a saved discard | Weaker; narrowed | Only a resend after an eviction ends it now. |
| `FeedTest.writeMegabyte` | 50 keys in place of one | As strict | It follows the narrower promise on mirrors below; `SubscriptionTest` has the old case. |
| `MoveStallTest` | Lower p50 and p99; a large object's maximum went from 250 to 550 ms | As strict | One request can take 240 ms. A new test at constant latency fails with any further round trip. |
| `TakeoverOrderScenarioTest` | With heirs: 900 objects, constant latency, 8 of 10 writes | As strict | The order was not asserted with heirs before. |
| `SlowFollowerScenarioTest`, `DiskDamageScenarioTest`, `BacklogScenarioTest`, `PausedFleetTest`, `WritingContinuationsTest` | More samples, seeds, counted memory or cases | As strict | The bounds are unchanged. |
| `WitnessOutageTest`, `StaleOwnerTest`, `HistoryRewriterTest`, `BackgroundWorkTest`, `DroppedStateTest`, `HeapWalk`, `typescript/test/failures` | Set-up follows the product | As strict | The assertions are unchanged. |
| `Faults`, `ReferenceModel`, `BucketInvariant`, `store-order.test.ts`, `connection-move.test.ts`, `admin-page.test.ts` | Fewer exemptions, more faults | As strict | A shutdown may time out only in the new rollout. |
| `succession.pml`, `witness.pml`, `bin/model-check` | Transfers, deferred witnesses, more mutations | As strict | No assertion was removed. A mutation that is found with one write is found with two. |
| `deferral.pml` | `end == committed` became `end >= committed && end >= evidenced` | As strict | The model now loses committed records with their disks. |
| `DeferredWitnessTest`, `SchemaRollbackTest`, `DrainSalvageTest`, `RepeatAfterDeletionTest` | Expect a refusal, or no salvage | Asserted a bug | They accepted a rollback, an unusable state, deleted writes and a repeat. |
| `ObjectRecoveryTest`, `RecoveryWithSalvageTest` | The state before a deletion; the advice `--replace` | Asserted a bug | They accepted a silent fallback, and the advice to delete. |
| `SalvageEditTest.appliesNoDatabasePage*` | The lost write follows a gap | Asserted a bug | Without a gap, the page fits the unchanged database. |
| `RevocationTest`, `offline-store.test.ts` | A Close in place of a Welcome; the resumed write first | Asserted a bug | They accepted a Welcome for a closed socket, and a wrong order. |
| `ScriptObjectTest`, `load-balancers.test.ts` | No stored answer behind the entry; no repeated GET | Asserted a bug | One user got another's answer, and a GET may write. |
| `promises.md`: beyond the budget | The objects that a log's node was taking over wait too | Weaker; restored | It was a caveat for an open bug, which is now a known issue with an expected failure. |
| `promises.md`: the fault budget | After the others crash, a log waits for a node without the bucket | Weaker; restored | The same. |
| `promises.md`: the fault model | One row removed, four narrowed or made exact | As strict | A second owner beside a silent node of 0.3.0, or one that claims after its answer, is now a known issue. |
| `erasure.md`, `load-balancers.md`, `typescript.md` | Words in FTS5 indexes, two kinds of name behind nginx, new differences from `workerd` | Weaker; listed | Caveats for open bugs, which are now known issues too. |
| `health.md`, `api.md`, `offline-store.md`, `erasure.md`, `import-export.md`, `typescript.md` | A node without the bucket leaves ensembles; a mirror may get the whole state; a client waits for its store; keys are refused after a forced deletion; a cut keeps a handler's erasure; each version has the workers' memory limit | Weaker, on purpose | Each is the cost of a fix. The changelog has them, and the cut's is a known issue. |
| `Operator`, `FinalCheck` | A restored cluster may lack a pending deletion; `release` precedes a repair | As strict | The first follows the product, and `checkCut` still demands every earlier write. |
| `typescript.md`: transactions | Code that a `storage.transaction` wakes may run before its end, and a rollback then resets the object | Weaker; listed | No other event was to run meanwhile. It is now a known issue. |
| `limits.md`, `http.md`, and the other pages | Past senders do not count; the same 40,000 keys | As strict | No documented limit is lower. The new limits on SQL patterns and depth are Cloudflare's. |

## Third reading, through commit `6cb359c1`

Another independent model read each later commit that changed lines of a test, checker, fault or Spin model, and five earlier changes.
Where a form looked weaker, it ran the earlier one on that day's code. **Intended** means that a change of the product requires the new form.

| Test | Change | Verdict | Reason, or remedy |
|---|---|---|---|
| `OverloadScenarioTest` | 100 seeds became 10 | Weaker; restored as a long test | Seeds 11 to 100 pass in all six scenarios, in 167 s on four busy cores. `LongOverloadScenarioTest` runs them. |
| `OutageEndScenarioTest` | Under 50 timeouts only if no node is lost | Weaker; restored | Five seeds had 0 to 4 with a lost node, but [a third of the seeds of a later build failed](../bugs/outage-end-overflows-the-store.md). The fourth reading has the rest. |
| `ImageRefreshTest` | No restart after a purge | Weaker; restored by its author | |
| `database.test.ts`, recursion | Keeps its statements only after an interruption | Weaker; expected failure | The earlier form failed 3 of 3 runs, and passes with the check of 64 KiB. The known issue now includes it. |
| `RestartsBesideBucketLoss` | With two zones, the restarts wait for the zone's timeout | Weaker; a known issue | Without the wait, 1 of 112 such seeds stalls: all processes that the follower knows have ended. `FollowerWithoutBucketTest` has that expected failure. |
| `OutageRun`, final timeout | Includes the outbox's longest backoff | Weaker; restored | It hid [a late delivery](../bugs/outbox-backoff-outlasts-an-outage.md), which is now fixed. |
| `OutageRun`, log | An eighth of the budget | The first form was wrong | With a log of twice the budget, 5 of 60 seeds fail. In three failures with that limit, logs held 74 to 88% of the budget. A node's log has a twelfth in the heap, and with `--long-log` a limit of half; 260 seeds pass with those. |
| `StartingNodeTest` | Only the lease's writes fail | Intended | A write outage now ends the hold, which a new test asserts. The refusal after a closed log can no longer come from that end. |
| `InheritanceTest` | No inheritance after 25 s of failing head reads | Intended | The earlier form gets its answer, and fails only on the count of inherited objects. `SuccessionScenarioTest` has the busy bucket. |
| `LookupCostTest` | Throttling in place of failing writes | Intended | Errors now refuse a lookup after 1 s, which a new test asserts. |
| `PartialFailureScenarioTest` | The log's writes fail too | Intended | Only a stall leads to a probe. The assertions are unchanged, and the fault is larger. |
| `RestoreHandlerTest`, `RetentionClockTest`, `SocketAdmissionTest`, `SuccessionScenarioTest` | A second restore is refused; a stored lag; holds; no choice of indexed copies | Intended | Each asserts the new behavior exactly. |
| `database.test.ts`, FTS5; `offline-store.test.ts` | A purge erases the words, not the deletion; a blocked tab's write is taken over | Intended | `extensions.test.ts` has the purge. The order and the single application are asserted. |
| `extensions.test.ts`, FTS5 | The expected failure moved to the retained history | As strict | The earlier assertion is now a plain one. |
| `ChunkReceiverTest`, `ErasureRequestTest`, `differences.ts` | Expected failures deleted | As strict | `AccessTest`, `ErasureDuringCutTest` and `behaviour.test.ts` assert the fixes. |
| `SocketMoveTest.movesNoObjectWhile*` | Deleted | As strict | By its author, it passed without the fix. Only `MovePlannerTest` covers the pause. |
| `MemoryStressTest` | A blocking socket in place of the JDK's WebSocket | As strict | The timeout and the accepted answers are the same, and a silent node still fails it. |
| `ObjectFleet.loseWrites`, `extensions.test.ts` (SIGSTOP) | Wait until the fault is complete | As strict | |
| `BlockedReloadTest`, `SalvageEditTest`, `CongestedRecoveryTest`, `HibernationInOutageTest`, `BucketSessionTest`, `ReplacedHistoryTest`, `holds.pml`, and the others | More cases, lower bounds, or new signatures | As strict | |

## Fourth reading, through commit `2fcaa78d`

A further independent model read every later change to an existing test, simulated fault, harness or Spin model. None is weaker without a reason.

| Test | Change | Verdict | Reason, or remedy |
|---|---|---|---|
| The overload model | Writes are hedged up to 64 KiB, not 2 MiB | The first form was wrong; as strict | One byte stands for 32, so that is a real node's 2 MiB. Other simulations have the scale 1. With the unscaled limit and the later fix of the recoverer's reports, the whole class passes too, and seeds 1 to 12 drop 7, 0, 33, 44, 0, 117, 0, 0, 0, 18, 9 and 3 requests. |
| `OutageEndScenarioTest` | The bound of 50 dropped requests became an expected failure | Weaker; restored | Its seed, load, capacity and bound are the original ones. |
| `transactions.test.ts`, woken code | Cases for blocks and for the reset were removed with a fix | Weaker; restored | They returned when that fix was undone. Its own cases left with it; compression, polling and nested sections are expected failures. |
| `offline-store.test.ts`, strings | A small write in place of 1.1 MB; `advanceTime` in place of `sleep` | As strict | Both earlier forms pass on this code. `advanceTime` runs more timers. |
| `faults.test.ts` | Seeds 101, 590 and 2037 must pass | Stricter | The resume runs draw few held writes, and seeds 249 and 305 still fail. Those are known issues with scripted tests. |
| `connector.test.ts` | A constant in place of random jitter | As strict | Without jitter, the client rightly replaces the hedge before the timeout that the test is about. The assertions are unchanged. |
| `MemoryStressTest` | The steady readers have their own TLS context | As strict | They had blocked on the test's own monitors for 27 s, and so were not steady. Their rates and checks are unchanged. |
| `WritingContinuationsTest` (long) | The case without a static array is an expected failure; 400 rounds, not 150 | Weaker; a known issue | It ends a node in about one round of 50, with or without the last fix. The load and the assertion are unchanged. |
| `transactions.test.ts`, an invalid batch in a transaction | Became an expected failure | Weaker; a known issue | Its fix lost writes, and was undone. The assertion is unchanged. |
| `instance.test.ts`, integrity checks | No longer demands a single check; a simulated clock | Intended | The mark blocked salvage, and the test now forbids it. The changelog has the repeated checks as a cost. |
| `RestoreDuringReloadTest` | Uses up the overdraft first | Intended | The reload must wait for memory, which the test asserts. |
| `LostHeadTest` | The creator keeps getting requests | Stricter | Its search could otherwise be abandoned. |
| `creators.pml` | The owner may move | Stricter | A mutation shows the excluded move, which is a known issue. |
| The benchmark's `Board` | Closes its sockets before the final read | As strict | It does so only without pending writes, and compares the same state. |
| `BucketFaults`, `SimulatedBucket`, `edit-ledger.ts`, `fault-run.ts`, `OutageRun` | More faults and checks; a shorter final timeout | Stricter | The defaults are unchanged. |
| `ReplacementTest`, `OldPositionTest`, `PartialFailureScenarioTest`, `AccessTest`, `LookupCostTest`, `object-store.test.ts`, and the others | Parameters, shared helpers, more cases | As strict | Each keeps its earlier case with the same values. |

## The last changes

A reviewer who wrote none of them read those after `2fcaa78d`.

| Test | Change | Verdict | Reason |
|---|---|---|---|
| `SaturatedNodesTest` (long) | Became an expected failure | Weaker; a known issue | Its body is unchanged. It passed on an earlier machine, where the mark would now fail the build. |
| `AllowanceTest`, `RestoreAvailabilityTest`, `ReplacedHistoryTest` | More cases, shared helpers | As strict | The earlier cases keep their values. |
| The new expected failures in `AllowanceTest` and `instance.test.ts` | | Partial | They show an allocation before the wait and a check without SQL, but neither the exhausted heap nor the timeout. |

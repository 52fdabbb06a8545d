# An epoch starts after its witness

**Problem.** Two known issues had no test: a head that is rolled back before its witness has a later claim, and an activation that outlasts
a head's loss, its log's drain and the head's return. Tests in the simulation lost a confirmed write in both. They found two more runs:
a slow claim whose CAS succeeds because the rollback restores its ETag, and a release that is rolled back before its witness.

| Option | Result |
|---|---|
| Ask every peer before each claim | Rejected by reading: a cut-off peer blocks every failover, and it shows nothing of an owner that has ended. |
| Read the witness again before the claim's CAS | Rejected: the CAS can be delayed for any time after that read. |
| Undo a claim that the witness refuses | Rejected: a crash before the undo leaves a head that looks intact. |
| The claim awaits a CAS of the witness, which refuses a head that skips an epoch | Built. The witness has the epoch's first revision, so every later reader derives the same refusal. |

A log's floor and its drain now wait for the witness of the head that has their records. No request was added: the witness's read runs beside the claim's CAS.

**The price** is one more sequential PUT in each activation and failover, which was not timed. A move waits for the witness's GET and PUT, which race with
those of the previous owner. In `MoveStallTest`, with the latencies of S3, its stall rose from 40 to 138 ms at the median, and from 202 to 300 ms at p99.
The target cannot skip that: after a rollback and the previous owner's crash, the bucket equals that of a move that never happened.

**Not built.** The previous owner could store the transfer in the witness beside its CAS of the head, and a takeover that finds it could complete that transfer.
That would cost no round trip. A design without a witness for each checkpoint needs other evidence for a checkpoint that is rolled back after the floor has passed it.

**Spin.** `witness.pml` now lets the fault strike during any activation, and the head return at any time. Two claims with two writes take 1.1 million states, and three with one 1.8 million.
`DRAIN_READS_ONCE` no longer breaks safety, because the claim's witness covers it, and was removed. `IGNORES_SEQUENCE` and `IGNORES_REVISION` are new.

**A gap in the drain.** An independent check, by a model, compared the rule with the code. A drain that found every record in the head ended without looking at the witness,
so an owner that failed between a checkpoint and its witness left that witness behind for good. A rollback then lost confirmed writes silently, as
`hidesNoRollbackOfAHeadWhoseOwnerFailedBeforeItsWitness` showed. Spin had missed it, because its fault struck only when the witness had the head's last write. The drain now stores the witness,
the fault may also follow a drain, and `DRAIN_SKIPS_WITNESS` fails. The model still has no floor, so only the simulation checks that half of the rule.
`WitnessOutageTest` found nothing else: moves, failovers and a full log all continue after failed witness writes.

**Wrong guess.** The slow claim was expected to win. It usually has the lower epoch, and the running owner replaces it. The test needs a clock that is ahead.

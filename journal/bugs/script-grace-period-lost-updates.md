# The grace period of a script's transaction lost updates

- **Found by** an independent test of that change. Neither case was in a release.
- **Symptoms.** A request that a transaction had woken wrote between its `get` and its `put`, if those were over 250 ms apart. So did earlier work of the same event, after a digest.
- **Causes.** Woken code was admitted after the grace period, whatever the transaction had read. A task that resumed from a computation was no longer known as earlier work.
- **Fix.** A transaction that has used storage holds woken code for as long as it has a timer or call. The mark of earlier work lasts through computations.
- **Cost.** Such a transaction that awaits the code that it woke waits for its own timer.
- **Test.** `instance.test.ts`: "holds woken code" and "after a computation".

## The first fix was incomplete

- **Found by** another independent test. Release 0.3.0 has it too.
- **Symptom.** The same lost update, if the transaction awaited compression, `node:crypto`, a promise of `node:timers` or a nested transaction, and in `blockConcurrencyWhile` whatever it awaited.
- **Cause.** Only a timer or call of the runtime held woken code, only the innermost transaction's reads counted, and a block held nothing.
- **Fix.** Any section that has used storage holds another event's woken code for the grace period, and while it has a timer or call. The gate cannot see I/O of Node.js, so the code then runs, because the section may be awaiting it.
  If that code writes and does not resume the section, the section was waiting for something else, and its next write resets the object.
- **Cost.** A section that has used storage, and awaits woken code, takes 250 ms longer. The reset also happens if the two write different keys.
- **Test.** `transactions.test.ts`, "woken code in a transaction that has read", and the same for a block.

| Rejected, by reading | Why |
|---|---|
| Hold woken code until the section ends | A section that awaits a queue's idle consumer would deadlock. |
| Let the woken code's use of storage throw, as for earlier work | It fails that consumer too, and a long poll that only reads. |
| Track more of Node's I/O | The next source would lose updates again. |

## The second fix was worse than the bug

A third independent test showed that its holds deadlocked correct programs, and that any reaction of the section, even that of `waitUntil`, cleared the conflict.
The gate cannot tell which promise a section awaits, so it cannot tell a conflict from an awaited write. The reset and the hold of a block are removed, and the hold of a transaction ends after 1 s.
That change lost other updates, and [was undone](script-awaited-job-deadlocked.md).

**Still open**, as in 0.3.0 and on workerd: the update is lost if the woken code also causes a reaction of the section. `transactions.test.ts` expects that failure: "if it also resumes unrelated work".

| Rejected, by reading | Why |
|---|---|
| A conflict flag for each woken task | `waitUntil(job)` still looks like awaiting the job. |
| A reset if both write one key | A section that awaits a job, and then writes the job's key, is correct on workerd. |

A later test found that a block runs woken code of its own event at once, in its own task, so neither the check of earlier work nor that of a conflict sees it. 0.3.0 and workerd lose that update too.
No fix was tried, because such code may be what the block awaits. The expected failure is "a block loses no update of code of its own event that it wakes".

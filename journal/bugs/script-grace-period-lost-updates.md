# The grace period of a script's transaction lost updates

- **Found by** an independent test of that change. Neither case was in a release.
- **Symptoms.** A request that a transaction had woken wrote between its `get` and its `put`, if those were over 250 ms apart. So did earlier work of the same event, after a digest.
- **Causes.** Woken code was admitted after the grace period, whatever the transaction had read. A task that resumed from a computation was no longer known as earlier work.
- **Fix.** A transaction that has used storage holds woken code for as long as it has a timer or call. The mark of earlier work lasts through computations.
- **Cost.** Such a transaction that awaits the code that it woke waits for its own timer.
- **Test.** `instance.test.ts`: "holds woken code" and "after a computation".

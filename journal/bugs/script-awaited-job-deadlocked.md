# A section that awaited another event's job deadlocked

- **Found by** an independent test, in a comparison with 0.3.0 and workerd.
- **Symptom.** A transaction or block awaited a job of a queue's consumer, and the object was reset after 30 s, if the job compressed, awaited a timer or ran a transaction, or if the section polled for it. A race with a timeout always timed out.
- **Causes.** The gate admitted only the first step of woken code. It held that code for as long as the section had a timer, which a poll always has.
- **Fix.** Work that foreign code starts during a section records that section, and is admitted like the code itself. No hold of a continuation exceeds 1 s, and a block wakes code at once, as in 0.3.0.
  A timer or call of such code still waits while the section has its own timer or call, because 0.3.0 never admitted those.
- **Cost.** A transaction that has read, wakes a writer and then takes over 1 s loses that update again, as on workerd. A timeout below 1 s around an awaited job fires.
- **Not fixed.** If the consumer is already in I/O when the section starts, nothing distinguishes it from any other event, and it waits for the section's end.
- **Test.** `transactions.test.ts`, "can await another event's job".

## That fix lost updates

- **Found by** another independent test, on real nodes.
- **Symptom.** One request ran two transactions concurrently, and the first awaited compression for over 250 ms. The second ran inside it, and an increment was lost with status 200.
  A woken request's own transaction did the same. A woken request's call carried a write that was then rolled back to another object.
- **Cause.** Every kind of work of any code outside the section recorded that section, also that of the section's own event.
- **Fix.** Only another event's work records it, and never a new section, or a call that waits for a transaction's end.
- **Cost.** A section that awaits a job with its own transaction deadlocks again, as in 0.3.0, and so does a transaction that awaits a job's call. A reset reports a failure, and a lost update does not.
  That case of "can await another event's job" is now the expected failure "lets a transaction await a section of the code that it has woken".
- **Tests.** `instance.test.ts`: "starts no section of", "continues no timer of earlier work" and "sends no call of woken code".

## Both fixes are undone, and the deadlock is open

A third test lost an update again, in 16 of 16 rounds: earlier work of the section's own event woke a consumer, whose job then counted as joined, and that work resumed without the check of earlier work.
Admitting more work had thus caused silent losses twice, in programs that were right before, whereas the deadlock reports a failure. The gate is as it was before 34cf424a, with its reset at a conflicting write.
The tests of the second fix stay, and the expected failure above shows the deadlock, as does "can wait for another event's job" for compression and polling. A section also cannot await a consumer that its own request has started.

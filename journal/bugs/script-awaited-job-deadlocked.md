# A section that awaited another event's job deadlocked

- **Found by** an independent test, in a comparison with 0.3.0 and workerd.
- **Symptom.** A transaction or block awaited a job of a queue's consumer, and the object was reset after 30 s, if the job compressed, awaited a timer or ran a transaction, or if the section polled for it. A race with a timeout always timed out.
- **Causes.** The gate admitted only the first step of woken code. It held that code for as long as the section had a timer, which a poll always has.
- **Fix.** Work that foreign code starts during a section records that section, and is admitted like the code itself. No hold of a continuation exceeds 1 s, and a block wakes code at once, as in 0.3.0.
  A timer, call or section of such code still waits while the section has its own timer or call, because 0.3.0 never admitted those.
- **Cost.** A transaction that has read, wakes a writer and then takes over 1 s loses that update again, as on workerd. A timeout below 1 s around an awaited job fires.
- **Not fixed.** If the consumer is already in I/O when the section starts, nothing distinguishes it from any other event, and it waits for the section's end.
- **Test.** `transactions.test.ts`, "can await another event's job".

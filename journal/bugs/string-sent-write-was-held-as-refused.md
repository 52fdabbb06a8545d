# A write that another tab had sent from a string was held as refused

- **Found by** the fault simulation, seeds 136, 2037 and 3013 with `resume` strings.
- **Symptom.** A tab had loaded a stored queue. Another tab sent it from a string. The first held it as `refused`, and the resend applied it twice.
- **Cause.** The page ended before the save of `suspend()`, which marks the writes as sent, had committed.
- **Fix.** If the record has unsent writes, `suspend()` records that in localStorage, synchronously. A queue that is loaded with that item holds its writes as `unknown`, and its header keeps the flag. A read deletes the item once the record is gone.
- **First attempt.** A load marked the writes as sent, as the save would have. That also changes when writes are saved and sent, so most histories of the simulation changed, and seed 201 then failed: a stale string sent writes that another tab held, after later ones. The flag changes only the outcome.
- **Rejected, by reading.** Counting a queue as shared when its record vanishes is too late: in seed 3013 the hold precedes the resume. A correction would be deleted by a save that had begun before `suspend()`, and could overwrite that of a later holder.
- **Open.** localStorage can fail too, and a tab that has been taken over suspends after the load.
- **Tests.** `faults.test.ts`, "sent from a string"; `offline-store.test.ts`, "holds no write as refused whose suspend()", whose second case is expected to fail.

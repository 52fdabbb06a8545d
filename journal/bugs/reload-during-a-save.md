# A reload during a save lost the last writes

- **Found by** a review of test changes, by a model: `whiteboard-page.test.ts` had been made to wait for the store before its reload.
- **Symptom.** With a slow or busy IndexedDB, the unconfirmed writes from just before a reload were never sent.
- **Cause.** An unload aborts the running transaction, and the queued save never starts.
- **Fix.** From `pagehide` on, the store puts the writes that IndexedDB lacks into their queue's correction in `localStorage`, with the header if that is unsaved too.
  The adopter appends them under their numbers, and deletes the correction after its first save.
- **Cost.** Writes without a stored header count as sent, so after 12 hours they are held as `unknown`. A crash, or over 1 MiB of unsaved writes,
  still needs an earlier `flush`. So does an unsaved change of the held writes: the fault simulation showed that a resent write would be both held and pending.
  An earlier library that adopts the queue ignores these writes.
- **Tests.** `offline-store.test.ts`, "keeps the writes of a page that is unloaded"; the action `hidePage` of `faults.test.ts`; `whiteboard-page.test.ts`,
  "sends the edits that were pending when the page was reloaded", without the wait and also with a blocked database.

That file also loads its large board through a forwarding node again, and before the outage. The load can start a move, which
[an outage stalls](../decisions/short-moves.md#a-bucket-outage-during-the-move), so the outage starts while its board is too new for the balancer.

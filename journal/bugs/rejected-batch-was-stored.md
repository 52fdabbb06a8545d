# A rejected batch was stored in part

- **Found by** an independent test, on real nodes.
- **Symptom.** `onMessage` awaited `Promise.all` of items that each await `crypto.subtle` or a transaction. One threw a `RefusedError`, the client got `refused`, and the others were stored. A `storage.transaction` that rolled back did the same.
- **Cause.** `Promise.all` rejects while the other items are pending. The section closed, and they wrote in the root section. The refusal kept the instance, because nothing was written yet.
- **Fix.** A refusal with a pending computation or nested section replaces the instance, as one after a write does.
- **Cost.** An independent test showed that a refusal after parallel validation that only reads resets the object too, 5 times of 5, so one client with bad signatures disrupts the others. Whether the items will write is unknown at the refusal, and storing refused writes is worse.
- **Undone, so open for `storage.transaction`.** A failed transaction rolled back only after its computations. An independent test showed that this also rolled back a memoized initialization that the callback had started, whose promise resolved: 10 of 10 keys were lost, and none on 0.3.0 or workerd. The worker cannot tell such code from an item.
- **Rejected, by reading.** Keeping the handler open until that work ends would keep the instance, but a nested section can then wait for a timer, and the refusal would leave it open.
- **Not changed.** An item that awaits a timer or a call writes after the end, as background work, as on workerd.
- **Test.** `transactions.test.ts`, "a batch with an invalid item", whose case "in a transaction" is expected to fail, and "keeps the write of an initialization".

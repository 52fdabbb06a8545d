# One held write kept the storage quota full

- **Found by** an independent test of the offline store in Chromium, by a model.
- **Symptom.** All other writes were confirmed, but 12 stayed stored, and `flush()` stayed false.
- **Cause.** Their deletion shared a transaction with the held queue's header, and a full quota aborts any transaction with a put.
- **Fix.** After a save has exceeded the quota, another transaction deletes the queues whose writes are all answered.
- **Test.** `offline-store.test.ts`, "deletes confirmed writes beside a held one although the quota is full".

# A navigation at `object_deleted` cancelled the erasure (partly open)

- **Found by** an independent test of the offline store in Chromium, by a model.
- **Symptom.** A `status` handler called `location.assign`. In 38 of 40 runs with a stored write, the deleted object's data stayed in the store.
- **Cause.** The request for the erasure is only in memory, and two read transactions and several lock requests preceded it.
- **Fix.** The first transaction erases the mirrors and each queue that needs no further lock. A second one erases the remaining ended queues.
- **Cost.** One more write transaction for each deletion.
- **Open.** A navigation can still abort the first transaction: a mirror stayed in 4 of 24 runs, and a write in 2 of 16. Recording the request in `localStorage`, as a sign-out does, was not tried. Its later execution would have to spare what was stored for a reused name meanwhile.
- **Tests.** `offline-store.test.ts`: "the first transaction after object_deleted erases the mirror and the writes". "a navigation in the handler of object_deleted does not cancel the erasure" is expected to fail.

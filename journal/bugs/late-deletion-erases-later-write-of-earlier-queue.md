# A late `object_deleted` erased a later write in an earlier queue

- **Found by** an independent test of the offline store in Chromium, by a model.
- **Symptom.** A tab that had never connected saved one write before a deletion and one after it. An unused store loaded both, and another tab's late `object_deleted` erased them.
- **Cause.** The [fix for unused stores](unused-store-keeps-deleted-objects-write.md) checked when the queue was first stored, and not when its writes were.
- **Fix.** Such a queue is erased only if its last write's number is unchanged since the closed client's store was opened.
- **Cost.** `OfflineStore.open` reads the writes of the queues without a position. A queue that stays keeps its earlier writes too, and they apply to the reused name.
- **Tests.** `offline-store.test.ts`: "a late object_deleted keeps an earlier queue without a position that has a later write".

# A late `object_deleted` erased writes that had inherited an old position

- **Found by** an independent test of the offline store in Chromium, by a model.
- **Symptom.** A disconnected tab saved a deleted object's write again. An offline client resumed it together with a write to the reused name, and added one. A third tab's late `object_deleted` erased all three.
- **Cause.** The resumed queue's position became the client's, and so that of each of its stored queues. [The erasure](disconnected-tabs-writes-outlive-deletion.md) took that as evidence.
- **Fix.** An erasure selects no queue by position if its epoch is [already recorded](late-tab-restores-deleted-objects-mirror.md). The writes are held at the next connection.
- **Cost.** By reading, all principals share the record, so after one principal's erasure the writes of another's disconnected tab are held instead of erased. A full quota omits the record.
- **Tests.** `offline-store.test.ts`: "a repeated object_deleted keeps a write that has inherited the deleted object's position".

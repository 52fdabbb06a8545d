# A late tab restored a deleted object's mirror, and then erased a write to the reused name

- **Found by** an independent test of the offline store in Chromium, by a model.
- **Symptom.** A tab with a delayed connection saved its mirror after the name was reused. Another tab reloaded offline, showed the deleted content, and saved a write. The first tab's `object_deleted` erased that write.
- **Cause.** A save recreated an erased mirror, and a synced mirror always replaced one of a higher epoch. The reloaded client inherited its position, which [the erasure](disconnected-tabs-writes-outlive-deletion.md) took as evidence.
- **Fix.** The erasure records the client's last epoch, and a store that was opened earlier saves no mirror in it. A later store does, because the object may have been restored. A mirror replaces one of a higher epoch only in its first save after a sync.
- **Cost.** The table `mirrors` keeps the key `deleted/TYPE/NAME`, with one number for each deletion and no principal or content. Earlier libraries read only array keys there. Each save reads that key, and the erasure has one more transaction. By reading, a full quota omits the record, and if the first save after a sync fails, a replaced cluster's mirror stays until the next sync.
- **Tests.** `offline-store.test.ts`: "a tab that has not received object_deleted does not save the erased mirror again", "a tab with a delayed connection does not replace the mirror of a later epoch", and "a store that is opened after object_deleted saves a restored object's mirror".

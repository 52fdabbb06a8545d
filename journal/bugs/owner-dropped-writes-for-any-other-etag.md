# An owner dropped confirmed writes for any other ETag

- **Found by** an independent test of faulty stores, by a model.
- **Symptom.** A head read back as an HTML page, with a flipped bit, or with its own bytes under a new ETag. The owner
  discarded its writes since the last checkpoint, in the first two cases without a record.
- **Cause.** `ConditionalWriter` took every other ETag for another writer, and the owner took that for a successor. Uploads
  of wake-up entries and salvage took it for success, and that of a segment for a fence.
- **Fix.** Bytes without a valid envelope are a bucket failure, until the store has rejected two attempts beside them.
  `OwnerHeadWriter` replaces an earlier revision of its own head, and a damaged head once a barrier shows that its log is
  open. Create-only keys replace damaged content. An HTML page with status 200 confirms no PUT and no DELETE.
- **What remains.** If a release was applied without its answer, a successor wrote and released the object, and that head is
  damaged before the first owner reads it, the first owner takes the damaged head for its own.
- **Cost.** One more attempt before a damaged key is reported.
- **Test.** `ReplacedHeadTest`, `ErrorPageTest`.

# A handler's erasure leaves versions without a report

- **Found by** a review of the promises, by a model.
- **Symptom.** On a versioned bucket, the request whose handler calls `purge()` or `deleteObject()` succeeds, and the bucket keeps
  earlier versions of the data. The commands exit with `versions_kept` instead.
- **Cause.** Both calls only commit a request. The erasure follows the answer, possibly on another node, and has no result.
- **Fix.** Erasures delete versions; see [the decision](../decisions/erasing-versions.md).
- **Test.** `VersionedBucketTest`.

# Erased values stayed in a head from before versioning

- **Cause.** That version has the id `null`, which a write reuses while versioning is suspended. Deleting it could so delete the current head, and it was kept.
- **Options.** No condition of a DELETE that we could test protects a noncurrent version. Keeping it retains erased data for certain.
- **Fix.** It is deleted if `GetBucketVersioning`, read after the listing, says that versioning is enabled. Under a suspension the erasure's own write replaces it.
  An operator who suspends versioning between that read and the DELETE, beside a write of that head, causes a lost head, which its witness shows.
- **Test.** `VersionedBucketTest`, on MinIO. It was not run on Amazon S3.

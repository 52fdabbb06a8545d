# The loser of two overlapping backups could leave blobs for good

- **Found by** a review by a model.
- **Symptom.** Erased data could stay in the backup. It was shown in a test, not on real processes.
- **Cause.** Erasure found blobs through their versions. The loser could upload a blob after the winner had erased its version.
- **Fix.** Erasure also lists `blobs/`.
- **Cost.** That listing, and one GET and one listing for each object with blobs.
- **Tests.** `BackupCommandsTest.erasesABlobThatAnOverlappingRunUploadedAfterTheErasureOfItsVersion`.

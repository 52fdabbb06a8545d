# An incomplete restore left the blobs of an omitted object

- **Found by** an independent test on real processes.
- **Symptom.** After `restore-backup --allow-incomplete`, the omitted name answered `corrupt_data`, and each backup of the new cluster exited with 1. No message had the object's name.
- **Cause.** Its readable blobs were copied before the damage showed, and blobs without a head are the sign of a lost head.
- **Fix.** The restore deletes them, and names the object.
- **Test.** `BackupCommandsTest.incompleteRestoreLeavesNoBlobOfADamagedObject`.

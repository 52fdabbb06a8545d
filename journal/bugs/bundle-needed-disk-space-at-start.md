# A node with a bundle did not start on a full disk

- **Found by** an independent test that filled three disks and killed the nodes.
- **Symptom.** The nodes exited at once, although their disks had confirmed writes that the bucket lacked.
- **Cause.** Each start deleted the extracted code, and wrote it again.
- **Fix.** `CodeFiles` names a directory by the code's digest, and writes only files that are missing or differ. A bundle that the node has never run still needs space.
- **Test.** `WorkerReplacementTest.keepsItsCodeThroughARestart`.

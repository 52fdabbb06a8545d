# A revocation during a turn leaked its items' memory

- **Found by** an independent test of the core, by a model.
- **Symptom.** An owner was paused and revoked while it wrote the pieces of a `copyFrom`. It kept up to the size of the copy reserved until
  its process ended, once more for each such pause.
- **Cause.** An abort cancelled the mailbox, but nothing cancelled the items of the running turn.
- **Fix.** They are cancelled when that turn ends or is abandoned. That also covers history reads and granted waits for memory.
- **Test.** `PendingOperationTest.revocationDuringATurnOfACopyReleasesItsMemory`.

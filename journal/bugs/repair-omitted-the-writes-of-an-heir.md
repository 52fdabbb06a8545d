# A repair did not append the writes of a crashed heir

- **Found by** the author of the succession, by reading, and listed again by an independent audit.
- **Symptom.** A head was lost, and its heir had crashed before its claim. `repair` asked to accept a loss, and kept the heir's confirmed writes as salvage.
- **Cause.** Only a head, the witness or a chunk links two epochs, and none had the heir's.
- **Fix.** The drain of the heir's log adds the link to the witness, if the lease of the witness's owner names that log as the object's heir.
- **Cost.** A drain reads the records that it salvages twice.
- **Test.** `InheritanceTest.repairAppendsTheWritesOfAnHeirThatCrashedBeforeItsClaim`.

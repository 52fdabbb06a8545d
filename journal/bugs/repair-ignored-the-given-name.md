# `repair TYPE/NAME` refused an object whose witness had no name

- **Found by** an independent test on real processes.
- **Symptom.** The command said that any node may run the object, until a client sent it a request. Imports and recoveries did the same.
- **Cause.** It starts the search for an owner with a wake-up entry, which has only the hash, and the node takes the name from the witness.
- **Fix.** The command first stores the name that it was given in the witness.
- **Test.** `RepairTest.startsTheSearchForAnOwnerWithTheGivenName`.

# Salvage applies a value that another node purged

- **Found by** an independent test of the salvage commands, by a model.
- **Symptom.** One node writes a value, a second purges it, and the first writes again and is lost with the head. `salvage --apply --force` puts the value into the state.
- **Cause.** The purge is neither in the drained log nor in the witness.
- **Fixed later.** The witness has the purge's [erasure limit](../decisions/erasure-limit.md).
- **Test.** Now `DrainSalvageTest.repairsNoValueThatWasPurgedInAGap`.

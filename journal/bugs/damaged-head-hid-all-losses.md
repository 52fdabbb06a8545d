# One damaged head hid all losses

- **Found by** an independent test of the operator commands, by a model.
- **Symptom.** `losses` and `salvage` printed only a checksum error, and no record of any object.
- **Cause.** A drain reports and salvages for a damaged head, and both commands failed on the first head that they could not read.
- **Fix.** Both name such an object by the key of its head. `salvage` lists its writes as `UNKNOWN`, continues, and exits with 1.
- **Cost.** `UNKNOWN` writes may include ones that an unfinished purge or deletion has not erased yet.
- **Tests.** `RecoveryWithSalvageTest.listsTheLossOfADamagedHead` and `listsTheSalvagedWritesOfADamagedHead`.

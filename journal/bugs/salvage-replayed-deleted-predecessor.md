# Salvage replayed a deleted object over its successor

- **Found by** an independent test of the salvage commands, by a model.
- **Symptom.** An object was deleted on one node, and its name written on another. After the loss of the head and both nodes, `salvage --apply` repeated
  the deletion, which erased the successor's confirmed write.
- **Cause.** A drain consulted the witness only for gaps within its own log, and always salvaged the last epoch.
- **Fix.** It salvages nothing that the witness shows as deleted, unless the head has an earlier write, as after a recovery. `salvage --apply` needs `--force`
  for a deletion that precedes kept writes of a later epoch.
- **Cost.** One read of the witness for each salvaged object.
- **Partly fixed later.** `salvage --position` [selects](../decisions/salvage-rules.md) the writes to discard or apply; that they are salvaged without head and witness is a row of the [fault model](../../docs/reference/promises.md#the-fault-model).
- **Tests.** `DrainSalvageTest`: `refusesADeletionThatWouldEraseTheKeptWritesOfASuccessor`, and
  `keepsNothingOfADeletedObjectWhoseSuccessorIsInAnotherLog`. Without a witness, `KeptSalvageTest.appliesTheWritesOfASuccessorOnceTheDeletedObjectIsDiscarded`.

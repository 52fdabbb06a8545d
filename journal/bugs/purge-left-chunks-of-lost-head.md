# A purge of an object without writes left the chunks of its lost head

- **Found by** an independent test of the salvage commands, by a model.
- **Symptom.** After a lost head and a read, `purge --before now` exited with 0, and the values stayed under `history/`.
- **Cause.** A purge through sequence 0 collected no garbage.
- **Fix.** It does, also if the object has no salvage and the whole history is purged.
- **Cost.** One collection for such a purge.
- **Test.** `DrainSalvageTest.purgesTheChunksOfALostHeadFromAnObjectWithoutWrites`.

# A drain after a purge stores the purged values

- **Found by** an independent test of the salvage commands, by a model.
- **Symptom.** A head and its owner are lost, and the object is written and purged before that log is drained. The purged value stays under `losses/`.
- **Cause.** The drain checks the head for a deletion after it has salvaged, but the limit of a purge is in the state, which it does not load.
- **Open.** No fix was tried. The drain would have to load the state within the memory budget, or have the owner erase the salvage.
- **Test.** `DrainSalvageTest.keepsNoWriteThatWasPurgedBeforeTheDrain`, expected to fail.

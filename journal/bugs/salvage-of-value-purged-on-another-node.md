# Salvage applies a value that another node purged

- **Found by** an independent test of the salvage commands, by a model.
- **Symptom.** One node writes a value, a second purges it, and the first writes again and is lost with the head. `salvage --apply --force` puts the value into the state.
- **Cause.** The purge is neither in the drained log nor in the witness.
- **Open.** No fix was tried. The start of the history in the witness would not do, because a retention moves it too, and the drain would then drop confirmed writes.
  The limit of a purge is only in the state. The [change that keeps the writes before a gap](drain-drops-writes-before-restore.md) stays, and its refusal now names a purge.
  By reading, there is no refusal if the first node does not write again.
- **Test.** `DrainSalvageTest.appliesNoValueThatWasPurgedInAGap`, expected to fail.

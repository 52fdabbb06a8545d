# The recovery of a lost head erased its salvaged writes

- **Found by** an independent test of the fixes for lost heads, by a model.
- **Symptom.** One GET opened an object whose head was lost. `restore-backup` then told the operator to delete it, which also
  erased the writes that were kept for `salvage`.
- **Cause.** The command treated an owner without writes like an object with writes.
- **Fix.** It waits up to 90 s for the release of such an object, accepts an owner whose log is drained, and does not ask for a deletion.
- **Second fix.** An object that has been written again has to be deleted first: a recovery promises never to replace an object with writes,
  and a deletion promises to erase salvaged writes. A backup held them, but the recovery of one object ignored them. It now copies them from
  its generation, and the refusal asks for `backup --allow-incomplete` before the deletion.
- **Cost.** The wait. A recovery reads all salvage of its generation.
- **Fixed later.** [`restore-backup --replace`](recovery-advised-a-deletion.md) needs no deletion, and keeps the salvaged writes.
- **Tests.** `RecoveryWithSalvageTest`, whose `keepsTheSalvageOfAnObjectWithNewWritesThatIsReplaced` covers the later fix.

# A restore was confirmed without effect

**Found by** the random simulation, as a violation of P2 in one of 12,000 seeds.

**Symptom.** Under memory pressure, `restore` of a hibernating object reported success, and the object kept its current state.

**Cause.** A request had started a reload, which waited for memory. The restore stopped the object and started a second one.
The first then timed out and released the object, and the restore took that release for its own.

**Fix.** An edit cancels a reload in progress, so only the edit can release its object. See [restore-evicted-its-own-object.md](restore-evicted-its-own-object.md).

**Cost.** None.

**Test.** `RestoreDuringReloadTest`.

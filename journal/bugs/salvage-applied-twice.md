# Salvage that was applied twice

**Found by** an independent test of recovery, by a model.

**Symptom.** A second declared loss took the records that had applied the salvage of the first. With all disks back, the object
held `w1 w2 w3 w2 w3`.

**Cause.** Those records were salvaged as ordinary writes of their own epoch, without the marks of the first. And any salvage
counted as "no write since the loss", so the salvage of an older loss could also overwrite that of a newer one.

**Fix.** A record that salvage writes names its origins. When it is salvaged itself, it is skipped if an origin has been handled
again, and otherwise marks them all. Only salvage of the same writes leaves an object unchanged.

**Cost.** About 30 bytes in each such record. Of two independent losses of one object, the one whose disk returns last is kept for the operator.

**Tests.** `SalvageOrderTest.appliesWritesOnceWhoseSalvageWasLostToo` and `keepsAWriteThatIsOlderThanAppliedSalvage`.

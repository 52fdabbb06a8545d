# A declared loss was reported as undeclared

**Found by** the random simulation, in a seed whose heads keep 2 loss entries instead of 128.

**Symptom.** A client presented the position of a write whose loss was declared and salvaged. The owner logged "confirmed writes
are lost without a loss record", and stored a report.

**Cause.** Later losses of the same object had evicted that entry from the head, and the check took the list for complete.

**First fix.** If the list was full, a position from before its first entry counted as no evidence. A review, by a model, found that this
hid an undeclared loss that preceded 128 declared ones, and the simulation showed it.

**Fix.** A head keeps every loss entry until the object is deleted. No bounded list can tell the two cases apart.

**Cost.** About 30 bytes in the head for each declared loss or recovery of the object. An entry that the previous release has evicted
still gives a false report.

**Tests.** `LossScenarioTest.doesNotReportADeclaredLossFromBeforeTheEpochTable` and `LongLossListTest`.

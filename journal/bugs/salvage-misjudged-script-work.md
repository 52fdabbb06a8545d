# Salvage dropped or repeated the work of a script

- **Found by** an independent test on real processes.
- **Symptom.** A lost write that began by deleting an alarm was skipped as its run, the real run of a script's alarm applied twice, and so did the middle transactions of a resent request.
- **Cause.** A run was recognized by the shape that only Java handlers have, which other work of the system principal can have too. Only the first and the last transaction of a request store its key.
- **Fix.** Two marks without an effect on the state tell the cases apart (`AlarmRuns`). A record between the ends of a resent request that names no work of its own stays `KEPT` for the operator. A key in every transaction was rejected: the host does not know which request a script's later transaction belongs to, and stored records have none.
- **Cost.** Of a script's alarm with several transactions, only the one that ends the alarm is skipped, as after a failover. Records of release 0.3.0 have no marks.
- **Test.** `ScriptSalvageTest`.

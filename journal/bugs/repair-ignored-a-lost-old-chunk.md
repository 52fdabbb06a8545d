# `repair` said "not damaged" while every backup failed

- **Found by** an independent test on real processes.
- **Symptom.** After the loss of a chunk that the latest state does not need, `backup` and `verify` exited with 1, and `repair`, which the manual advises, changed nothing and exited with 0.
- **Cause.** It read only the latest state.
- **Fix.** It also verifies the history. After a defect it exits with 1, and with `--accept-loss` starts the history at a full snapshot, if all writes of the state follow from that.
- **Rejected.** The ordinary plan in every case: none starts at a delta snapshot, so `--accept-loss` would cut a readable state back to the gap. The command then advises `purge`.
- **Cost.** `repair TYPE/NAME` reads the whole history of an intact object.
- **Test.** `ReplacedHistoryTest.repairsALostChunkThatTheStateDoesNotNeedUnlessADeltaFollowsIt`.

# No node could restart on a repaired prefix

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** A deleted prefix was copied back under running nodes, as the runbook says. They resumed, but `verify` and the next start refused it as a torn copy.
- **Cause.** `cluster.anchor` had a new modification time, and only a starting node recorded that time.
- **Fix.** A node that resumes on a lost prefix records it too.
- **Cost.** A timer of 250 ms, without requests.
- **Tests.** `FirstBackupLayoutTest.nodeStartsOnAPrefixWhoseKeysWereCopiedBackUnderARunningNode`.

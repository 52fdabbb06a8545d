# `verify` passed stale heads, and a copy without its markers

- **Found by** a review of `verify` and an independent test of torn copies, both by models.
- **Symptom.** `verify` exited with 0 on a copy that lacked a confirmed write, if the copy had neither `cluster.origin` nor `cluster.anchor`. It also passed a head that was older than its own blobs or log records.
- **Cause.** A prefix without markers counted as an original. Blobs were only compared with absent heads, and logs with none.
- **Fix.** A node writes both markers before its lease, so a prefix with a lease and no marker is a copy, unless it has stored format 1. `StaleHeadScan` compares each head with its latest blob and with every undrained log.
- **Cost.** `verify` reads each undrained log once more.
- **Tests.** `StaleHeadTest` and `FirstBackupLayoutTest.verifyPassesACopyThatItCannotCompareOnlyOnRequest`.
- **Not fixable.** A replica that keeps the URL and all modification times equals, key by key, a bucket that could be an original. Only `--original-endpoint` can tell them apart.
  An endpoint in `cluster.origin` would not: one store has several, and a failover moves a host name to the replica. `TornReplicaTest` has the expected failure.

**Later.** No test of this entry is an expected failure any more.

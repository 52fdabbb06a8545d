# A follower without the bucket counted for commits, but could not vote

- **Found by** an independent test on real processes.
- **Symptom.** One of three nodes lost the bucket, a second restarted, and the third was killed. Its log waited for disks although two ran, and closed
  without confirmed writes after the grace period.
- **Cause.** Peers authorize each other by `members/`. The node could not list the restarted process, and the drain had deleted its own key. The owner's
  old connection kept it in the ensemble.
- **Fix.** Such a node leaves the ensembles unless commits need it, and the members of an ensemble authorize each other. For a lease that was frozen before that, a recovery finds and authorizes the node by its key in `disks/`,
  and does not count its grace period while the node runs and has not authorized it. [The decision](../decisions/followers-without-the-bucket.md) has the options.
- **Cost.** With three nodes, the other two then have no spare disk: the bucket confirms writes while one of them restarts.
- **Tests.** `FollowerWithoutBucketTest`; `RestartsBesideBucketLoss` in the random seeds, which failed 2 of the first 60 seeds without the fix when every eligible seed ran it.

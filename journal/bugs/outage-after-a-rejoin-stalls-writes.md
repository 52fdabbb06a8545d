# A bucket outage soon after a rejoin stalls writes

- **Found by** an independent test of [the zone rule](zone-revoked-the-other-and-confirmed-alone.md) under load, by a model.
- **Symptom.** With nodes in zones a, a and b, the node in b was paused for 4 s. The bucket failed 1 s after it was ready again, and a write waited for the whole outage of 15 s. No data was lost.
- **Cause.** `EnsemblePlanner.excludeUnhealthyFollowers` excludes a failed process for a quarter of a lease, which covers its new incarnation. The ensemble cannot change during the outage, and one zone may not confirm alone.
- **Fix.** A log without a follower in another zone ends the exclusion of that zone's nodes after 0.5 s, once every spare has been tried. While it knows no active node there, and that zone may still exist, it lists `members/` every 0.5 s. On real processes, the write in the outage then took 17 and 18 ms in two rounds.
- **Cost.** Each node makes two listings a second, for one lease duration after the last other zone has left. A node there that keeps failing is tried more often.
- **Test.** `ZoneScenarioTest.confirmsInABucketOutageThatStartsAfterTheOtherZoneHasRejoined`.

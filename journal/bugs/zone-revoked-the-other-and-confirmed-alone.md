# A zone revoked the other one and confirmed writes alone

- **Found by** an independent test of the zone rule under load, by a model.
- **Symptom.** With nodes in zones a, a and b, zone a lost its peers, 2 s later the bucket, and 2 s later its disks. About 1,000 confirmed writes were lost.
- **Cause.** R1 required two zones only while another zone had an unrevoked member. Zone a revoked that member itself, and lost the bucket before it had
  listed the node's new incarnation. `zones.pml` had no revocation.
- **Fix.** The requirement ends only with a listing that starts a lease duration after the last active or new member of another zone. The model has
  revocation, rejoining and the listing, with three mutations. It assumes that a running node rejoins within a lease duration.
- **Cost.** After the last other zone stops, cleanly or not, the bucket confirms writes for 38 to 45 s with the default lease. A bucket outage that starts in
  that time [stalls them](two-zones-stalled-in-an-outage.md).
- **Limit.** By reading, a process that has never listed a key of another zone takes the fleet for one zone until it does. That includes one which starts
  between the drain of the other zone's only member and its new key.
- **Tests.** `ZoneScenarioTest.confirmsNothingInAZoneThatHasRevokedTheOtherAndLostTheBucket` and `confirmsInTheBucketAndThenOnItsOwnDisksAfterTheOtherZoneIsGone`.

# With two zones, one crash in a bucket outage stops healthy owners

- **Found by** an independent test of the zone rule, by a model.
- **Symptom.** With nodes in zones a, a and b, the bucket fails and the node of b crashes. Writes get no answer until the outage ends. The same
  holds after a third zone was retired or renamed.
- **Cause.** A write needs disks of two zones or the bucket, and the member list cannot change in an outage.
- **Tried and undone.** An owner with only two zones accepted any two disks during a slow upload. That [lost confirmed writes](isolated-zone-confirmed-writes.md).
- **Why it stays.** The owner sees the same when its own zone is cut off, so it cannot both go on here and survive the loss of its zone.
- **Test.** `ZoneScenarioTest.confirmsAfterTheOtherZoneFailsDuringABucketOutage` is expected to fail.

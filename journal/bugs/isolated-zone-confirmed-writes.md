# An isolated zone confirmed writes on its own disks

- **Found by** an independent test of the zone rule, by a model.
- **Symptom.** A zone lost its uplink, and 2 s later its disks. With two zones, or with a third whose node had been down for 45 s, 113 to 291 confirmed writes were lost.
- **Cause.** An exception for [two zones in a bucket outage](two-zones-stalled-in-an-outage.md) applied while the upload was slow and the other zone lagged. An isolated
  zone sees exactly that.
- **Fix.** The exception is removed from R1, from the code and from `zones.pml`, where it is now a mutation that must fail.
- **Cost.** That stall is back.
- **Test.** `ZoneScenarioTest.confirmsNothingInAZoneThatHasLostItsUplink`.

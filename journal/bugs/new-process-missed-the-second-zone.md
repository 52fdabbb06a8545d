# A new process took a fleet of two zones for one

- **Found by** reading, as the limit of [an earlier fix](zone-revoked-the-other-and-confirmed-alone.md), and then shown in the simulation.
- **Symptom.** The second zone's only node was revoked and drained, and the others restarted before it had rejoined. They confirmed writes within their own zone.
- **Cause.** The drain had deleted the only key that showed the second zone.
- **Fix.** That key stays for a revocation timeout, in which a running node rejoins. A permanent key for each zone was rejected, because a fleet that has once had two zones would confirm through the bucket after every start.
- **Cost.** A process that starts in that time waits a revocation timeout before it confirms within one zone, as the running ones do.
- **Test.** `ZoneScenarioTest.requiresTwoZonesInAProcessThatStartsBeforeTheOtherZoneHasRejoined`.

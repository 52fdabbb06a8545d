# A log's copies in one zone

**Found by** independent tests of recovery and of the deploy procedure, by a model.

**Symptom.** After a start or a rolling restart, a log had two or three copies in one of three zones, while `wait` and `status`
reported health. The loss of that zone lost 13 to 689 confirmed writes.

**Cause.** The planner replaced healthy followers only after 30 s without a change of the members. A node that kept restarting,
or a follower with a full disk that was excluded again and again, postponed that forever. And any two disks confirmed a write,
also two in one zone.

**Fix.** The planner first takes followers that add a zone, at every tick; only the even spread over nodes still waits. While the
fleet has several zones, the two disks that confirm a write must be in two zones, and otherwise the bucket confirms. `status` and
`wait` compare each lease's ensemble with the zones of the active leases.

A repair could also starve: a spare that stalled was excluded for 7.5 s, so several such spares took turns, and a dead follower was
never removed. Exclusions now expire only while no change is needed.

**Cost.** With two zones, a write waits for the one copy that is alone in its zone, or for the bucket. If that node fails in a bucket
outage, the log's writes [wait for its end](two-zones-stalled-in-an-outage.md). A slow follower stays if its zone has no spare. `wait` reads the leases.

**Tests.** `ZoneScenarioTest`, `WaitCommandTest` and `ZoneSpreadTest`.

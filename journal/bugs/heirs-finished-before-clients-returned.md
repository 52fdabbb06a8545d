# Heirs finished before a zone's clients had returned

**Found by** a run at full size.

**Symptom.** After the loss of a zone, heirs finished from 5 s on, while 4,382 of 13,300 boards had not started. Those needed claims in a throttled bucket, and the slowest write took 17 s.

**Cause.** An heir stopped inheriting after 2 s without a lookup, which each shard counted for each log. With 20 logs and 40 heirs, such a part has under ten boards, and an idle client notices a silent node only at its next write, or within 17 s.
So most parts met such a gap early. The heir then stopped inheriting first and wrote its claims afterwards, so late boards needed a claim exactly while the bucket was throttled.
The simulation had missed it, because its clients noticed a lost node at once.

**Fix.** The lookups of all logs and shards count together. An heir goes on inheriting while it writes its claims, and while those for other logs advance. The model already permits claims before the finish.

`bin/simulate overload silent_zone --nodes 24 --boards 200 --warm-up 60 --seconds 40`, one run each:

| | Claimed first | Inherited | p99 of seconds 5 to 10; 10 to 15 | Slowest write |
|---|---|---|---|---|
| Before | 550 | 1,005 | 3.4 s; 2.4 s | 5.4 s |
| All logs together, and inheriting during the claims | 58 | 1,512 | 0.8 s; 0.6 s | 3.3 s |
| That, and all shards together | 17 | 1,565 | 0.8 s; 0.6 s | 6.3 s |

The slowest write was an error of that workload, whose clients stayed at a lost node although an earlier write was pending. Without it, the slowest took 5.5 s before and 3.6 s after, and 535 and 21 boards were claimed first.

**Second fix.** An independent test showed that steady requests on a slow bucket added claims as fast as they were stored, so the heir never finished, and alarms were 137 s late.
It now stops inheriting at the first claim that is stored over 16 s after the claims began. Waiting for a claim of a later inheritance instead took up to 35 s in the simulation, and let the backlog grow.

**Cost.** While clients keep returning, the drain of each log waits for the full 16 s more often, and with it the alarms of objects without a request.

**Tests.** `InheritanceTest`: `inheritsFromAllLogsOfAZoneWhileItsClientsReturn`, `inheritsWhileItsClaimsWait` and `finishesWhileRequestsKeepArrivingOnASlowBucket`.

# The liveness failures of random seeds

20,000 seeds from 200,000 on `01bd442a` broke no promise, but 18 failed the progress or the garbage check. The ten that were known by number
replayed on `a8b9ae5b`, and were traced there before any change redrew them.

## Causes

| Seeds | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| 9 of 20,000, such as 218770 | An idle object is still claimed | The simulator. Its `LATE_CLAIM` fault forged claims for 1.8 s after the faults had ended, and so after an object's last request. | It stops with the faults. 218770, 201113 and 203018 then pass on the same core. 3.3% of the seeds still reach `late_claim`. | `RandomSeedsTest` |
| 208351, 213520, 218421, 218640, 219096 | Some objects never answer | A node's GETs began to fail between its member key and its read of `cluster.json`. It renewed its lease and answered its links as paused, so gateways held the work that placement gave it. | A member that is paused for 2 s while the gateway's bucket works counts as unreachable, and placement avoids it. | `JoinScenarioTest` |
| 208009, 210418 | One request gets no answer | A zone lost its uplink. Its nodes withdrew and closed their sockets, but kept the HTTP requests that waited for a commit or a lookup for 30 s. | A withdrawal fails every request that is not forwarded. | `CutOffScenarioTest` |
| 813370 | One request gets no answer | The fix above spared forwarded requests. This one's owner was in the same cut-off zone, and still answered its link. | They fail after 2 s. | `CutOffScenarioTest` |
| 203041 | A segment is not deleted | The write of an ended incarnation's member key completed after that of its successor. The node took the old one for its own, omitted itself from the members, and never swept its range. | A superseded join is ignored. | `JoinScenarioTest` |
| 203193 | An object answers too late | One unreadable index file made the only node scan all segments for each partition, and for each page of a long tail. | It drops the copies' files and fills the gaps in one pass. It scans only if its own files fail. | `LongLogScenarioTest` |
| 1000001193 | A deletion has no wake-up entry | A deleted object that waited for its outbox retried its refused alarm. For those records the owner left the entry to the log. A takeover would have written one, so nothing was lost. | A deleted object's alarms are neither armed nor retried. | `DeletionTest` |
| 300312 | A node never becomes ready | The simulator. Two faults multiplied a disk's latency to 400 s, and one read outlasted them. | A delay of over 5 s ends with its fault. | |
| 315604 | An object never answers | The only node could not list, so it could not admit the nodes that joined. It withdrew, but renewed its lease, and had no follower to revoke it. | A node that knows no peer resigns when it withdraws. | `PartialFailureScenarioTest` |
| 438651 | P4: a divergence without a loss entry | The checker. An undetectable rollback lost an heir's records, and the client was rightly told. Its position was a host's record in that log, but the check looked at the log of its last handler run. | The check takes the log of the position. | |

Seed 1000024075 stays open. A node ran for a hundredth of the time, was revoked three times in 30 s, and still reported ready. One client's two requests to it took 7.5 s and over 9 s.
In 30 scripted runs with four idle nodes, such a node withdrew after 18 to 48 s. A quicker rule must not make nodes on an overloaded machine withdraw, and was not tried.

Seed 1002178 stays open too. In a new fleet with two zones, two logs had taken their first followers from the few members that they knew, one of them in the owner's zone.
The preferred ensemble has both in the other zone, but waits for a quiet membership. The zone was lost after 3 s, and both recoveries waited for its disks.

Each scripted test of a fix fails without it. Seed 1973 had an earlier fix without a test. `229678f8`, which routes a command again, is the likely one, and now has a test
in `ObjectCommandScenarioTest`. That is a guess: the seed passes on that commit's parent.

## Wrong guesses and rejected options

- The eight timeouts were listed as "after the faults had ended", with the index files as their likely cause. Seven came from faults that never end, and had no index file in them.
- A node without an incarnation could stop calling itself paused, and redirect at once. That would also send the objects of a restarting heir elsewhere, during the bucket requests of its start.
- The wake-up check could have accepted an entry that is left to the log. The retries were useless writes, so they went, and the check stayed.

## Runs

| Commit | First seed | Seeds | Failed |
|---|---|---|---|
| `01bd442a` | 200,000 | 20,000 | 18 |
| `a8b9ae5b` | 1,000,000,000 (scripts) | 2,000 | 1: 1000001193 |
| A working tree with the first six fixes | 300,000 | 20,000 | 2: 300312, 315604 |
| `41a57263` before its rebase | 400,000 | 40,000 | 1: 438651 |
| `41a57263` before its rebase | 1,000,010,000 (scripts) | 4,000 | 0 |
| `21b5ec25` before its rebase | 500,000 | 60,000 | 0 |
| `9efc099c` | 600,000 | 30,000 | 0 |
| `9efc099c` | 1,000,020,000 (scripts) | 8,000 | 1: 1000024075 |
| `ee441083` | 700,000 | 40,000 | 0 |
| `a98573bc` | 800,000 | 15,000 | 1: 813370 |
| `64f9bb41`, the release's code | 1,000,000 | 20,000 | 1: 1002178 |
| The same | 1,000,100,000 (scripts) | 4,000 | 0 |

# Ending a log at a damaged segment

## Problem

A log with a damaged segment and no disks was never drained. Its objects waited until they were deleted with `--force`, and their values then
stayed in the other segments. `DamagedSegmentTest` and `DamagedLastSegmentTest` showed it.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Skip the segment after a timeout | Putting the key back loses nothing, so only an operator can give it up. |
| Replace it with empty entries | Later records would join a history after a hole. A disk that returns would not be salvaged, because its entries are below the end. |
| Replace it with a final segment | That fences no owner at its next slot, and does not change a lease that is closed already. |
| Salvage the later segments, and lower the lease's end | Chosen. The rules for a declared loss and for late disks then apply unchanged. |

## Consequences

A closure was final, and four places relied on that. The readers of a closed log now take the last known end. A node with a copy salvages
again for a lower end. A drain that loses its CAS to a closed lease starts again; it used to delete the segments. A takeover reads the verdict
after its tail.

A node with a stale COMPLETE lease could get its tail from a peer that had seen the repair, and then wrote no loss entry. Twelve seeds did not
show it, because nodes poll the lease; with that read blocked, eight did. A request for a tail now states the verdict, and a peer that knows
another one makes the node read the lease again. A read before every takeover would have added a request to each failover.

The keys of requests in the damaged segment are lost with their effects. A repeat then applies once, as after any declared loss.

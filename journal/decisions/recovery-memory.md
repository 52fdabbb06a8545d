# The memory of recoveries

**Problem.** [One crash after an outage ended every node](../bugs/recovering-a-backlog-ended-the-survivors.md) of a cluster with small heaps.
The buffers grew with the number of logs, so a restart of many nodes could do the same on a large heap.

## What was tried

Each step ran on three real nodes with heaps of 256 MiB and a budget of 164 MiB, on three busy CPUs.

| Step | Result |
|---|---|
| Before | Four exits in one run |
| Buffers sized by the budget, reserved, and behind one permit | Exits in 2 of 3 runs. The recovery now held 4 to 16 MiB, but the reservations still reached 155 MiB. |
| Also a limit on inline records, and a quota for waiting heads | No exit, and at most about 120 MiB reserved |

The wrong guess was that the recovery's buffers were the whole cause. A heap dump at the failure had 225 MiB live, of which they were 10:
59 MiB were inline records of heads, and 43 MiB copies of logs. A dump after a restart had 39 MiB in the heads of 2,000 waiting activations.

## Decisions

- **One segment size.** `ClusterContext.getSegmentLimitBytes` serves the owner, the recoverer, the probe and the salvage. Pages are a quarter of it.
- **A permit for each step, not for each log.** A recovery asks each disk for a first page of a 16th of a segment, which is all that most failovers need.
  For more it takes the `TransferPermit`, fetches a segment's worth, uploads all of it, and queues again. Keeping the permit for a whole log would let
  one long backlog, or one recovery that waits for a disk, delay every other. Dropping the entries while it waits would void the votes that depend on them,
  so it uploads them. `parts.pml` already allows a part at any time before the quorum.
- **Scans read ahead by bytes.** A fixed window that assumes full segments would be one segment on a heap of 1 GiB, and most segments are small.
  Each slot is therefore requested with a size limit, and again if it is larger.
- **Inline records are a cache.** They save one PUT, and cost memory for as long as the claim lasts. The limit falls with the unused memory once half of the budget is used.
  Dividing a fixed share by the number of objects was rejected, because it would add a sequential PUT to failovers on nodes with room.
- **Waiting heads have a quota,** and an activation beyond it reads its head again in turn. Refusing it instead would make clients retry, which is more work.
  Pausing all head reads would let one log that waits for disks block the others.

Reads from the journal are now reserved as `segment` instead of `log`. `BacklogScenarioTest` bounds the sum of both by its earlier limit.

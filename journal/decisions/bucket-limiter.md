# One limiter for a node's bucket requests

## Problem

A node had eight kinds of client with fixed bounds, 401 requests in all, whatever their size or latency. 60 nodes thus queued seconds of work in a
store whose timeout is 1.5 s. At full size an outage drew 5.6 times the requests and 8 times the bytes of steady state, and its backlog took 34 s to ship.

## Design

`RequestLimiter` starts every attempt. A request costs 1, a write 3, and each 32 KiB adds 1. Two windows, for foreground and background, follow the
queueing delay with different targets. That orders work across nodes without a message: background (40 ms) yields to a backlog's segments (100 ms), and
those to clients (150 ms). A round's delay is its minimum, since S3's tail latency is no queue. `BucketProgress` declares an outage from failures
without a success, and requests then wait in the node. `HedgeCredit` and the clients' own windows are gone.

Netflix's concurrency-limits has similar rules, but counts only requests, and reads the system's clock, which the simulation cannot run.

## What each part gains

`bin/simulate overload`, 6 nodes, seeds 1 to 3, at 872dea0a with one part disabled. Times are the slowest write.

| Scenario | With everything | Without the part |
|---|---|---|
| Zone; windows | 6.5, 6.8, 6.9 s; no timeouts | 7.4, 11.4, 13.6 s; 129 to 1,018 timeouts |
| The same, p90 of the first writes | 3.4, 3.6, 3.7 s | **1.8, 3.2,** 4.2 s |
| Restart; windows | 12.8, 10.8, 9.1 s | **10.8, 9.6,** 11.1 s |
| End of an outage; windows | 10.3, 13.0, 12.7 s; no timeouts | **8.2,** 16.8, **11.9** s; 534 to 2,569 timeouts |
| One node, tenfold capacity; windows | 1.2, 1.2, 1.5 s | 1.1, 1.5, 1.4 s |
| End of an outage; small segments, then checkpoints | 10.3, 13.0, 12.7 s | 14.1, 15.6, 16.3 s; 229 to 301 timeouts |
| The same, time to ship the backlog | 20, 20, 25 s | **15, 10, 10** s |
| Zone; a claim's tail as a chunk | 18 to 27 MB of heads; 1,255 to 1,397 MB in all | 440 to 573 MB; 1,602 to 1,836 MB |

The windows remove timeouts and shorten a zone's tail. They gain nothing in a restart that reads local images. The backlog ships later here, because the lost node's boards go first,
and they are a sixth of this fleet. On 60 real nodes it shipped in 4.9 s on half of them, 6.9 s on 90% and 16.9 s on the last (one run, with other changes).
An outage of 60 s drew 85 to 133 MB, against 7,600 to 10,000 MB before and about 500 MB in steady state; smaller probes are part of that.

## What went wrong

- **A lasting delay is not the store's latency.** The first version (7e6e35f7) reset the base latency after three slow rounds at the minimal window.
  In a restart the base rose from 27 to 573 ms, windows reached 1,794, and 7,169 requests timed out. Without any reset (57e47539) none timed out, but a store that
  became 400 ms slower completed 316 activations instead of over 3,000. It now takes 8 rounds, and 2 s at twice the target or [6 s above it](../bugs/limiter-yielded-to-constant-delay-and-throttling.md).
- **One background request at a time is not little.** With chunks it took about a third of a node's bytes in a recovery. Pacing it by cost changed a zone's median from 1.4 and 1.6 s
  to 0.9 and 1.3 s, and its slowest write from 5.1 and 6.6 s to 5.8 and 6.0 s (two seeds).
- **Trailing claims must not yield for long.** On 60 nodes with a slow store they ran at 5 a second for each node, and the next fault found the heirs unfinished. They now have the foreground's target.
  In the simulation that changed no latency.
- **A window in bytes slows one large load.** While the store has been idle for 10 s, 32 requests of any size may run.
- **Commands cannot use latency.** A backup's bucket answers some reads from its catalog, so a distant store would look congested.
- **Growth by a factor of four after an outage** sent 5,470 requests in 200 ms from three nodes. The windows now restart small.

## Not solved

Delay on the node's own network counts as the store's. [A burst of large loads](../bugs/small-loads-wait-behind-a-burst.md) delays the first small ones.

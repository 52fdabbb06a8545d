# Judging the bucket by progress

## Problem

At full size, 11 healthy nodes withdrew, and probes moved 20.5 GB against 13.9 GB of logs. A node withdrew if one probe was slow while its peers' were not,
whatever its real requests did. Any failed upload made all peers write and read a body of that size without a pause, which failed further uploads.

## Options

| Option | Result |
|---|---|
| Cap the probe at 16 KiB | Not built: it misses a proxy that refuses large bodies. |
| Peers count their real requests as passes | Not built. Under shared random failures a busy peer always has a success, so an idle node would lose by chance. |
| A stall ends only after two successes in a row | Not built: one key that keeps failing would withdraw a node. |
| Any answer of the stalled method and size ends a stall; probes fill in where there is none | Chosen. |

Peers probe once a second, so two passes replace four. The lead of 1.5 s stays. A node of the previous release still expects four, and so needs about 1.5 s longer in a mixed fleet.

## Measurements

Simulated. The time from a fault of one node to its withdrawal, as the median and the maximum of 21 seeds, in ms:

| Fault | Before | After |
|---|---|---|
| Every request hangs | 2,781; 3,112 | 2,842; 3,025 |
| GETs fail | 2,337; 2,612 | 2,416; 2,562 |
| PUTs fail | 2,435; 2,797 | 2,416; 2,612 |
| LISTs fail | 2,435; 2,781 | 2,416; 2,645 |
| Bodies over 100 kB hang | 4,029; 4,298 | 3,401; 3,678 |

With 35% of all nodes' writes timing out, six runs of 5 minutes had 27 withdrawals before and none after.
Probes were 31% of the bytes after a simulated outage, in one run with larger writes; they are now about 0.2%, beside the other changes of the same release.
A run of 60 real nodes with the first version had no withdrawal.

## Wrong guesses

- The first version asked the peers about a large body only after the usual waits, and was 0.9 s slower than before. Its second failure is wait enough.
- It probed each stalled method once a second throughout an outage: half of all requests. The interval now grows to 5 s, and one stall's end probes the others.
- A fixed 0.5 s made every request in a queue overdue, and the probe's own deletion started the next stall. In a creation on a small bucket, 423 probes were written; with an adaptive
  threshold and a wait of 0.2 s for a real answer, 129.

## Leases

A lease has its own client and shares a pool of 88 calls with at most about 45 others, so its write queues behind nothing in the node. By reading, nodes that start together list
the members at most four times a second each: 1.5% of the requests at 60 nodes. Neither was changed.

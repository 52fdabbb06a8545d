# How many expired idempotency keys an object remembers

## Deferred requests

A request that writes before it answers has three entries, and [each took a fingerprint](../bugs/deferred-keys-expired-early.md).

| Option | Result, by reading |
|---|---|
| Skip the extra entries when they expire | Expiry is part of the replay. `verify` would find every snapshot of another release different. |
| One entry, which the answer replaces | The best layout, but it needs a new stored format, which ends the rollback to the last release. |
| Keep the marker or the answer in another table | An owner of the last release would apply a repeat again, or lack its answer. |
| The owner logs longer copies of the partitions | Chosen. Earlier releases carry them as system entries, and ignore them. |

40,000 deferred requests put 469 fingerprints into a partition on average, with a deviation of 22. A copy holds 640.

## Why no number suffices

Three things are asked of a key without `Idempotency-Time`:

1. A used key never runs again.
2. A new key runs, because the interface allows a program to send only `Idempotency-Key`, without a limit on their number.
3. Both hold while the bucket is down, because a resident object is promised to be unaffected by that.

**No design has all three.** In an outage the answer depends only on the request and on the nodes' memory and disks, which have some m bits. A key is opaque, so it has no age.
Take any m + 1 keys. They have 2^(m+1) subsets, so the runs that use two different subsets leave the same bits. Some key is in one subset only. Sent next, it gets the same answer in both runs,
and must be refused in one and run in the other.

A review proposed fingerprints in the bucket behind a filter, so that only false positives would need the bucket. That gives up 3, and not just for a few keys. A filter without false negatives
that has m bits for n keys has a rate of false positives of at least 2^(-m/n). With today's 512 KiB, that is 5% at a million keys and 75% at ten million, which one write a second reaches in four months.
Each of those needs a GET, and is refused in an outage. A filter that grows with the keys only reaches the limit of the state later, and then gives up 2 for good, at the will of any client that sends keys.
These figures are computed; nothing was built.

So one of the three must have a bound, and the manual puts it on 1: the latest 40,000 expired keys are recognized, besides those of the last 24 hours. No documented promise goes further.
`Idempotency-Time` supplies the missing age, and has no such bound.

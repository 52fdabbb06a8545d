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

A key without `Idempotency-Time` carries no age. To run every new key and refuse every used one, an object must tell any set of n used keys
from all others, which takes at least n bits. A resident object has to do that in a bucket outage, so the bits must be on its node, whose
memory and disk are finite. Beyond some n, every design either runs a used key again or refuses new ones.

Refusing was rejected. Any client, even one whose requests are all refused, could then fill the table for good, and every program that sends
only `Idempotency-Key`, as the interface allows, would one day stop writing. A filter with false positives does the same gradually.
`Idempotency-Time` supplies the missing age, and has no such limit.

# Lookups in a bucket outage

## Problem

A request for an object that was not running waited 30 s for `unavailable`. Its lookup stayed, retrying its read of the head. By reading, 40,000 of them
made a node refuse every new lookup, so a long outage would also have ended joins of running objects.

## Decision

An outage needs two signs: the node's lease writes or uploads fail, and its oldest lookup has waited for a second. New lookups then ask only the peers, and end
with the answer. The oldest keeps trying the bucket. The refusal states a delay of 2 s, by which gateways know to pass it on; a socket that has been attached waits instead.

| Other sign | Why not |
|---|---|
| The lease alone | Conflicts on that one key would refuse objects whose heads are readable. |
| The failure count of the object requests | Reads succeed in an outage of writes, and a hanging bucket fails only after its timeouts. |

## A move that meets the outage's start

This is still open. After the stop, the head's write may or may not land, and no error settles that (R4).

| Option | Why it loses writes |
|---|---|
| The owner resumes | If the write has landed, the head names the target. A takeover from the target reads only the target's log. |
| The target starts | If it has not, the head names the owner. A takeover reads only the owner's log. |

A safe move needs a head that names both logs before the stop, and every reader of tails to read both: activation, drain, backup, export, `verify` and repair. That
is a change of format. The window stays at the duration of one head write, after an answer of the bucket that is at most 20 ms old.

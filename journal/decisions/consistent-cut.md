# A consistent cut from the bucket alone

## Problem

`export` read each object at a different moment. With one node's uploads failing, a sender was exported after it had
removed a message from its outbox, and the receiver before it had applied it: 5 coins were missing from the total.

## Options

Only the last was built.

| Option | What goes wrong |
|---|---|
| One time, some seconds in the past | It drops confirmed writes, and a stalled log is still behind it. |
| The time that the slowest log has reached | After `kill -9` of all nodes an idle log's lease is up to 3 s old, so the export would drop writes that are in the bucket, just when they matter most. |
| A vector of log offsets | A head does not say at which offset its records were, and heads are read minutes after the logs. |
| Hybrid logical clocks on calls | Exact for calls too, but one clock that is ahead spreads to record times and alarms, and it costs the write path. |
| The last removed order for each target in the sender's state | Exact without a time window, but an object that sends to a million others would keep a million keys. |
| The start time, a wait for each log, and then a check of messages | Chosen. |

An idle log looks like one whose uploads are stalled, so the lease now states through which time its log is uploaded. The
lease's `Last-Modified` was considered instead. It is wrong after an outage, when a body that was composed 20 s ago lands.

A record that applies a message needs its sender to have sent it, and one that removes it needs its receiver to have
applied it. An object whose record lacks its cause is cut before that record, until nothing changes. Any record can be a
cut point, so this ends no earlier than the true cut at one instant: the clock skew or the stall bounds it.
`ConsistentCutTest` checks that bound.

## Time

A first guess was that the replay is slow. On a shared machine, `losses`, which reads two keys, took 2.7 s of an export's
5.6 s (455 boards, 35 MB): class loading. The rest was cold code, and encoding under one lock. Objects are now encoded in
parallel, and all logs are fetched from the start instead of at the first head that names them.

That alone gained nothing: with the cut's own reads, an export took 11.1 to 12.3 s against 8.3 to 11.3 s for 0.1.0. The
class loading log showed picocli, the S3 client, Jackson and zstd loading one after the other. The last two now load beside
the client, and the build writes a class archive. With all of it, 1,000 boards (21 MB) took 6.0 to 7.4 s against 9.6 to
11.3 s, in four alternating runs. Both comparisons ran on a machine with three times more runnable threads than cores, so they
show a direction only, and the share of each change was not separated.

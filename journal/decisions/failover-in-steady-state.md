# Failover with a full log and idle boards

## Problem

The first release's 0.7 s was measured with a log of 4 s and one socket for each board. Under `whiteboard` at 15,000
writes/s, a kill took 1.1 to 1.4 s after 30 s of load, and 2.0 to 2.4 s after 150 s.

## The floor

Three PUTs are sequential: revoke, final segment, close. With a median of 40 ms, a p99 of 250 ms and a hedge at 120 ms,
each takes about 50 ms on average. The slowest of some 150 parallel claims takes about 200 ms, and 270 ms in one trial of
twenty. The computed floor of the slowest write is thus about 0.37 s, with the final segment's transfer.

## The trace

One kill after 150 s, with temporary timestamps, on a busy machine and with a single loop for each node:

| Step ends | ms after the revocation began |
|---|---|
| Revoked, sealed, fenced, closed | 117, 418, 577, 674 |
| First tail; median tail | 797; 992 |
| Median claim | 1,210 |
| Slowest write | 1,612 |

**Wrong guess.** I expected large tails to be the cause. The largest was 1.1 MB, and the median 13 KB. The cause was
their number: 1,336 takeovers, of which about 160 have a waiting write. Idle sessions at surviving gateways were already
delayed, but every socket of the dead node came back as a new session.

## Changes

**A queue for activations that only idle sockets wait for.** A node runs at most 32 head reads and 32 takeovers unless
they are urgent, and a write makes its object's activation urgent at any step. Three alternating runs on 32 idle cores,
killed after 30 s, with only the queue's bound changed:

| | Slowest write | Other owners' p99 | Last idle board |
|---|---|---|---|
| No bound | 1,053, 1,173, 1,223 ms | 187, 197, 228 ms | 1.1 to 1.2 s |
| 32 | 704, 889, 924 ms | 61, 108, 168 ms | 1.9 to 2.1 s |

A queue at the gateway would have needed no new message, but a gateway cannot tell a takeover from a healthy board's
reconnect. Letting idle takeovers wait until no urgent one runs would starve them, since new strokes never stop.

These were not timed by themselves:

- Followers index their copies in blocks as they grow. The 120 ms from the close to the first tail included a copy of
  the whole index; that step now takes 45 to 60 ms, with a shorter log and on an idle machine.
- An owner checkpoints at once when no follower's copy reaches down to the floor. After a rolling restart that was every
  log's state for minutes, and a failover then read all its segments.
- A recovery reads two slots before it reads 24. The 24 reads started 21 threads and cost 160 ms of CPU.
- A node that was revoked and has rejoined gets no object until it reports. All of its former boards prefer it, and
  while it was cut off each waited 2 s.

The client libraries then delayed the reconnect of idle clients, as 2,700 sockets had come back within 25 ms. With that and
other unrelated changes, two kills took 602 ms after 30 s of load and 644 ms after 150 s.

## What is left

In the runs with the queue, the log was closed after 189 to 435 ms, of which the final segment took 114 to 287. All 32
cores were busy in that second: each survivor spent 2.8 to 5.4 core-seconds in the JIT compiler, and about 1.5 in the S3 client.

Not built:

- **Claims that refer to the closed log.** They save bytes, which the trace showed to be few, and would keep a log from
  ever being drained independently of its objects.
- **Standby states.** The median state was loaded 50 to 60 ms before its claim ended, so they would gain nothing for
  these boards. They would for a busy board of tens of MB.
- **Claiming after the final segment, beside the close.** It would save 30 to 90 ms. But a late recoverer can create a
  final segment in a slot that a drain has deleted, and only the close tells it so. It needs a new rule and its model.
- **Sending each claim twice at once.** It would save a computed 65 ms, but S3 answers concurrent conditional writes of one key with 409.

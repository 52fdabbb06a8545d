# The Java code around a send

## Problem

Half of a write's CPU is outside the kernel, and I expected Netty's pipeline and the ten copies of a stroke to be much of it. async-profiler sampled three nodes of one shard each,
at 6,000 whiteboard writes/s without TLS. The machine was saturated by other work, so only shares count.

| Part of the shards' samples | % |
|---|---|
| The send call | 38 |
| The output stage around it | 12 |
| Turns, with the handler and the state | 9 |
| Receive, `epoll_wait` and `ppoll` | 9 |
| Releasing committed output | 5 |
| Cursors, from the session to the feed | 4 |
| Netty's read path | 4 |
| Decoding WebSocket and `tenure.v1` frames | 2 |
| `arraycopy`, for all copies | 1 |

The samples of the Java code lie in trivial methods that first touch an object of one socket, such as `Handle.requestRun` and `ArrayDeque.addLast`. I read that as cache misses; there were no hardware counters.

## Changes

- **A socket borrows its shard's `MessageQueue`**, and keeps it only while output is left. The output stage gets the writer without the bridge, and an object has a queue there only while it has output.
  A send touches about nine objects fewer.
- **A chunk of up to 16 KiB is encrypted into the shard's buffer and sent on the descriptor**, as a chunk without TLS already was.

With client TLS at 3,000 writes/s, one run each, the output stage's samples outside the send call and the cipher fell from 0.66 of the send call's to 0.25. That was not timed.

## Options not taken at first

- *Reading without Netty.* It can save at most 4% of a shard, and would repeat TLS, half-closure and backpressure.
- *Fewer copies.* They are 1% of a shard, and several of them isolate the application's arrays from the host's.
- *Cursors outside the sessions.* At most 4%, part of which is the feed's work that any design has.

## The read path

A second profile, at 15,000 writes/s on two shards a node, gave the same shares: the send call 38%, the output stage 8%, Netty's read path 4%, cursors 4%, turns 10%, releasing output 6%, and the loop's own
sleeps, polls and clocks 10%. With TLS, the cipher and its engine add 12%, and the handler 1%.

I took the first option above after all, because it needs no second transport. `ChunkReceiver` registers in place of the channel, reads up to 2 KiB into the shard's buffer, decrypts it there, and leaves
longer input, the end of input and errors to Netty. A socket that keeps up no longer reports its sends to its connection, and a cursor passes six objects fewer.

- **A failure that was not this change's.** One TLS run of the memory stress test had truncated downloads, at a load average of 100. A third of every crowd that completes a handshake was disconnected, also of those
  that only speak HTTP and so never reach this code, and a control without the change also lost downloads. The same seed passed with both changes, at a load average of 60 to 110.
- **What failed.** After a corrupt record, the engine returned OK and asked for a wrap, and neither a flush nor another unwrap raised its error. The receiver now closes the connection itself.
- **Not built: fewer packets at the same delay.** Two thirds of the Changes go to rooms of 24 to 48, which have one drawer on average. Only a hold of over 33 ms joins two writes of one drawer.

Neither change was timed against its parent, and the one later profile was lost to the machine's load. The evidence is the profiles above, and that a small read and a send no longer pass the pipeline.
Builds that include them took 167 and 174 µs a write at 75,000/s with CPUs of their own, against 150 to 167 before. Both runs had other changes and a disturbed host, so they show neither a gain nor a loss.
At 150,000/s they took 92 to 111 µs, but only with the frames of an overload and a p99 of seconds.

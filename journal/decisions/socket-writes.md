# Writing client sockets

## Problem

Socket writes are the largest part of a shard's time. In one profile they were 37% of the samples, of which the
system call was 28% and Netty's allocator, promise, pipeline and outbound buffer about 9%.

## Changes

- **One buffer and one call.** A chunk is built in the shard's own buffer and sent on the descriptor if the
  connection has no TLS and nothing pending. Only what the kernel does not take goes through the channel.
  Two alternating pairs of `whiteboard` at 7,500 writes/s on 8 cores gave 482 and 520 µs a write, against 524
  and 523 through the pipeline, which is within that machine's noise. In the profile, the time of a write
  outside the system call fell from a quarter to a seventh.
- **Answers before any fan-out.** With a slice for each active object, an iteration grew with the number of busy
  boards, and a confirmation waits for two iterations. Fan-out now has a budget for each iteration. This was not
  timed alone.

## Not done

Netty's frame decoder and three pipeline stages are about 4% of a shard. A decoder of our own would save part of
that, and would have to repeat the library's checks.

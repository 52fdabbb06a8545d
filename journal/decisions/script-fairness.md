# How the objects of a worker share it

## Problem

Each input gate queued up to 256 tasks in one iteration of Node's event loop, and the worker read and wrote nothing meanwhile. One object with 64 concurrent handlers
of 20 ms raised the p99 of its neighbours from 15 ms to over a second. Entries went to a random worker, so a share of all HTTP requests waited too.

## Design

- **One scheduler for the worker.** An object runs for a slice of 2 ms, and a round of slices ends after 2 ms, with a flush and a poll. An object that has used up its slice
  only starts a round, so the output of the others leaves before it. They get up to four times its last slice before its next one.
- **The least busy worker takes an entry.** The load is the unstarted events plus the calls that do not wait for a stub. Counting all unanswered calls would fail:
  the 64 callers of a slow object wait in the *other* workers, and make them look as busy as its own.
- **A spare worker takes an object with long handlers,** because a slice cannot end inside a handler. The worker reports an object whose handlers of 10 ms or more exceed a fifth of the time
  by 1 s, in five handlers or more. It counts CPU time, since any handler is long on a machine without a free CPU, and a move costs the object its fields.
- **A move is the end of an instance,** as in a deploy: events without a commit run again. Unlike a deploy it has no timeout, so it closes no socket and fails no request.
  `WorkerPool` holds the assignment of objects to workers, and `isolateObject` takes any reason.

## Measurements

Three nodes and the bucket emulator ran on five CPUs of a virtual machine with 32 cores, with Node.js 26. The builds alternated, beside other loads on separate CPUs.
The figures are the confirm p99 of 240 other boards, in ms, from 6 to 12 s after the load began, and so after the move.

| Load on one object | `b760fb52` | `d46b89f6` |
|---|---|---|
| 64 concurrent handlers of 20 ms | 1,260, 1,013, 1,260 | 13.6, 10.9, 11.6 |
| 8 concurrent handlers of 200 ms | 1,520, 1,474, 1,342 | 9.0, 9.0, 8.8 |

An earlier prototype with only a slice of 5 ms, on another machine, had 42 and 373 ms. Those are about what neighbours see in the seconds before a move.

**A wrong first version.** The detector used a window of 5 s, and read the CPU time for each task in it. It missed handlers of seconds, and on a loaded machine,
where a preemption opens the window, `cpuUsage` took 7% of a worker's profile.

## Left to do

- An object that always has a timer, an `accept()` socket or an overlapping request never moves. Holding its new events back would cover the last case.
- A state of over a third of a worker's assured memory does not move, because the main worker keeps that memory for a while. Large objects need a worker from their activation on.
- An entry's own code has no time slice.

# Heap sizing

## Problem

Fast nodes needed `-Xms` and `-XX:+AlwaysPreTouch`, which cost up to a minute at the start and all of a
laptop's memory. Without them, ZGC fills about three quarters of its maximum heap before it reuses a page:
80,000 page faults a second on the shards, or nearly two cores in the kernel. On a virtual machine that
returns free pages, a first touch of 1 GiB took 0.5 to 1.1 s with small pages and about 4 s with huge ones.

## Collectors

`simple` at 120,000 writes/s for 24 s, touched heaps of 8 GiB, before shards. One run each; all but ZGC had huge pages.

| Collector | p99, ms | p99.9 | CPU, µs a write |
|---|---|---|---|
| ZGC | 6.1 | 12 | 70 |
| ZGC, soft limit of 3 GiB | 6.2 | 13 | 70 |
| Shenandoah | 5.7 | 13 | 70 |
| Generational Shenandoah | 10.5 | 24 | 75 |
| G1 | 10.0 | 56 | 72 |
| G1, young generation of 256 MiB | 12.9 | 23 | 67 |

The large heap buys nothing, so the node only needs to touch a small one.

## Options for growing it

| Option | Problem |
|---|---|
| A fixed soft limit | It collects without pause once the live data reaches it. |
| Large arrays, allocated in the background and dropped | They take the free pages first, so the write path gets the new ones. Not built. |
| Shenandoah, with `madvise` on its address range | It allocates from both ends, and not every JDK has it. Not built. |
| A soft limit that follows the load, and reading ahead in ZGC's memory file | Chosen. It depends on the file's name, and a test fails if that changes. The write path still takes the cheap fault that maps a page. |

## Result

The same load for 12 s after 10 s of warm-up, alternately. The host was short of CPU in the first pair.

| | p99, ms | CPU, µs a write |
|---|---|---|
| 8 GiB, touched | 20.8, 6.0, 5.2 | 75, 77, 75 |
| Defaults, `-Xmx16g` | 30.9, 5.3, 4.9 | 71, 77, 77 |

That machine keeps its memory. No quiet machine with slow page faults was available, and the two parts of
the change were not timed separately.

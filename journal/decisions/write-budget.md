# The budget of a write, and what did not lower it

## Problem

The whole peak, 150,000 `whiteboard` writes/s on six nodes, leaves no CPU of a 32-core machine idle, and has a p99 of 0.8 s or more. A write cost 123 µs in the nodes,
55 in the generators and 6 in the emulator. The goal for the nodes is 100 µs there, and 130 at 75,000/s, where they took 157 to 161.

## The budget

async-profiler sampled three nodes at 20,000 writes/s, on six CPUs that they saturated together with the generator. A write cost 145 µs and 2.5 packets to clients.
The machine ran other work, there were no hardware counters, and the profiler makes context switches look more expensive than they are.

| Part | % | µs | The C model at 15,000/s, with long frames and rounds |
|---|---|---|---|
| Kernel: client sockets | 19 | 27 | 52 for the first three rows, with 4.3 packets and no framing or state |
| Kernel: the shards' sleeps, polls and clocks | 8 | 11 | |
| Shards' Java code: input 6, turns 6, the loop 6, output 5, releases 3, scans and bucket callbacks 2 | 28 | 41 | |
| Replication: kernel 12, Java and TLS 9 | 21 | 31 | 28 |
| Compiler, in seconds 70 to 90 | 11 | 16 | |
| Segments, checkpoints and uploads | 5 | 7 | |
| Collector and heap pages | 5 | 7 | |
| Watchdog, heartbeats and monitors | 4 | 6 | |

No Java method has over 1.4% by itself. Three fifths of the generator's time are the kernel's.
The roofline for the same load is the bare relay, which neither stores nor replicates, and sends more packets: [140 µs at 75,000/s, and 109 at 150,000/s](cpu-placement.md#the-roofline).
The nodes are within 1.15 times of both. That says little about the latency, in which the relay is far ahead.

## Six nodes had a cost that three lack

All earlier profiles were of three nodes. One of six showed the [slow start](fleet-growth.md), which applies from six nodes on:

- For two minutes it read the cluster's whole status ten times a second, for one number. The status counts the records that are not uploaded, by parsing them. That was 10% of the log's thread.
- The peak had 969 peer bytes a write instead of 690. I infer that the set-up's refused sockets went to other nodes, and stayed there.

| `whiteboard-peak`, 30 s | µs a write | Peer bytes a write | Confirm p99, s | Wait for the host, s |
|---|---|---|---|---|
| Before | 117; 123; 123 | 735; 969; 965 | 13.9; 1.0; 0.8 | 58; 2; 1 |
| A slow start that ends early, and reads only the members | 100 | 649 | 4.5 | 675 |
| The same, with less inlining | 109 | 684 | 5.5 | 108 |

The runs did not alternate, the later build has other changes, and an overloaded node sends fewer packets. So the fall in CPU is not established, and no latency compares.
A status or metrics request still parses those records on the log's thread. `--explain-above` makes one each second, and so adds to the delays that it reports.

## Options that were not taken

Variants ran at the same time in one cluster, each on its own node or generator process. Loads differ between processes, so the measure is a thread's user time divided by its system time.
Semicolons separate runs, and each variant's figure has the default's of the same run in parentheses.

| Nodes | Shards | Log | Compiler's CPU in the first 2 minutes, s |
|---|---|---|---|
| `UseTransparentHugePages`, for the code cache | not comparable | 1.25 (1.26) | 33 (28) |
| Generational Shenandoah, compressed pointers, huge pages | 1.29 (1.38) | 1.28 (1.26) | not comparable |
| `PerMethodTrapLimit=0`: 124 deoptimizations instead of 556 | 1.30 (1.21) | 1.98 (1.73) | 39 (37) |
| `InlineSmallCode=500` | 1.33 (1.20) | 1.92 (1.86) | 27 (33) |
| `FreqInlineSize=100`, `InlineSmallCode=1000` | 1.29 (1.38); 1.03 (0.97) | 1.40 (1.26); 1.39 (1.28) | 19 (28); 29 (33) |
| `FreqInlineSize=80`, `InlineSmallCode=700`, `MaxInlineLevel=8` | 1.28 (1.21) | 1.74 (1.73) | 22 (37) |

Less inlining saves up to 15 s of CPU in a node's first minutes, and costs its loops about 5% of their user time for good. It may suit a node with two cores, or a mass restart; neither was timed.
One run at saturation with it had 856,000 writes/s at 19.6 µs, and no control on an equally quiet host.

| Generator | User / system time |
|---|---|
| Huge pages for its touched heap | 0.62 (0.65), or 2% of its CPU |
| Shenandoah with compressed pointers and huge pages | 0.62 (0.65), and more CPU in the collector |
| A tick of 0.5 or 1 ms instead of 0.25 | No difference in CPU beyond the noise |

Also not built, because the profile bounds each at 0.5 to 2%: rarer maintenance scans, one array instead of two in `Envelope.wrap`, and uploads without `ChunkedStream`'s copy.

## Saturation

`simple` has a flat profile too: shards 39%, the log 21%, compression and uploads 16%, the journal's thread 8%. On 32 cores it reaches 600,000 to 856,000 writes/s, depending on the host,
with 15 to 19 cores in the nodes. [The disk is not the limit](journal-zero-fill.md#no-fill-while-syncs-are-large). I have not found what is; one board has 13% of the writes, so its shard is the next suspect.

## Commands and interfaces

I looked for a worse gap outside the write path, and found none to fix. Seconds, one run each, on six busy CPUs with the `s3` latency profile:

| | 10,000 objects of 2 KB | One of 400,000 entries, 80 MB | 40 of 10 MB |
|---|---|---|---|
| `import` | 20 | 11 | 7.6 |
| `verify` | 7.2 | 2.1 | 3.1 |
| `export` | 9.0 | 2.9 | 4.0 |
| `collect` | 6.2 | 0.9 | 1.3 |
| `backup`; again without a change | 13; 11 | 5.0; 4.0 | 6.0; 4.8 |
| `restore-backup` | 11 | 4.2 | 6.1 |

Nearly half of the CPU in the first column is the compiler's. With the first compiler alone those commands were no faster, and the large import took 18 s.
A write of 1 MB took 21 to 25 ms of CPU on all three interfaces. Apart from the compiler and the growing heap, its profile has no method over 4%.

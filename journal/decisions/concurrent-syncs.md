# One journal sync in flight, or several

## Problem

An entry that arrives during a sync waits for that one and then for its own. With several in flight it
would wait only for its own.

## Options

- **One.** The next write starts when the previous one completes, and repeats its last partial block.
- **Three** (commit 4640e7c, removed in 45092e9), on three disk threads. Each frame has blocks of its own, and completions
  are applied in order. This was for measurement only. Recovery tells corruption from a torn write by
  the rule that a valid frame proves the earlier ones synced (R8), and concurrent writes break it. A
  real version would have to store the synced position in each frame.

The machine and command are those of [the batching entry](batching-delay.md), with `--warm-up 2s` and
before the spin. The runs alternated: three of the default, and only two of the alternative. All three
nodes shared one virtual disk.

| | One | Three |
|---|---|---|
| 2,500/s: p50, p99, ms | 0.95–1.04, 3.1–3.3 | 1.05–1.10, 3.4–4.1 |
| CPU, µs a write | 851–926 | 994–1,059 |
| 150,000/s: p50, p99, ms | 2.3–2.5, 11–17 | 2.1–2.5, 8–12 |
| CPU, µs a write | 58–60 | 60–63 |
| Saturation, 1,000/s | 425–507 | 432–460 |

A second series had three runs of each, with everything on 8 cores of a shared machine and 4 GiB heaps.
Its ranges all overlap.

| | One | Three |
|---|---|---|
| 2,500/s: p50, p99, ms | 0.6–1.9, 2.9–7.6 | 0.6–1.4, 2.2–10 |
| CPU, µs a write | 599–943 | 577–1,030 |
| 50,000/s: CPU, µs a write | 83–84 | 78–90 |
| Saturation, 1,000/s | 148–185 | 145–200 |

## Choice

One. Three were expected to lower p50 by about half a sync, and did not: at a low load they were slower
and took 15% more CPU. A sync takes under 0.2 ms here and [costs 100 µs of CPU](journal-sync-mode.md),
so there is little waiting to save. The lower p99 at 150,000/s overlaps the default's range. A disk
whose syncs take milliseconds could change the answer, and was not measured.

# Batching what has queued, a short delay, or a spin

## Problem

At 2,500 writes/s a write costs about 900 µs of CPU over three nodes, against 24 µs at saturation,
because nearly every write gets its own wake-ups, packets and syncs. A delay might fill the batches.
A spin might save the wake-ups.

## Options

- **Queued only.** The log flushes at the end of each loop iteration, and the journal writes whenever
  no write is in flight.
- **Log delay** and **journal delay** (commit 0bdf380, removed in 45092e9): a timer of 200 µs before either.
- **Spin** (commit 846fe2f): after a socket event or a task from another thread, the loop polls for
  100 µs before it sleeps.

Three nodes, the generator and the emulator shared one otherwise idle 32-core EPYC virtual machine.
Each cell is the range of three alternating runs. CPU is per write, over all nodes. The first load only
warms the JIT compiler. Measurements of 3 s are short, so p99 at 150,000/s is noisy.

```sh
bin/tenure bench-local --skip-read-back --warm-up 1s --duration 3s --rates 150000,150000,2500,max \
  --in-flight 32768 --node-java-options "-Xms12g -Xmx12g -XX:+AlwaysPreTouch -XX:+UseZGC"
```

| | Queued only | Log delay | Journal delay | Spin |
|---|---|---|---|---|
| 2,500/s: p50, ms | 0.99–1.10 | 1.19–1.32 | 1.08–1.19 | **0.74–0.83** |
| p99, ms | 3.8–4.4 | 3.9–4.1 | 3.0–4.0 | **2.1–2.4** |
| CPU, µs | 856–971 | 821–957 | **721–779** | 1,219–1,260 |
| 150,000/s: p50, ms | 2.2–3.7 | 2.5–3.0 | 2.3–2.5 | 2.0–2.3 |
| p99, ms | 11–41 | 12–23 | 7–31 | 8–121 |
| CPU, µs | 58–60 | 58–64 | 60–62 | 59–61 |
| Saturation, 1,000/s | 461–494 | 472–519 | 470–532 | 509–580 |

Nearly idle, with one write a second for 30 s on a busy machine, three nodes together used 219–254 ms
of CPU a second by default, 228–244 ms with a spin of 200 µs, and 228–247 ms with both delays at
100 µs. No option adds to it. These processes were under a minute old. A later build, in its second
minute, used 5% of a core for each node. By thread, one node's largest parts were the loop (1.2%), heartbeats
(1.0%), the JIT compiler (0.7%), bucket requests (0.6%) and ZGC's director (0.4%).

## Choice

No delay, and a spin on machines with at least 8 cores, at first of 100 µs. The spin nearly halves p99 at a low
load. It costs about a quarter of a core for each node at 2,500 writes/s, and nothing measurable at a
high load or when idle. The threshold of 8 cores is a judgement: smaller machines were not measured,
nor were other lengths of the spin under load.

The journal delay saves 17% of the CPU at a low load, where CPU is plentiful, and adds 0.1 ms.

## A longer spin, only when busy

A write spends about 250 µs in a sync, so a spin of 100 µs ends before the answer comes. Switched every 2 s
in one cluster at 2,500/s, the p99 of single seconds was 1.6 to 2.2 ms with 100 µs (apart from two outliers) and
1.2 to 1.5 ms with 1 ms; p50 was 0.86 and 0.65 ms, and CPU 1,500 and 1,570 µs a write.

An unconditional 1 ms after each keep-alive would cost an idle node several percent of a core. `SpinStrategy`
therefore polls only while the mean gap between inputs is below the spin time of 1 ms. This replaces the
fixed 100 µs.

## A spin in the gateway's threads: built and removed

1d2cb4f gave them the same strategy with 200 µs. Three alternating runs of 12 s at 150,000/s, on an idle machine:

| | p50, ms | p99, ms | CPU a write, µs |
|---|---|---|---|
| Sleeping | 1.89, 1.63, 1.69 | 7.3, 5.1, 5.3 | 62, 62, 63 |
| Polling | 1.47, 1.45, 1.43 | 6.0, 6.3, 4.7 | 107, 106, 106 |

It takes 0.2 ms off p50 and nothing measurable off p99, for 70% more CPU.

## Wrong guesses

The delays were expected to save CPU at 150,000 writes/s, and saved none. The spin's 5 to 15% at
saturation was not expected either, and may be noise: the default reached 507,000/s in another series.

## Pacing replaces the spin

With [shards](shards.md), the spin would take a core for each of them: at 75,000 `whiteboard` writes/s it cost 2.8
cores more than blocking, and the log's loop alone was 29% of a node's CPU at 5,000 writes/s.

8f0a019 made every loop sleep until 250 µs after its last start. That gave the lowest p99 under load, and I expected
it to save CPU at a low load too. It did the opposite: a loop with rare input slept, found nothing and then
blocked, so it woke twice. `simple` at 2,500/s with four shards on one 8-core machine, one run each:

| | p50, p99, ms | Cores |
|---|---|---|
| No pacing | 0.70, 1.6 | 2.1 |
| The log paced | 1.06, 2.0 | 1.7 |
| All loops paced | 1.43, 3.6 | 2.3 |
| 0.1.0, with the spin | 0.58, 2.2 | 3.9 |

A loop is now paced only while its mean wait for input is under an eighth of the interval. An interval of 750 µs for
the log took that load to 1.4 cores and p50 to 2.3 ms, which is the wrong trade for the main job.

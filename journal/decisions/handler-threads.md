# Handlers on the loop, or mailboxes on a pool

## Problem

[An empty turn](core-loop.md) costs 36 ns inline and about 50 µs through a pool. That overstates the
difference under load, where one wake-up serves many turns and the loop thread is the bottleneck.

## Options

- **Inline**, with the watchdog.
- **Pool** (commit 4a21022, removed in 45092e9): the loop puts each iteration's turns on one shared queue and wakes a worker
  for every 16, up to four. Completions return through the loop's task queue. A timer replaces a worker
  whose turn blocks. It passes the loop's test that a blocked turn delays no other and can be interrupted.

The machine and command are those of [the batching entry](batching-delay.md), with `--warm-up 2s` and
before the spin. Each cell is the range of three alternating runs.

| | Inline | Pool |
|---|---|---|
| 2,500/s: p50, p99, ms | 0.95–1.04, 3.1–3.3 | 0.93–1.05, 3.0–3.3 |
| CPU, µs a write | 851–926 | 843–944 |
| 150,000/s: p50, p99, ms | 2.3–2.5, 11–17 | 2.2–3.2, 7–22 |
| CPU, µs a write | **58–60** | 61–67 |
| Saturation, 1,000/s | 425–507 | **518–610** |
| p99 at saturation, ms | 434–464 | **165–255** |
| CPU, µs a write | 25–30 | 23–28 |

## Wrong guess

The pool was expected to lose everywhere, from the figure for one turn. Its two thread changes do not
show in the latency at a low load, and it raises the ceiling by about 20%.

## Choice

Inline stays, narrowly. It takes about 10% less CPU at 150,000 writes/s, and the pool's gain starts at
three times that load. The fault tests have also run only against inline turns. Heavier handlers than
the whiteboard's should favor the pool sooner. The next thing to try is a hybrid, which uses the pool
only while the loop is saturated.

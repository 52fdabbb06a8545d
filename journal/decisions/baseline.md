# The baseline

The tag `baseline` is commit cd13bdc2f1d9907d791b88a1e03c551cca92af00: the first that passed the end-to-end
story and ran both benchmark profiles without a violation. It was timed alternately with 5dff1a4, three runs
each, on an idle 32-core machine, with the command in `docs/reference/performance.md`.

| Measure | `baseline` | 5dff1a4 |
|---|---|---|
| S1, p99 at 2,500/s, ms | 4.12, 4.57, 4.74 | 3.05, 2.08, 2.48 |
| p99 at 150,000/s, ms | 26.1, 10.2, 7.0 | 10.4, 7.8, 6.4 |
| S2, writes/s | 342,000, 383,000, 379,000 | 449,000, 514,000, 485,000 |
| S3, µs a write | 32.1, 30.4, 30.0 | 31.6, 27.7, 28.9 |
| F1, slowest write at 150,000/s, ms (three kills; the second column is b7eab91) | 1,728, 2,137, 1,737 | 1,238, 1,281, 1,448 |

S1, S2 and F1 improved beyond the spread. The ranges of S3 and of p99 at 150,000/s overlap.

## After the work on the tail

Timed alternately with 8e5fea6, three runs each, with the current command in `docs/reference/performance.md`. It has
a warm-up load and longer measurements than the series above.

| Measure | `baseline` | 8e5fea6 |
|---|---|---|
| p99 at 2,500/s, ms | 4.60, 3.72, 16.5 | 1.38, 1.23, 1.05 |
| p99 at 50,000/s, ms | 6.9, 8.9, 5.2 | 2.6, 2.9, 3.5 |
| p99 at 150,000/s, ms | 150, 37, 13 | 6.0, 4.6, 5.9 |
| p99 at 300,000/s, ms | 136, 156, 391 | 1,027, 303, 650 |
| Saturation, writes/s | 498,000, 494,000, 460,000 | 456,000, 500,000, 472,000 |
| CPU a write at saturation, µs | 25.8, 24.5, 25.3 | 29.2, 26.9, 27.0 |

The tail improved up to 150,000/s. The gain in saturation of the first series does not appear here, so it
should not be counted. CPU at saturation is about 7% worse, and p99 at 300,000/s is probably worse too.
Neither was traced. Sector checksums, flow control and heap checks were added in between, and at that load a
throttled socket's writes wait in the client, which counts as latency. One separate run at 300,000/s had p99
173 ms, with no board moved.

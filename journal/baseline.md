# The baseline

The tag `baseline` is commit cd13bdc2f1d9907d791b88a1e03c551cca92af00: the first that passed the end-to-end
story and ran both benchmark profiles without a violation. It was timed alternately with 5dff1a4, three runs
each, on an idle 32-core machine, with the command in `docs/performance.md`.

| Measure | `baseline` | 5dff1a4 |
|---|---|---|
| S1, p99 at 2,500/s, ms | 4.12, 4.57, 4.74 | 3.05, 2.08, 2.48 |
| p99 at 150,000/s, ms | 26.1, 10.2, 7.0 | 10.4, 7.8, 6.4 |
| S2, writes/s | 342,000, 383,000, 379,000 | 449,000, 514,000, 485,000 |
| S3, µs a write | 32.1, 30.4, 30.0 | 31.6, 27.7, 28.9 |
| F1, slowest write at 150,000/s, ms (three kills; the second column is b7eab91) | 1,728, 2,137, 1,737 | 1,238, 1,281, 1,448 |

S1, S2 and F1 improved beyond the spread. The ranges of S3 and of p99 at 150,000/s overlap.

# Continuous integration

## Problem

CI must finish in 20 minutes on 32 cores, and `bin/test` must pass on two. All steps ran in sequence,
and the `e2e` classes alone had not finished after six minutes on eight busy cores. CI gets one run,
so a test that depends on its random seed blocks a change.

## Concurrency

All figures come from single runs on a 32-core machine with a load average of 45 to 170.

| Steps | In sequence | Concurrently |
|---|---|---|
| Linters and model check | 178 s | 115 s |
| Fault runs on the emulator, MinIO and SeaweedFS | about 280 s | 103 s |
| `e2e` classes | not run to the end | 122 s in six JVMs |
| Whole run | not run to the end | 606 s |

The fault runs do not overlap with `bin/test`, and Maven's modules stay in sequence, because the
simulation's 2,000 seeds take every core. Overlap was not measured: the run is within its limit.

## Random seeds

The retention property of `HistoryPropertiesTest` failed for one generated history. The cut was the
latest snapshot *not later* than the limit, so it could remove writes stamped exactly at the limit,
and several of them after a backward clock step. The cut is now strictly earlier than the limit. The
property is unchanged, and the history that failed is a test of its own.

To find other properties that pass by chance, all ran once with 50 times their tries. None failed.

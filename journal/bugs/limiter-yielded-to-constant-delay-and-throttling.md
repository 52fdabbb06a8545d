# The limiter yielded to a delay and to throttling that its load did not cause

- **Found by** an independent test on real processes; the delay was a known issue.
- **Symptom.** With `SlowDown` for a fifth of the requests, the shutdown of a node with 3,000 objects exited with 1 after 120 s; 0.3.0 took 18 s. With 200 ms more latency it took 103 s, against 44 s.
- **Cause.** Each throttled round shrank the window, down to its minimum. A delay of 150 to 300 ms did the same, and was never adopted as the store's latency. A move also waits for a witness, which is background work.
- **Fix.** Throttling leaves a window of 0.6 minimal windows divided by the throttled share. A delay above 150 ms is adopted after 6 s at the minimal window. A node that is leaving expedites its background work.

| Simulated | Before | After |
|---|---|---|
| Writes in 20 s, a fifth throttled | 2,170 | 7,301 |
| Shutdown with 1,000 objects, a fifth throttled | 38 s | 8.5 s; 24 s without the expediting |
| The same with 200 ms more latency | 70 s | 21 s; 63 s without the adoption |

- **Failed attempt.** Adopting 150 ms after 2 s, like 300 ms, failed two tests in which nodes share a full store, whose queue stays a little above the target for that long.
- **Cost.** At a real limit more requests are throttled: 9,999 instead of 7,896 in `bin/simulate overload creation` with 12 nodes of 300 boards, which took 28 s either way. The outage, the restart and the zone's loss had the same latencies and requests.
- **Tests.** `RequestLimiterTest.keepsItsWindowIfAFixedShareIsThrottled` and `regainsItsConcurrencyAfterTheStoreHasBecomeSlower`, and `LookupCostTest.shutsDownQuicklyWhileAFifthOfTheRequestsIsThrottled`.

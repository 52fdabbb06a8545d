# A simulated bucket with a capacity

## Problem

The collapse after a restart needed 60 machines to show. The simulation's bucket had no limit, and a limit on requests alone does not show it.

## Options

| Option | Result |
|---|---|
| A fixed weight for each read of a state | A prototype. It cannot show what an image, a smaller head or a smaller segment saves. |
| Real sizes | Not built: about 4 GB for 1,200 boards, by calculation. |
| Data at a 32nd of its size, with scaled thresholds, and a bucket that charges the full size | Chosen. Constants in the code see small bodies, which is its main distortion. |

## Baseline

Six nodes with 4,002 boards, seeds 1 to 3, before any change to the recovery:

| Scenario | Slowest write, s | Median of the first writes, s |
|---|---|---|
| Restart | unanswered at 120 | 62; 52; 63 |
| Zone | 11.6; 11.2; 13.2 | 2.1; 2.0; 2.8 |
| End of an outage | 58; 56; 46 | 32; 38; 30 |
| Creation | 27; 28; 27 | 14 |

It has no CPU time, and its clients choose nodes at random. It therefore missed what limited the next real restart: reconnects, cold code and forwarded sockets.

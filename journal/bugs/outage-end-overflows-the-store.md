# The simulated end of an outage overflowed the store's queue

- **Found by** CI. `OutageEndScenarioTest` allows under 50 dropped requests, and had 58 after a change to the creation of objects, which only reshuffles its run.
- **How often.** It reached the bound for a third of the seeds of the last build, and for 1 of 20 before. These are the dropped requests of seeds from 1 on:

| Build | Dropped requests | At 50 or more |
|---|---|---|
| 625a0451, before the limiter tolerated constant throttling | 4, 0, 0, 0, 0, 65, 9, 0 | 1 of 8 |
| 6bb96c53 | 10, 5, 12, 0, 45, 0, 36, 0, 0, 0, 3, 0 | 0 of 12 |
| bdbeedcb, and again ea657ae4 | 58, 0, 82, 44, 0, 201, 0, 0, 0, 78, 9, 15 | 4 of 12 |
| With the fix | 0 for each of 20 seeds | 0 of 20 |

- **Cause.** The model scales bodies and size thresholds by 32, but not the 2 MiB above which a write gets no hedge. So the recoverer sent each segment of 11 MB twice, which a real node never does.
  One takes 0.4 s of that store, whose queue holds 1 s. The delay also started a second recoverer in two of the four failing seeds.
- **A wrong guess.** The limiter's tolerance of throttling (4a380a39) was the suspect. In the four traces no latency was adopted, and all drops came within 4 s of the outage's end. The two that were read in full show them behind reserved uploads, which no window limits.
  Why the last build met the race more often was not traced.
- **Fix.** The threshold is in the bucket's unit of cost, which the model scales. It is still 2 MiB on a real node, so only the simulation changes. None of the 20 seeds has a second recoverer.
- **Test.** `recoversWithoutOverflowingTheQueueOfTheStore`, with its original bound and seed.

# The end of an outage overflowed the store's queue

- **Found by** CI. `OutageEndScenarioTest` allows under 50 dropped requests, and had 58 after a change to the creation of objects, which only reshuffles its run.
- **How often.** It reached the bound for a third of the seeds of the last build, and for 1 of 20 before. These are the dropped requests of seeds from 1 on:

| Build | Dropped requests | At 50 or more |
|---|---|---|
| 625a0451, before the limiter tolerated constant throttling | 4, 0, 0, 0, 0, 65, 9, 0 | 1 of 8 |
| 6bb96c53 | 10, 5, 12, 0, 45, 0, 36, 0, 0, 0, 3, 0 | 0 of 12 |
| bdbeedcb, and again ea657ae4 | 58, 0, 82, 44, 0, 201, 0, 0, 0, 78, 9, 15 | 4 of 12 |
| With the first fix | 79 for seed 28, 63 for seed 35, else 0 | 2 of 40 |
| With both | 0 for each seed | 0 of 40 |

- **First cause.** The model scales bodies and size thresholds by 32, but not the 2 MiB above which a write gets no hedge. So the recoverer sent each segment of 11 MB twice, which a real node never does.
  One takes 0.4 s of that store, whose queue holds 1 s. The delay also started a second recoverer in two of the four failing seeds.
- **A wrong guess.** The limiter's tolerance of throttling (4a380a39) was the suspect. In the four traces no latency was adopted, and all drops came within 4 s of the outage's end. The two that were read in full show them behind reserved uploads, which no window limits.
  Why the last build met the race more often was not traced.
- **First fix.** The threshold is in the bucket's unit of cost, which the model scales. It is still 2 MiB on a real node, so only the simulation changes.
- **Second cause,** which the first 20 seeds did not show. An outage paces reads, so a node's writes can succeed while its reads still count as failing. Such a recoverer reported no progress, and after 0.5 s a standby repeated its uploads.
- **Second fix.** In the first 2 s of a backlog's recovery, an outage of reads alone does not stop the reports. The cost: if that node's reads do keep failing, its standby starts 2 s later.
- **Tests.** `recoversWithoutOverflowingTheQueueOfTheStore`, with its original bound and seed, and `oneNodeRecoversTheBacklogIfWritesReturnBeforeReads`, which needs its seed to meet the race. A scenario in which only `GET` fails did not reproduce it.

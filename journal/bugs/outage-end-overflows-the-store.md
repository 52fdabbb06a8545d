# The end of an outage with a lost node can overflow the store's queue

- **Found by** CI. `OutageEndScenarioTest` allows under 50 dropped requests, and had 58 after a change to the creation of objects, which only reshuffles its run.
- **How often.** The bound had held by its seed. These are the dropped requests of seeds from 1 on:

| Build | Dropped requests | At 50 or more |
|---|---|---|
| 625a0451, before the limiter tolerated constant throttling | 4, 0, 0, 0, 0, 65, 9, 0 | 1 of 8 |
| 6bb96c53 | 10, 5, 12, 0, 45, 0, 36, 0, 0, 0, 3, 0 | 0 of 12 |
| bdbeedcb | 58, 0, 82, 44, 0, 201, 0, 0, 0, 78, 9, 15 | 4 of 12 |

- **Cause.** Not traced. Seeds 1 to 4 changed with 255097df, which acts only while objects are created. Whether the later builds are worse, these samples cannot show.
- **Fix.** None was tried. The assertion keeps its bound and its seed, and is the expected failure `recoversWithoutOverflowingTheQueueOfTheStore`.

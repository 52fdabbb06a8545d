# A filling node refused writes while its evictions waited for the disk

**Found by** an independent test, whose set-up fills three nodes with objects of 2 MB that have a socket each. In 3 of 4 runs on a shared disk, the write to about the 340th object was never confirmed.

**Symptom.** The socket closed with 1013, "cannot grow, because its node is out of memory", although most of the node's states were idle. With 60 ms added to each sync of the image directory, 6 of 390 sockets closed, from the 341st object on.

**Cause.** Since [pinned images](../decisions/pinned-images.md), an evicted state stays in memory until its image is stored. Eviction starts a 16th of the budget before growth is refused, so a node that fills faster than its disk
writes images uses up that margin. The refusal did not distinguish memory that is about to be free from memory that busy objects hold.

**Fix.** The budget counts the states whose eviction waits for an image. If they make room for a transaction, it waits for that room as a load does, for up to 10 s, and then runs again with the room reserved.
The first version let new writes overtake: with 250 ms a sync they took each evicted state's memory, and the waiters timed out. Large writes now queue behind them.
Dropping states without an image would have been as fast as before, but those objects would need the bucket in an outage.

**Cost.** On such a node, growth runs at the rate of the disk. The instance is discarded as it was for the refusal.

**Test.** `HibernationInOutageTest.makesGrowthWaitForTheImagesOfEvictedObjects`.

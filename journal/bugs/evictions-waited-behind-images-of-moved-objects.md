# Evictions waited behind the images of objects that had moved

- **Found by** `HibernationInOutageTest.makesGrowthWaitForTheImagesOfEvictedObjects`, after other changes had shifted its random draws. `b760fb52` failed it with 1 of 8 seeds.
- **Symptom.** On a full node with a slow disk, a write got `overloaded` after 10 s, although idle states were about to leave memory.
- **Cause.** The node moved about 40 objects away. The image that each release leaves as a cache went into the evictions' queue, and no eviction ended for 6 s.
- **Fix.** Those images have their own turn, at the shared rate. Of 16 seeds, 5 failed before and none after.
- **Wrong guesses.** Cancelling the hibernation images of ended claims changed nothing. Skipping a release's image while a load waits failed 13 of 24 seeds; the images in the trace had been queued before that wait.
- **What remains.** 3 of 8 further seeds still reach the 10 s of a wait for memory, with up to 1 s for each disk operation. They were not traced. Eviction takes the longest idle states first, however little each frees.

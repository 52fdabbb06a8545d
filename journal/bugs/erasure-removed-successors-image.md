# A deletion removed the image of the name's next object

- **Found by** an independent test on real processes.
- **Symptom.** An idle object whose name had been deleted just before its creation hung in a later bucket outage.
- **Cause.** The wake-up entry of a deletion removes the images of the key on all nodes 10 s later, whichever object they belong to.
- **Fix.** A hibernating object [pins its image](../decisions/pinned-images.md), and a removal waits until it is unpinned.
- **Cost.** None.
- **Test.** `HibernationInOutageTest.keepsItsImageThroughTheErasureOfItsPredecessor`.

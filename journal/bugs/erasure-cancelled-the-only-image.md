# A late erasure cancelled the only image of a hibernating object

- **Found by** an independent test's reading of the code, and then reproduced.
- **Symptom.** A hibernating object answered `unavailable` in a bucket outage.
- **Cause.** An object that is used during each write of its image drops its state first. The erasure of an earlier object with that name spared a pinned image, but cancelled one that was still being written.
- **Fix.** The image of a dropped state counts as pinned while it is written, so the removal takes effect when the state is back.
- **Test.** `HibernationInOutageTest.evictsAnObjectThatIsWrittenDuringEachWriteOfItsImage`.

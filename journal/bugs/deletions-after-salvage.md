# Deletions that ended nodes once a salvage existed

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** With 30 MB of salvaged writes in the bucket, 100 deletions of other objects ended both nodes with an
`OutOfMemoryError`, and again after each restart.

**Cause.** Each deletion and purge read all salvage segments of the cluster into memory, and any number ran at once.

**Fix.** A shard now holds one segment at a time, and remembers which objects each has. It reads a segment again only for one of those.

**Cost.** 8 bytes for each object of each segment on each shard. Erasures in salvage run one after another.

**Test.** `KeptSalvageTest.deletionsOfOtherObjectsDoNotReadASalvageSegmentAgain`.

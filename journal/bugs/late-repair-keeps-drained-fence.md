# A late repair of a fence kept deleted values

- **Found by** an independent test of the drain, by a model.
- **Symptom.** A second recoverer's repair of a damaged fence arrived between the drain's read and write of that key. The key kept a deleted object's value.
- **Cause.** `LogDrain.emptyFence` took a superseded write for an emptied fence.
- **Fix.** It repeats the step with the content that superseded its write. A repair that arrives later finds an intact body, and ends.
- **Cost.** None.
- **Test.** `DamagedFenceTest.drainEmptiesAFenceThatIsRepairedBetweenItsReadAndWrite`.

# An owner took its own head for a foreign one

- **Found by** a review of `ConditionalWriter`, by a model, and shown in the simulation.
- **Symptom.** A checkpoint was applied without an answer, and two retries were rejected while reads got an error page. The owner
  dropped the object, and reads lacked the writes since that checkpoint, which it reported and salvaged.
- **Cause.** Two rejections beside the same damaged bytes end a write. The owner's repeat had a new writer id, so it did not
  recognize the bytes of the first attempt, and a later revision than the expected one counted as another writer's.
- **Fix.** A head with the content that the owner is writing counts as written. `ConditionalWriter` is unchanged: it cannot tell
  such a page from a damaged key. Its other callers read the key again, fail, or end the incarnation, whose log keeps its writes.
- **Cost.** None.
- **Test.** `ReplacedHeadTest.ownerRecognizesItsAppliedWriteAfterRejectionsBesideAnErrorPage`.

# Answers that a purge had kept stayed after the format was enabled

- **Found by** a review of the documented limits, by a model.
- **Cause.** Before format 3, a purge ended with a warning, and nothing recorded that answers remained. A handler cannot see that warning.
- **Fix.** The purge stores its sequence under `kept-replies`. Once format 3 is enabled, the object requests the same purge again: at its activation, or within 10 s if it is resident.
- **Cost.** One more record in such a purge, and one more purge later.
- **Limits.** No fix is possible [before the format is enabled](../decisions/reply-erasure-format.md), because a release that may still run must replay the same state. A released object keeps its answers until it is opened.
- **Test.** `ErasureTest.handlerPurgeErasesStoredRepliesOnceTheFormatIsEnabled`. The case before that is expected to fail.

**Later.** No test of this entry is an expected failure any more.

# A burst of replies dropped their continuations

- **Found by** an independent test of the core, by a model. No release had the bug.
- **Symptom.** An object received 340 replies of 1 MB on a heap of 512 MB. 54 success continuations ran, and no failure continuation.
- **Cause.** Each continuation waited for the memory of [a copy of its reply](handler-reruns-on-changed-input.md), which the waiting replies held. After 10 s it was dropped without a call.
- **Fix.** A continuation receives the reply itself, since it [starts at most once](read-continuation-ran-twice.md). If a wait for the memory of a history page times out, the failure continuation runs with `overloaded`.
- **Tests.** `ContinuationInputTest`, and `ReplyBurstTest` (long) on real nodes.

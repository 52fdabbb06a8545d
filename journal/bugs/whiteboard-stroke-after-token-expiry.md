# The whiteboard dropped the rest of a stroke whose token had expired

**Found by** a reading of the code, by a model.

**Symptom.** The board refused the token during a stroke. A new link restored the stroke only up to that point.

**Cause.** The page gave the remaining points, or all of a finger's preview, to a closed client, which queues nothing.

**Fix.** At the release, the page stores them behind the closed client's edits, and says whether that has succeeded.
Without an offline store, as on plain HTTP, both are held in the local storage, and the next page offers to resend them.

**Test.** `signed-tokens.test.ts`, "the page keeps the rest of a stroke during which its token is refused", with and without a store.

# A Java mirror read failed when the access rule threw once

**Found by** an independent test of the clients, by a model.

**Symptom.** `readMirror` at a surviving position of an unseen epoch failed with `handler_failed`, although the connection was healthy.

**Cause.** A regression of [the position check](java-mirror-read-at-a-lost-position.md): `PositionChecker` took every Close that is not retryable as final.

**Fix.** It applies `RefusalPolicy`, as an attached connection does. The TypeScript library has no such check.

**Cost.** The read waits while the rule fails, as it does while the object cannot answer, for example with one node and a paused bucket.

**Test.** `ObjectConnectionTest.repeatsAPositionCheckAfterATransientRefusalButNotAFinalOne`.

# A mirror stopped advancing after another subscription

**Found by** an independent test of the client libraries, by a model.

**Symptom.** `readMirror(prefix, position)` did not complete once the object had subscribed the connection to a further prefix.

**Cause.** After any State, no mirror is live until its Synced, and the owner sent Synced only for the added prefixes.

**Fix.** Whenever a subscription starts or ends, the owner also sends Synced for the remaining prefixes.

**Cost.** Listeners get one more `synced` event for each of those.

**Test.** `RevocationTest.syncsTheRemainingPrefixAfterAnotherStartsOrEnds`.

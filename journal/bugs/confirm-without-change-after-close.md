# A Java mirror claimed a write that it lacked

- **Found by** an independent test, by a model.
- **Symptom.** `onMessage` closed its socket with 1012 and then wrote. `readMirror` returned the old value at the write's position.
- **Cause.** The close suppressed the Change, but the Confirm still arrived on a subscription that looked live.
- **Fix.** The subscriptions end with a State first, as after `unsubscribe`.
- **Cost.** That client reloads its mirrors when it reconnects.
- **Tests.** `RevocationTest.sendsNothingThatAHandlerDoesAfterARevocation`.

# A new subscriber read deleted values

- **Found by** an independent test, by a model.
- **Symptom.** A client lowered the position of its Welcome, presented that as its mirror's, and got the Changes with a value that had been deleted before its first connection.
- **Cause.** Any position in the history entitled a client to the changes since.
- **Fix.** [Changes from before a subscription](../decisions/catch-up-of-new-subscribers.md) are sent only if they reveal nothing that the state lacks.
- **Cost.** A new socket gets the whole state if it has missed a deletion, or two puts of one key. Resumed and moved connections are unaffected, and so is a client that reconnects to the same activation within 5 minutes.
- **Tests.** `SubscriptionTest.sendsANewSubscriberNothingThatWasRemovedBeforeItsAdmission` and the three tests after it.

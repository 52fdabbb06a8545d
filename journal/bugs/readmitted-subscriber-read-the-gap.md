# A readmitted subscriber read deleted values

- **Found by** an independent test.
- **Symptom.** A client that lost its socket, was refused, and was admitted again within 5 minutes got a value that had been put and deleted meanwhile.
- **Cause.** Only a new subscription or the application's `close` removed its entry in `InterruptedSubscriptions`.
- **Fix.** So does every final error of one of its sockets, and the end of one without a subscription. A refusal by `authorize` does not reach the owner, and counts as being offline.
- **Test.** `SubscriptionTest.continuesNoSubscriptionAfterAnOpenWithoutIt`.

# A token that expired at a starting node counted as refused

- **Found by** an independent test's review, and shown with tokens of 3 s at a node that could not write its lease for 6 s.
- **Symptom.** The client got `unauthorized`, at which the TypeScript library erases the stored mirrors if it has had no Welcome.
- **Cause.** The node checks a held Hello only once it serves, and the client's Refresh waits behind that Hello.
- **Fix.** A held Hello gets the retryable `token_expired` instead, also with released libraries. The next Hello is not held, so a wrong token gets `unauthorized` one connection later.
- **Rejected,** without a build. Applying the waiting Refresh first: a held socket reads no further than its first call. Checking the Hello on arrival: the token would still expire before the session opens.
- **Test.** `StartingNodeTest.asksForAnotherTokenIfThatOfAHeldHelloIsRejected`.

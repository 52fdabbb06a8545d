# The test kit's response to `HEAD` had a body

- **Found by** an independent test of the client libraries, by a model, by reading.
- **Symptom.** A test saw the handler's body, which a real client never gets.
- **Cause.** A node drops it in its HTTP server, which the kit does not use.
- **Fix.** The kit drops it too.
- **Test.** `TestHostTest.omitsTheBodyOfAHeadResponse`.

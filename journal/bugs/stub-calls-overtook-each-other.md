# Calls on one stub applied out of order

- **Found by** an independent test.
- **Symptom.** In a rolling restart, six calls all succeeded, and the fourth was applied last.
- **Cause.** The node routes and retries each call on its own.
- **Fix.** A call names its latest predecessor that has no outcome. An instance that has not started that one refuses the call, and the stub sends it again. Sending one call at a time was rejected, because a call may wait for the next. An order in the router would not cover an owner that refuses one call and accepts the next.
- **Cost.** A header in each call, and further round trips after a change of owner. A class of an earlier bundle sees that header, and ignores it.
- **Test.** `call-order.test.ts`.

# A write to a misspelled type waits without a limit

**Found by** a reading of the code and the docs, by a model.

**Symptom.** The write stays pending.

**Cause.** Both libraries retry `unknown_type` while writes are pending.

**Fix.** None. A node cannot tell a misspelled type from one whose nodes are being deployed, and the libraries promise to keep
writes through such a deploy without a limit. Each attempt reports the cause in `status` or `onDisconnected`, and `close()` hands
the writes back.

**Test.** `connector.test.ts`, "retries unknown_type without a limit while writes are pending", requires this behavior.
"fails a write to a type that every node has refused for a day" is an expected failure.

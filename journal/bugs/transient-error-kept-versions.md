# One transient error left erased data in a versioned bucket

- **Found by** an independent test, with a mock of the store.
- **Symptom.** After one `ExpiredToken`, `RequestTimeout` or `RequestTimeTooSkewed` on the listing of a key's versions, the deletion ended with the versions kept, and was not repeated.
- **Cause.** `KeyVersions` took every 400 and 403 for a refusal.
- **Fix.** It lists the answers that are final, and every other one is a failure, which is retried. A list of the transient codes would repeat the bug for each code that it lacks.
- **The same mistake elsewhere.** A backup went without its hold after any one 403, and a command gave up after 2 s of `RequestTimeout`. Both now ask `Bucket.Failure`, as the store probe does.
- **Test.** `KeyVersionsTest`.

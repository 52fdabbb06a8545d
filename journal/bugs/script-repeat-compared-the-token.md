# A script's repeat with a newer token was refused

- **Found by** an independent test.
- **Symptom.** A repeat with its `Idempotency-Key` and a refreshed `?token=` got 422, although it had been applied.
- **Cause.** A script's request has its query in the path, and the fingerprint removed the token only from the query.
- **Fix.** It is removed from both. A digest that was stored with the token still matches that token.
- **Cost.** During an upgrade, an owner of the earlier release refuses a repeat with `?token=` whose answer a new one has stored.
- **Test.** `HttpAnswerTest.ignoresTheTokenInThePathOfAScript`.

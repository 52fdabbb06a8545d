# Keys of deferred requests were forgotten before 40,000 later ones

- **Found by** an independent test, by a model.
- **Symptom.** Of 36,000 such keys, the first were applied again after 27 hours.
- **Cause.** Each entry of a request takes one of the 65,536 fingerprints.
- **Fix.** The owner [logs longer copies](../decisions/expired-idempotency-keys.md) of the partitions.
- **Cost.** Up to 1.25 MiB more in an object with over 49,000 expired entries.
- **Tests.** `DeferredKeyTest.recognizesTheLatest40000ExpiredKeys`.

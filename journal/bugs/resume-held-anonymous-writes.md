# A `suspend()` string was held by a client with the same options

- **Found by** an independent test, by a model.
- **Symptom.** A client with `principal` and no token provider suspended before its first Welcome. Its successor was admitted as `anonymous`, and held the writes as `principal_changed`.
- **Cause.** The string stated the expected principal as if a Welcome had named it.
- **Fix.** It marks a principal that is only configured. Earlier libraries still read it as before.
- **Tests.** `client.test.ts`, "resumes the write of a client without a Welcome".

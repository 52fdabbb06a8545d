# A queued save undid a sign-out

- **Found by** an independent test of the client libraries, by a model.
- **Symptom.** After `close()` and `deleteDatabase`, an offline page still read the mirror.
- **Cause.** The closed client's last save reopened the database, and stored everything again.
- **Fix.** A closed store ends when it sees the deletion. One that has no connection, and so cannot see it, saves no mirror.
- **Cost.** A client that closes while its store fails leaves an older mirror.
- **Test.** `offline-store.test.ts`, the tests of a sign-out.

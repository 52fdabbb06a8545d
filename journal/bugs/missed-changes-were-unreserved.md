# The missed changes of returning clients were not reserved

- **Found by** an independent stress test, by a model.
- **Symptom.** 150 slow returning clients filled 976 MiB of a heap of 1 GiB.
- **Cause.** Each transfer kept its page of records after the read's reservation had ended.
- **Fix.** A run of records is reserved as `feed` while the cache or a transfer holds it. Without room, the client gets the state instead.
- **Cost.** A returning client may download the whole state while memory is short.
- **Tests.** `SocketBackpressureTest.reservesTheChangesThatAReturningClientHasYetToRead`.

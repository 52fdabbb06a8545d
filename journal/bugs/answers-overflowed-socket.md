# Large answers made a client reconnect without end

- **Found by** an independent test of the client libraries, by a model.
- **Symptom.** A client on 20 Mbit/s queried 25 values of 1 MB during its first sync. It was closed as a slow reader 47 times in 60 s, and its write was never confirmed.
- **Cause.** All answers queued for the socket and exceeded its 16 MiB. The client repeated all Queries on each new socket.
- **Fix.** The gateway discards an answer while the waiting ones exceed 4 MiB, and runs its Query again when the socket has taken another.
- **Cost.** Such a Query runs more than once.
- **Tests.** `SocketBackpressureTest.answersQueriesWhoseAnswersTogetherExceedTheBacklog`.

# A half-closed connection lost large and pipelined responses

- **Found by** an independent test of the clients, by a model.
- **Symptom.** After the client's `shutdown(SHUT_WR)`, a response of 900 kB ended after 196,608 bytes, and the second of two pipelined POSTs was applied without an answer.
- **Cause.** After [the end of its input](half-closed-request.md), a socket waits for no event. Netty 4.2.21 then removes it from the epoll set, and its next change of events fails with ENOENT.
- **Fix.** `PersistentEpollHandler` keeps such a socket in the set, edge-triggered and without events.
- **Cost.** None is known.
- **Tests.** `PendingOutputTest.answersPipelinedRequestsOfAClientThatHasEndedItsInput` and `sendsALargeResponseToAClientThatHasEndedItsInput`.

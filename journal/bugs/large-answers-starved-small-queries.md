# Large answers starved small Queries

- **Found by** an independent test of the client libraries, by a model.
- **Symptom.** On a link of 2 MB/s, a client kept two Queries with answers of 5 MB in flight. Of 100 small Queries behind them, 45 timed out after 30 s. Version 0.2.0 answered all in 5.1 s.
- **Cause.** The gateway [discards answers](answers-overflowed-socket.md) while over 4 MiB wait, and repeated one Query for each answer that the socket took, whatever its size. A few small Queries ran for each large answer.
- **Fix.** `DeferredQueries` keeps the lengths of the discarded answers, and repeats the oldest Queries together, as many as have room. The same run answers all in 5.1 s.
- **Cost.** None.
- **Test.** `SocketBackpressureTest.answersSmallQueriesWhileLargeOnesStayInFlight`.

# The Java client sent queries ahead of a hedge's Activate

- **Found by** an independent test of the client libraries, by a model, by reading.
- **Symptom.** If the first socket was lost before the hedge had its Ready, the pending queries went out at once. A node stops reading at 256
  unanswered queries, so by reading it would not get the Activate until the standby's timeout of 30 s. A scripted link showed the order.
- **Cause.** The session treated the standby as an ordinary socket.
- **Fix.** On such a socket, queries and a Refresh wait for the Welcome, and a Ping announces the waiting calls.
- **Cost.** One more round trip for those queries.
- **Test.** `ObjectConnectionTest.activatesAHedgeThatReplacesALostSocketBeforeItSendsQueries`.

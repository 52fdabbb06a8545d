# A replaced socket resumed without its last change

- **Found by** an independent test of the object API, by a model.
- **Symptom.** A message unsubscribed its socket, and the answer was lost. The client went on through another node. After a failover, the first socket resumed with the subscription.
- **Cause.** The change was stored only in the outcome of the message, which the second socket confirmed and so dropped.
- **Fix.** An open fences its client's earlier sockets if the client's outcomes hold a change of another connection.
- **Cost.** One record for such an open.
- **Test.** `ResumptionTest.doesNotResumeAReplacedSocketWhoseLoggedChangeWasDropped`.

# Ended sessions kept their input

- **Found by** an independent stress test, by a model.
- **Symptom.** In a bucket outage, clients that reconnected with a Send of 2 MB ended a node.
- **Cause.** A session released the reservation of its input when it ended. The lookup of its object still referred to it, and so to the input, for up to 10 s.
- **Fix.** A session drops its Sends, Queries and plain messages when it ends. The lookup then retains only the empty session, and the number of its waiters is bounded.
- **Cost.** None.
- **Tests.** `SessionMemoryTest.freesTheInputOfAnEndedSessionThatIsStillReachable`.

# Invented positions kept a real loss from being recorded

- **Found by** a review of the loss reports, by a model, and then shown on real processes.
- **Symptom.** After four GETs with invented positions, a node found that object's head lost, and stored no record.
- **Cause.** The reports of nodes and clients shared four slots for each object, and 1,024 in all.
- **Fix.** A node's report has a key of its own, for its object and epoch.
- **What cannot be fixed here.** A client can still cause a report, which says `"reportedBy": "client"`. After a rollback of
  the whole prefix, a client's position is the only evidence of a lost epoch, and the bucket is in the same state as if the
  position were invented. Telling them apart needs signed positions, and so a new client protocol.
- **Cost.** One GET for each report of a client.
- **Test.** `LostHeadTest.reportsOfClientsDoNotDisplaceThatOfANode`.

# Targets that block delay the messages to a healthy one

- **Found by** an independent test of the core, by a model.
- **Symptom.** A message to a healthy object waits while 64 other targets of its sender block in `onDelivery`.
- **Cause.** An outbox makes 32 calls at a time, and a call keeps its slot until its answer or timeout.
- **Tried and undone.** A call released its slot after 0.5 s, for up to 1,024 calls of an outbox. In a bucket outage every call to a cold target is slow.
  150 senders with 1,000 cold targets each then made a node of 256 MiB refuse its resident objects' small writes. A fix needs a limit for the node, with a
  reservation for the activations that the calls cause.
- **Test.** `OutboxBacklogTest.deliversToAHealthyTargetWhileOthersDoNotAnswer` is expected to fail.

# Past senders filled an object's deduplication state for good

- **Found by** an independent test, by a model.
- **Symptom.** After messages from many senders, new clients, keys and alarms were refused without end.
- **Cause.** A sender's entry never expires, because its outbox may repeat a message at any time, and it counted against the limit of the entries that do.
- **Fix.** Those entries are measured when the limit is reached, and subtracted. They still count as the node's memory.
- **Cost.** One scan for each 1/256 of the limit by which the tables grow beyond it.
- **Tests.** `ObjectLimitTest.admitsClientsAfterAnyNumberOfSenders`.

# A message between two large objects was never delivered

- **Found by** an independent test of the known issues, by a model.
- **Symptom.** Under `--memory-limit`, a small message between two objects that do not fit together was undelivered after 150 s.
- **Cause.** A delivery in progress kept its sender in memory. Between attempts the sender was released with its messages, and its next wake-up took the memory back.
- **Fix.** Eviction hibernates a sender, also during a delivery, and the delivery goes on without the state. A wake-up without a due alarm does not load a hibernating object.
- **Cost.** The two objects are loaded in turn, once for each batch. Once hibernating senders hold a 32nd of the budget, those without sockets are released as before.
- **Tests.** `LargeObjectTest.deliversBetweenObjectsThatDoNotFitTogether`.

# Slow tasks blocked the large messages of other objects

- **Found by** an independent test of the core, by a model.
- **Symptom.** While 60 tasks waited for a slow service, a message of 3 MB between other objects did not arrive within 45 s.
- **Cause.** Deliveries and tasks reserved under one purpose, whose ceiling the tasks' estimates had reached.
- **Fix.** Deliveries have their own purpose, `delivery`.
- **Cost.** None.
- **Tests.** `MemoryShortageTest.deliversALargeMessageWhileTasksHoldTheirShare`.

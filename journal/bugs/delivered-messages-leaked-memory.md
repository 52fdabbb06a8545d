# Delivered large messages stayed reserved

- **Found by** an independent test of unreleased changes, by a model.
- **Symptom.** Each delivered message of 2.2 MB left 2 MB reserved. With a heap of 1 GiB, the 231st got `overloaded`, and other objects could not grow.
- **Cause.** The outbox added a message's size in whole heap pages, and subtracted only its length.
- **Fix.** Both use the same measure.
- **Cost.** None.
- **Test.** `OutboxBacklogTest.releasesAllMemoryOfADeliveredLargeMessage`.
